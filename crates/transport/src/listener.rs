//! Accepts incoming connections. Whatever callers without credentials send, they hold a bounded
//! amount of memory for a bounded time, and they cannot keep anyone else out.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use rotamax_base::{Caller, Error, Result};
use rotamax_runtime::{Stream, WRITE_BYTES};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

use crate::{Link, ServerTls, socket::Socket};

/// The queue of connections is long, because a whole cluster calls a new leader at the same moment.
const BACKLOG: u32 = 4096;
const MAX_HANDSHAKES: usize = 256;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// If [`MAX_HANDSHAKES`] are under way and none has succeeded for this many pauses, the oldest are
/// aborted to make room.
const STALL_PAUSES: u32 = 100;
const PAUSE: Duration = Duration::from_millis(2);
/// Nodes and clients have separate limits, so that clients cannot crowd nodes out.
const MAX_NODE_CONNECTIONS: usize = 8192;
const MAX_CLIENT_CONNECTIONS: usize = 512;

/// A listening socket that authenticates its callers and limits their number.
pub struct Listener {
    socket: TcpListener,
    acceptor: Arc<Acceptor>,
}

struct Acceptor {
    tls: Option<ServerTls>,
    link: Arc<Link>,
    nodes: Arc<Semaphore>,
    clients: Arc<Semaphore>,
    pauses_since_admission: AtomicU32,
}

impl Listener {
    /// Listens on `address`. Without `tls`, every caller is trusted as if it were a node.
    pub fn bind(address: SocketAddr, tls: Option<ServerTls>, link: Arc<Link>) -> Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        let socket =
            listen().map_err(|e| Error::from(e).at(format!("cannot listen on {address}")))?;
        let nodes = Arc::new(Semaphore::new(MAX_NODE_CONNECTIONS));
        let clients = Arc::new(Semaphore::new(MAX_CLIENT_CONNECTIONS));
        let pauses_since_admission = AtomicU32::new(0);
        Ok(Self {
            socket,
            acceptor: Arc::new(Acceptor { tls, link, nodes, clients, pauses_since_admission }),
        })
    }

    /// Returns the address, with the port that the system chose if port 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.socket.local_addr().expect("it is bound")
    }

    /// Runs `serve` as a task of its own for each caller that is admitted.
    pub async fn run<S, F>(self, serve: S) -> Infallible
    where
        S: Fn(Stream, Caller) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let mut handshakes = VecDeque::new();
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) => {
                    self.acceptor.make_room(&mut handshakes).await;
                    let task = tokio::spawn(self.acceptor.clone().admit(stream, serve.clone()));
                    handshakes.push_back((Instant::now(), task));
                }
                // The process is most likely out of file descriptors, and some will be closed soon.
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

impl Acceptor {
    /// Waits until another handshake may begin, and aborts old ones if all have stalled.
    ///
    /// A handshake is not aborted only for being old. When a thousand nodes call at once, honest
    /// handshakes are slow because this thread is busy, and aborting them only makes more work. So
    /// a stall is counted in pauses, each of which lasts until every handshake that can go on has
    /// had its turn.
    async fn make_room(&self, handshakes: &mut VecDeque<(Instant, JoinHandle<()>)>) {
        loop {
            handshakes.retain(|(_, task)| !task.is_finished());
            if handshakes.len() < MAX_HANDSHAKES {
                return;
            }
            let (started, oldest) = &handshakes[0];
            let is_stalled = self.pauses_since_admission.load(Relaxed) >= STALL_PAUSES;
            if is_stalled && started.elapsed() >= STALL_PAUSES * PAUSE {
                oldest.abort();
                handshakes.pop_front();
            } else {
                sleep(PAUSE).await;
                self.pauses_since_admission.fetch_add(1, Relaxed);
            }
        }
    }

    async fn admit<F>(self: Arc<Self>, stream: TcpStream, serve: impl Fn(Stream, Caller) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (stream, caller) = match timeout(HANDSHAKE_TIME, self.handshake(stream)).await {
            Ok(Ok(caller)) => caller,
            // This is not logged as a warning, or an attacker could fill the disk with warnings.
            Ok(Err(error)) => return tracing::debug!("refused a connection: {error}"),
            Err(_) => return tracing::debug!("refused a connection whose handshake timed out"),
        };
        self.pauses_since_admission.store(0, Relaxed);
        let places = if caller == Caller::Node { &self.nodes } else { &self.clients };
        let Ok(place) = places.clone().try_acquire_owned() else {
            return tracing::debug!("refused {}: too many connections are open", caller.name());
        };
        let calls = Box::pin(serve(stream, caller));
        tokio::spawn(async move {
            calls.await;
            drop(place);
        });
    }

    async fn handshake(&self, stream: TcpStream) -> io::Result<(Stream, Caller)> {
        let socket = Socket::new(stream, self.link.clone())?;
        let Some(tls) = &self.tls else { return Ok((Box::new(socket.trusted()), Caller::Node)) };
        let mut stream = tls.acceptor.accept(socket).await?;
        let (socket, session) = stream.get_mut();
        socket.trust();
        session.set_buffer_limit(Some(WRITE_BYTES));
        let caller = tls.caller(session.peer_certificates().unwrap_or_default());
        Ok((Box::new(stream), caller.map_err(io::Error::other)?))
    }
}
