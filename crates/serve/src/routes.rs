//! The server's paths, its token, and the steps of a request for predictions.

use std::{collections::HashMap, fs, sync::Arc, time::Instant};

use axum::{
    Router,
    extract::{Path, Request, State},
    http::{HeaderMap, HeaderValue, StatusCode, header},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use rotamax_base::{Digest, Error, Result};
use serde_json::json;
use tokio::task::block_in_place;

use crate::{
    Options,
    budget::{Budget, Reservation},
    inference::{self, JSON_LENGTH_HEADER},
    listener::Authenticated,
    metrics::Metrics,
    pools::Pool,
    predict::{self, Answer, LONGEST_ROW_BYTES},
    refusal::{Refusal, json_response},
    served::{Model, Served, Source, Wanted},
};

/// A request is small if it is within both of these. Any other is a batch.
const SMALL_ROWS: usize = 4;
const SMALL_BODY_BYTES: usize = 2 * SMALL_ROWS * LONGEST_ROW_BYTES;
/// A small request is quick if it is within both of these, and asks for no ancestors.
const QUICK_BODY_BYTES: usize = 16 << 10;
const QUICK_TOP: u32 = 100;

const SHORTEST_TOKEN_BYTES: usize = 16;

/// All that the requests share.
pub(crate) struct App {
    name: String,
    /// The hash of the token. Hashes are compared, so that the time a comparison takes reveals
    /// nothing about the token.
    token: Option<Digest>,
    served: Arc<Served>,
    budget: Arc<Budget>,
    quick_requests: Pool,
    /// The other small requests, which must neither wait for batches nor delay the quick ones.
    slow_requests: Pool,
    batches: Arc<Pool>,
    metrics: Arc<Metrics>,
}

type Shared = State<Arc<App>>;
/// The `name` in a path of the Open Inference Protocol, and the `version` if it has one.
type ModelPath = Path<HashMap<String, String>>;

#[derive(Clone, Copy)]
enum Protocol {
    Predict,
    Inference { json_bytes: Option<usize> },
}

impl App {
    /// Checks the options, starts the threads and reads the model.
    pub fn new(source: Source, options: &Options) -> Result<Self> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        if options.name.is_empty() || !options.name.chars().all(is_plain) {
            return Err(Error::bad_input("--name takes letters, digits, and the signs - _ and ."));
        }
        let token = options.token_file.as_deref().map(read_token).transpose()?;
        let budget = Budget::new(options.request_memory, options.max_request)?;
        let (batches, metrics) =
            (Arc::new(Pool::for_batches(options.threads)?), Arc::new(Metrics::new()));
        Ok(Self {
            name: options.name.clone(),
            token,
            served: Served::new(source, options.limits.clone(), batches.clone(), metrics.clone())?,
            budget,
            quick_requests: Pool::for_small_requests(options.threads)?,
            slow_requests: Pool::for_small_requests(options.threads)?,
            batches,
            metrics,
        })
    }

    pub fn served(&self) -> &Arc<Served> {
        &self.served
    }

    pub fn router(self: Arc<Self>) -> Router {
        let model = Router::new()
            .route("/", get(model_metadata))
            .route("/ready", get(model_ready))
            .route("/infer", post(infer));
        let answer = |body: serde_json::Value| get(async move || json_response(body.to_string()));
        let version = env!("CARGO_PKG_VERSION");
        Router::new()
            .route("/predict", post(predict))
            .route("/model", get(describe))
            .route("/reload", post(reload))
            .route("/metrics", get(metrics))
            .route("/v2", answer(json!({ "name": "rotamax", "version": version, "extensions": ["binary_tensor_data"] })))
            .nest("/v2/models/{name}", model.clone())
            .nest("/v2/models/{name}/versions/{version}", model)
            .route_layer(from_fn_with_state(self.clone(), check_token))
            .route("/health", get(health))
            .route("/v2/health/live", answer(json!({ "live": true })))
            .route("/v2/health/ready", get(health))
            .fallback(async || Refusal::new(StatusCode::NOT_FOUND, "there is no such path"))
            .with_state(self)
    }

    /// Returns the current model, if it is the one that the path names.
    fn named_model(&self, Path(path): &ModelPath) -> Result<Arc<Model>, Refusal> {
        let model = self.served.model();
        let is_version = |version: &String| version.parse() == Ok(model.identity().fingerprint);
        if path.get("name") == Some(&self.name) && path.get("version").is_none_or(is_version) {
            return Ok(model);
        }
        let (name, version) = (&self.name, model.identity().fingerprint);
        let message = format!("this server has only the model `{name}`, at version {version}");
        Err(Refusal::new(StatusCode::NOT_FOUND, message))
    }

    /// Chooses the threads that answer a request.
    fn pool_for(&self, protocol: Protocol, body: &[u8]) -> Result<&Pool, Refusal> {
        if body.len() > SMALL_BODY_BYTES {
            return Ok(&self.batches);
        }
        let is_short = body.len() <= QUICK_BODY_BYTES;
        let choose = |rows, Wanted { top, label_separator, .. }: Wanted| {
            if rows > SMALL_ROWS {
                &*self.batches
            } else if is_short && top <= QUICK_TOP && label_separator.is_none() {
                &self.quick_requests
            } else {
                // The search for an ancestor, for one, may have to rank every class.
                &self.slow_requests
            }
        };
        let parse = || match protocol {
            Protocol::Predict => {
                predict::Request::parse(body).map(|it| choose(it.rows(), it.wanted()))
            }
            Protocol::Inference { json_bytes } => {
                inference::Request::parse(body, json_bytes).map(|it| choose(it.rows(), it.wanted()))
            }
        };
        // Parsing a long body must not hold up this thread's other connections.
        if is_short { parse() } else { block_in_place(parse) }
    }

    /// Answers a request for predictions, and counts it. `model` is called once the body has
    /// arrived.
    async fn respond(
        self: &Arc<Self>,
        protocol: Protocol,
        request: Request,
        model: impl FnOnce() -> Result<Arc<Model>, Refusal>,
    ) -> Response {
        let started = Instant::now();
        let respond = async {
            let encoding = request.headers().get(header::CONTENT_ENCODING).cloned();
            let (body, mut memory) = self.budget.receive(request.into_body()).await?;
            if encoding.is_some_and(|encoding| encoding != "identity") {
                return Err(Refusal::new(
                    StatusCode::UNSUPPORTED_MEDIA_TYPE,
                    "send the request uncompressed",
                ));
            }
            let is_short = body.len() <= SMALL_BODY_BYTES;
            let mend = || protocol.with_nulls_for_nans(body, &mut memory);
            let (protocol, body) = if is_short { mend() } else { block_in_place(mend) }?;
            let pool = self.pool_for(protocol, &body)?;
            let (app, model) = (self.clone(), model()?);
            pool.run(move || {
                let answer = protocol.answer(&app.name, &body, &model, &mut memory)?;
                app.metrics.count_rows(answer.rows, &answer.unseen);
                Ok(into_response(answer, memory))
            })
            .await
        };
        let response = respond.await.into_response();
        self.metrics.count_request(response.status().as_u16(), started.elapsed());
        response
    }
}

