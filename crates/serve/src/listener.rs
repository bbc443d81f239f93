//! Connections: accepting them, TLS, their time limits, and shutting down.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::Router;
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::{GracefulShutdown, Watcher},
    service::TowerToHyperService,
};
use rotamax_base::{Error, Result};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    signal::unix::{Signal, SignalKind, signal},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

/// Further connections wait in the kernel's queue until one of these has closed.
const MOST_CONNECTIONS: usize = 4096;
/// When the server is full, it closes the connections that have been open for this long without
/// sending the token. Otherwise anyone could keep out those who have it.
const TIME_TO_AUTHENTICATE: Duration = Duration::from_secs(2);
/// How often a server that stays full looks for such connections again.
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
const BACKLOG: u32 = 4096;
/// The most that a connection buffers, which is also the limit on a request's headers.
const BUFFER_BYTES: usize = 64 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that brings no request for this long is closed. It is longer than the 60 s for which
/// load balancers usually keep a connection, so that they close it first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A client that reads nothing of its answer for this long is cut off.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// After a signal, open requests have this long to finish.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);

/// The PEM files for HTTPS.
pub struct TlsFiles {
    /// The server's certificate, and then any intermediate ones.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl TlsFiles {
    pub(crate) fn acceptor(&self) -> Result<TlsAcceptor> {
        let unusable =
            |path: &Path, error: &dyn std::fmt::Display| Error::bad_input(error).at(path.display());
        let chain = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| unusable(&self.certificate, &error))?;
        let key =
            PrivateKeyDer::from_pem_file(&self.key).map_err(|error| unusable(&self.key, &error))?;
        #[allow(
            deprecated,
            reason = "the cluster uses ring too, which is small and quick to build"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| unusable(&self.certificate, &error))?;
        Ok(Arc::new(config).into())
    }
}

/// Whether a connection has sent the token. Each of its requests carries this as an extension.
#[derive(Clone, Default)]
pub(crate) struct Authenticated(Arc<AtomicBool>);

impl Authenticated {
    /// Lets the connection stay open even when the server is full.
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Limits the open connections, and makes room by closing those that have not sent the token.
struct ConnectionLimit {
    permits: Arc<Semaphore>,
    full: Notify,
}

impl ConnectionLimit {
    /// Waits until one more connection may be open.
    async fn admit(&self) -> OwnedSemaphorePermit {
        loop {
            if self.permits.available_permits() == 0 {
                self.full.notify_waiters();
            }
            let permit = timeout(EVICTION_INTERVAL, self.permits.clone().acquire_owned());
            if let Ok(permit) = permit.await {
                return permit.expect("the semaphore is never closed");
            }
        }
    }

    /// Completes if and when a connection that has just been admitted must be closed to make room.
    async fn evicted(&self, authenticated: &Authenticated) {
        sleep(TIME_TO_AUTHENTICATE).await;
        self.full.notified().await;
        if authenticated.0.load(Ordering::Relaxed) {
            std::future::pending().await
        }
    }
}

pub(crate) struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
    terminate: Signal,
    interrupt: Signal,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<TlsAcceptor>) -> Result<Self> {
        // The usual soft limit on open files is 1,024.
        let _ = rlimit::increase_nofile_limit(2 * MOST_CONNECTIONS as u64);
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        Ok(Self {
            socket: listen().map_err(|error| Error::from(error).at(address))?,
            tls,
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    /// Serves until a signal comes, and then until the open requests have been answered.
    pub async fn run(mut self, router: Router) {
        let permits = Arc::new(Semaphore::new(MOST_CONNECTIONS));
        let limit = Arc::new(ConnectionLimit { permits, full: Notify::new() });
        let open = GracefulShutdown::new();
        let accept = async {
            loop {
                match self.socket.accept().await {
                    Ok((stream, _)) => {
                        let permit = limit.admit().await;
                        let (limit, authenticated) = (limit.clone(), Authenticated::default());
                        let http = Http {
                            router: router.clone(),
                            watcher: open.watcher(),
                            authenticated: authenticated.clone(),
                        };
                        let connection = connect(stream, self.tls.clone(), http);
                        tokio::spawn(async move {
                            tokio::select! {
                                () = connection => {}
                                () = limit.evicted(&authenticated) => {}
                            }
                            drop(permit);
                        });
                    }
                    Err(error) => {
                        tracing::warn!("a connection could not be accepted: {error}");
                        sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                    }
                }
            }
        };
        tokio::select! {
            () = accept => {}
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
        drop(self.socket);
        if timeout(SHUTDOWN_TIMEOUT, open.shutdown()).await.is_err() {
            tracing::warn!("stopping with requests still open");
        }
    }
}

/// Serves one connection. Its errors are caused by its client, so they are not reported.
async fn connect(stream: TcpStream, tls: Option<TlsAcceptor>, http: Http) {
    let _ = stream.set_nodelay(true);
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let stream = Box::pin(stream);
    let Some(tls) = tls else { return http.speak(stream).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
        http.speak(stream).await;
    }
}

/// What one connection needs to answer its requests.
struct Http {
    router: Router,
    watcher: Watcher,
    authenticated: Authenticated,
}

impl Http {
    async fn speak(self, stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
        let router = TowerToHyperService::new(self.router);
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(self.authenticated.clone());
            router.call(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let _ = self.watcher.watch(connection).await;
    }
}
