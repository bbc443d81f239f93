//! Connections: accepting them, TLS, their time limits, and shutting down.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use axum::Router;
use hyper::server::conn::http1;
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
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

/// Further connections wait in the kernel's queue until one of these has closed.
const MOST_CONNECTIONS: usize = 4096;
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
        let (places, open) = (Arc::new(Semaphore::new(MOST_CONNECTIONS)), GracefulShutdown::new());
        let accept = async {
            while let Ok(place) = places.clone().acquire_owned().await {
                match self.socket.accept().await {
                    Ok((stream, _)) => {
                        let connection =
                            connect(stream, self.tls.clone(), router.clone(), open.watcher());
                        tokio::spawn(async move {
                            connection.await;
                            drop(place);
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

/// A connection's errors are its client's doing, so they are not reported.
async fn connect(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router, watcher: Watcher) {
    let _ = stream.set_nodelay(true);
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let stream = Box::pin(stream);
    let Some(tls) = tls else { return speak_http(stream, router, watcher).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
        speak_http(stream, router, watcher).await;
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    watcher: Watcher,
) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    let _ = watcher.watch(connection).await;
}