impl Protocol {
    /// Rewrites each bare `NaN` in a body's JSON, which is how Python and Triton's client write a missing
    /// number.
    fn with_nulls_for_nans(
        self,
        body: Vec<u8>,
        memory: &mut Reservation,
    ) -> Result<(Self, Vec<u8>), Refusal> {
        let json_bytes = match self {
            Self::Inference { json_bytes: Some(bytes) } => bytes,
            _ => body.len(),
        };
        let has_nan = |(json, _): &(&[u8], _)| memchr::memmem::find(json, b"NaN").is_some();
        let Some((json, binary)) = body.split_at_checked(json_bytes).filter(has_nan) else {
            return Ok((self, body));
        };
        memory.add(2 * body.len())?;
        let mut strict = rotamax_sources::with_nulls_for_nans(json).into_owned();
        let protocol = match self {
            Self::Inference { .. } => Self::Inference { json_bytes: Some(strict.len()) },
            Self::Predict => self,
        };
        strict.extend(binary);
        Ok((protocol, strict))
    }

    fn answer(
        self,
        name: &str,
        body: &[u8],
        model: &Model,
        memory: &mut Reservation,
    ) -> Result<Answer, Refusal> {
        match self {
            Self::Predict => predict::Request::parse(body)?.answer(model, memory),
            Self::Inference { json_bytes } => {
                inference::Request::parse(body, json_bytes)?.answer(name, model, memory)
            }
        }
    }
}

fn into_response(Answer { bytes, json_bytes, .. }: Answer, memory: Reservation) -> Response {
    let mut response = json_response(memory.into_body(bytes));
    if let Some(json_bytes) = json_bytes {
        let headers = response.headers_mut();
        headers.insert(JSON_LENGTH_HEADER, json_bytes.into());
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    }
    response
}

fn read_token(path: &std::path::Path) -> Result<Digest> {
    let text =
        fs::read_to_string(path).map_err(|error| Error::bad_input(error).at(path.display()))?;
    match text.trim().as_bytes() {
        token if token.len() >= SHORTEST_TOKEN_BYTES && token.iter().all(u8::is_ascii_graphic) => {
            Ok(Digest::of(token))
        }
        _ => Err(Error::bad_input(format!(
            "a token is one word of at least {SHORTEST_TOKEN_BYTES} ASCII characters"
        ))
        .at(path.display())),
    }
}

fn bearer_token(headers: &HeaderMap) -> Option<Digest> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| Digest::of(token.trim().as_bytes()))
}

