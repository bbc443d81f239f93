//! Serves the read-only web page and the Prometheus metrics. Any node can serve them, because it
//! asks the leader for what they show.

mod copies;
mod metrics;

use std::{cell::OnceCell, convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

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
use rotamax_transport::{Link, Listener, ServerTls, Standing};
use rotamax_wire::{ClusterView, GetCluster, JobView, ListJobs};
use rotamax_worker::Node;
use serde::Serialize;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use self::copies::Copies;
use crate::Address;

/// However many people watch, the leader is asked at most this often.
const FRESH_FOR: Duration = Duration::from_secs(1);
const ASK_TIME: Duration = Duration::from_secs(3);
/// A connection carries one request, so this limit and the next two bound what the requests can cost
/// a node. [`Copies`] bounds what the answers can.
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
    let tls = tls.filter(|_| !is_loopback).map(ServerTls::for_browsers);
    Ok(Port { listener: Listener::bind(address, tls, link)?, is_loopback })
}

/// Serves the page for ever.
pub async fn serve(Port { listener, is_loopback }: Port, node: Arc<Node>) -> Infallible {
    let (latest, overviews, metrics) = Default::default();
    let site = Arc::new(Site { node: node.clone(), is_loopback, latest, overviews, metrics });
    let standing = move |caller: &Caller| match !is_loopback && node.admit(caller).is_ok() {
        true => Standing::User,
        false => Standing::Stranger,
    };
    let listener = listener.limiting_clients(MAX_CONNECTIONS, standing);
    listener.run(move |stream, caller| site.clone().serve_connection(stream, caller)).await
}

struct Site {
    node: Arc<Node>,
    is_loopback: bool,
    latest: Mutex<Option<(Instant, Result<Arc<Overview>>)>>,
    overviews: Copies,
    metrics: Copies,
}

type Page = Response<Full<Bytes>>;

impl Site {
    async fn serve_connection(self: Arc<Self>, stream: Stream, caller: Caller) {
        let service = service_fn(|request| async {
            Ok::<_, Infallible>(self.response(request, &caller).await)
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            // Otherwise the answer may be copied into the connection's own buffer.
            .writev(true)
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
        let reserve = |bytes| self.node.reserve_memory(bytes);
        let answer = match request.uri().path() {
            "/" => Ok(page("text/html", include_str!("page.html"))),
            "/page.css" => Ok(page("text/css", include_str!("page.css"))),
            "/page.js" => Ok(page("text/javascript", include_str!("page.js"))),
            "/overview.json" => self.overview().await.and_then(|all| {
                let write = |to: &mut dyn io::Write| Ok(serde_json::to_writer(to, &all)?);
                Ok(page("application/json", self.overviews.share(write, reserve)?))
            }),
            "/metrics" => {
                let (all, text) = (self.overview().await, OnceCell::new());
                let render = || metrics::render(all.as_deref());
                let write =
                    |to: &mut dyn io::Write| to.write_all(text.get_or_init(render).as_ref());
                self.metrics.share(write, reserve).map(|it| page("text/plain; version=0.0.4", it))
            }
            _ => Ok(refusal(StatusCode::NOT_FOUND, "there is no such page")),
        };
        answer.unwrap_or_else(|error| refusal(StatusCode::SERVICE_UNAVAILABLE, error.message))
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
