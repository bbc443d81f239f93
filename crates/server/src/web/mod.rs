//! Serves the read-only web page and the Prometheus metrics. Any node can serve them, because it
//! asks the leader for what they show.

mod metrics;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use http_body_util::Full;
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Bytes, Incoming},
    header,
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use rotamax_base::{Caller, Error, Result};
use rotamax_runtime::Stream;
use rotamax_transport::{Link, Listener, ServerTls};
use rotamax_wire::{ClusterView, GetCluster, JobView, ListJobs};
use rotamax_worker::Node;
use serde::Serialize;
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout},
};

use crate::Address;

/// However many people watch, the leader is asked at most this often.
const FRESH_FOR: Duration = Duration::from_secs(1);
const ASK_TIME: Duration = Duration::from_secs(3);
/// A connection carries one request, so this limit and the next two bound what the page can cost a
/// node.
const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_TIME: Duration = Duration::from_secs(10);

#[derive(Serialize)]
struct Overview {
    cluster: ClusterView,
    jobs: Vec<JobView>,
}

/// The page's listening socket. It is bound before the node starts, so that a bad address is found
/// early.
pub struct Port {
    listener: Listener,
    is_loopback: bool,
}

/// Listens on `address`. On loopback the page needs no certificate, so that a browser can simply
/// open it.
pub fn bind(address: SocketAddr, tls: Option<ServerTls>, link: Arc<Link>) -> Result<Port> {
    let is_loopback = address.ip().is_loopback();
    Ok(Port { listener: Listener::bind(address, tls.filter(|_| !is_loopback), link)?, is_loopback })
}

/// Serves the page for ever.
pub async fn serve(Port { listener, is_loopback }: Port, node: Arc<Node>) -> Infallible {
    let places = Semaphore::new(MAX_CONNECTIONS);
    let site = Arc::new(Site { node, is_loopback, places, latest: Mutex::new(None) });
    listener.run(move |stream, caller| site.clone().serve_connection(stream, caller)).await
}

struct Site {
    node: Arc<Node>,
    is_loopback: bool,
    places: Semaphore,
    latest: Mutex<Option<(Instant, Result<Arc<Overview>>)>>,
}

type Page = Response<Full<Bytes>>;

impl Site {
    async fn serve_connection(self: Arc<Self>, stream: Stream, caller: Caller) {
        let Ok(_place) = self.places.try_acquire() else { return };
        let service = service_fn(|request| async {
            Ok::<_, Infallible>(self.response(request, &caller).await)
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let _ = timeout(CONNECTION_TIME, connection).await;
    }

    async fn response(&self, request: Request<Incoming>, caller: &Caller) -> Page {
        // A node that has never met a leader does not know the users. It admits anyone, since it
        // can show only that it cannot reach a leader.
        if let Err(error) = self.node.admit(caller)
            && self.node.knows_users()
        {
            return refusal(StatusCode::FORBIDDEN, error.message);
        }
        if self.is_loopback && !names_loopback(&request) {
            return refusal(StatusCode::FORBIDDEN, "open this page as localhost or 127.0.0.1");
        }
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return refusal(StatusCode::METHOD_NOT_ALLOWED, "this page is read-only");
        }
        match request.uri().path() {
            "/" => page("text/html", include_str!("page.html")),
            "/page.css" => page("text/css", include_str!("page.css")),
            "/page.js" => page("text/javascript", include_str!("page.js")),
            "/overview.json" => match self.overview().await {
                Ok(all) => page("application/json", serde_json::to_vec(&all).expect("it is JSON")),
                Err(error) => refusal(StatusCode::SERVICE_UNAVAILABLE, error.message),
            },
            "/metrics" => {
                let text = metrics::render(self.overview().await.as_deref());
                page("text/plain; version=0.0.4", text)
            }
            _ => refusal(StatusCode::NOT_FOUND, "there is no such page"),
        }
    }

    async fn overview(&self) -> Result<Arc<Overview>> {
        let mut latest = self.latest.lock().await;
        if let Some((_, overview)) = latest.as_ref().filter(|(at, _)| at.elapsed() < FRESH_FOR) {
            return overview.clone();
        }
        let timed_out = |_| Err(Error::unavailable("no leader answers"));
        let overview = timeout(ASK_TIME, self.ask_leader()).await.unwrap_or_else(timed_out);
        latest.insert((Instant::now(), overview)).1.clone()
    }

    async fn ask_leader(&self) -> Result<Arc<Overview>> {
        let (cluster, jobs) = tokio::try_join!(self.node.ask(GetCluster), self.node.ask(ListJobs))?;
        Ok(Arc::new(Overview { cluster, jobs }))
    }
}

/// Returns whether the request's `Host` header is a loopback address. Without this check, any web
/// site could point its own name at 127.0.0.1 and read the page.
fn names_loopback(request: &Request<Incoming>) -> bool {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
    let is_loopback = |text: &str| text.parse::<Address>().is_ok_and(|at| at.is_loopback());
    host.is_some_and(|host| is_loopback(host) || is_loopback(&format!("{host}:80")))
}

fn page(kind: &str, body: impl Into<Bytes>) -> Page {
    Response::builder()
        .header(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"))
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:")
        .body(Full::new(body.into()))
        .expect("the headers are valid")
}

fn refusal(status: StatusCode, why: impl Into<Bytes>) -> Page {
    let mut page = page("text/plain", why);
    *page.status_mut() = status;
    page
}