async fn check_token(State(app): Shared, request: Request, next: Next) -> Response {
    if app.token.is_none() || bearer_token(request.headers()) == app.token {
        if let Some(authenticated) = request.extensions().get::<Authenticated>() {
            authenticated.set();
        }
        return next.run(request).await;
    }
    let message = "send the server's token, in the header `Authorization: Bearer TOKEN`";
    Refusal::new(StatusCode::UNAUTHORIZED, message).into_response()
}

async fn predict(State(app): Shared, request: Request) -> Response {
    app.respond(Protocol::Predict, request, || Ok(app.served.model())).await
}

async fn infer(State(app): Shared, path: ModelPath, request: Request) -> Result<Response, Refusal> {
    let parse = |value: &HeaderValue| {
        let length = value.to_str().ok().and_then(|text| text.parse().ok());
        length.ok_or_else(|| Refusal::bad_request(format!("{JSON_LENGTH_HEADER} is not a number")))
    };
    let json_bytes = request.headers().get(JSON_LENGTH_HEADER).map(parse).transpose()?;
    Ok(app.respond(Protocol::Inference { json_bytes }, request, || app.named_model(&path)).await)
}

async fn model_metadata(State(app): Shared, path: ModelPath) -> Result<Response, Refusal> {
    Ok(json_response(inference::model_metadata(&app.name, &*app.named_model(&path)?).to_string()))
}

async fn model_ready(State(app): Shared, path: ModelPath) -> Result<Response, Refusal> {
    Ok(readiness(&*app.named_model(&path)?, json!({ "name": app.name })))
}

async fn health(State(app): Shared) -> Response {
    readiness(&app.served.model(), json!({}))
}

/// Adds `ready` to the body. The status is 503 if the model is not answering.
fn readiness(model: &Model, mut body: serde_json::Value) -> Response {
    let is_ready = model.is_answering();
    body["ready"] = is_ready.into();
    let status = if is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, json_response(body.to_string())).into_response()
}

async fn describe(State(app): Shared) -> Response {
    let model = app.served.model();
    let (mut body, shape) = (json!(model.identity()), model.scorer().catalogue().shape());
    body["classes"] = shape.classes.into();
    body["features"] = shape.features.into();
    json_response(body.to_string())
}

async fn reload(State(app): Shared) -> Result<Response, Refusal> {
    let identity = app.served.clone().reload().await.map_err(|error| {
        Refusal::new(StatusCode::CONFLICT, format!("the old model stays: {error}"))
    })?;
    Ok(json_response(json!(identity).to_string()))
}

async fn metrics(State(app): Shared) -> impl IntoResponse {
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], app.metrics.render(app.budget.reserved_bytes()))
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use rotamax_base::ByteSize;
    use tokio::{sync::oneshot, time::timeout};

    use super::*;

    /// Keeps a pool of one thread busy until the result is dropped.
    async fn occupy(app: &Arc<App>, pool: fn(&App) -> &Pool) -> mpsc::Sender<()> {
        let ((release, released), (start, started)) = (mpsc::channel(), oneshot::channel());
        let work = move || {
            start.send(()).unwrap();
            let _ = released.recv();
            Ok(())
        };
        let app = app.clone();
        tokio::spawn(async move { pool(&app).run(work).await });
        started.await.unwrap();
        release
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn no_request_of_a_few_rows_waits_for_a_batch() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/format-2/numbers.rmx");
        let options = Options {
            listen: ([127, 0, 0, 1], 0).into(),
            name: "model".into(),
            limits: Default::default(),
            token_file: None,
            tls: None,
            threads: 1,
            max_request: ByteSize(16 << 20),
            request_memory: ByteSize(512 << 20),
        };
        let app = Arc::new(App::new(Source::Path(path.into()), &options).unwrap());
        let is_answered = async |body: serde_json::Value| {
            let response = predict(State(app.clone()), Request::new(body.to_string().into()));
            let response = timeout(Duration::from_secs(30), response).await;
            response.is_ok_and(|it| it.status() == StatusCode::OK)
        };

        let _batch = occupy(&app, |app| &app.batches).await;
        assert!(is_answered(json!({ "rows": ["1:1"], "top": 101 })).await);
        // A separator must divide some label, and these are numbers.
        let ancestors = json!({ "rows": ["1:1"], "min_probability": 0.5, "label_separator": "6" });
        assert!(is_answered(ancestors).await);
        let longest_row = format!("1:1{}2:1", " ".repeat(LONGEST_ROW_BYTES - 8));
        assert!(is_answered(json!({ "rows": vec![longest_row; SMALL_ROWS] })).await);

        let _slow_request = occupy(&app, |app| &app.slow_requests).await;
        assert!(is_answered(json!({ "rows": ["1:1"] })).await);
    }
}
