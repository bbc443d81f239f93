//! Accepts incoming connections. Whatever callers without credentials send, they hold a bounded
//! amount of memory for a bounded time, and they cannot keep anyone else out.

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Caller, Digest, Error, Result};
use rotamax_runtime::{Stream, WRITE_BYTES};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    Link, ServerTls,
    arrivals::{Arrivals, HANDSHAKE_TIME, Party},
    greeting::Pass,
    own_key::check_listed,
    places::Places,
    socket::Socket,
};

/// The queue of connections is long, because a whole cluster calls a new leader at the same moment.
const BACKLOG: u32 = 4096;
/// After this many connections, the tasks that were started or aborted for them get their turn.
const ACCEPTS_PER_TURN: u64 = 16;
/// Nodes and clients have separate limits, so that clients cannot crowd nodes out.
const MAX_NODE_CONNECTIONS: usize = 8192;
const MAX_CLIENT_CONNECTIONS: usize = 512;
/// A client's connection has smaller buffers than a node's, because a client can keep them full.
const CLIENT_READ_AHEAD_BYTES: usize = 16 << 10;
const CLIENT_WRITE_BYTES: usize = 32 << 10;

/// Decides which of a listener's places a caller may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// One of those for nodes.
    Node,
    /// One of those for clients, which are shared between users by their names.
    User,
    /// One of a few, which is taken away as soon as anyone else needs it.
    Stranger,
}

/// A listening socket that authenticates its callers and limits their number.
pub struct Listener {
    socket: TcpListener,
    acceptor: Acceptor,
}

struct Acceptor {
    tls: Option<ServerTls>,
    link: Arc<Link>,
    standing: Box<dyn Fn(&Caller) -> Standing + Send + Sync>,
    nodes: Arc<Semaphore>,
    clients: Mutex<Places>,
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
        let clients = Mutex::new(Places::new(MAX_CLIENT_CONNECTIONS));
        let standing = Box::new(|caller: &Caller| match caller {
            Caller::Node => Standing::Node,
            Caller::User(_) => Standing::User,
        });
        Ok(Self { socket, acceptor: Acceptor { tls, link, standing, nodes, clients } })
    }

    /// Lowers the number of places for clients, and has `standing` judge each caller. Without this,
    /// every holder of a client's certificate counts as a user.
    #[must_use]
    pub fn limiting_clients(
        mut self,
        places: usize,
        standing: impl Fn(&Caller) -> Standing + Send + Sync + 'static,
    ) -> Self {
        self.acceptor.clients = Mutex::new(Places::new(places.min(MAX_CLIENT_CONNECTIONS)));
        self.acceptor.standing = Box::new(standing);
        self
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
        let (acceptor, mut arrivals, mut count) = (Arc::new(self.acceptor), Arrivals::new(), 0);
        loop {
            let (admitting, serving) = (acceptor.clone(), serve.clone());
            let admit =
                move |stream, party| admitting.clone().admit(stream, party, serving.clone());
            let accepted = tokio::select! {
                accepted = self.socket.accept() => accepted,
                () = arrivals.advance(admit) => continue,
            };
            match accepted {
                Ok((stream, from)) => {
                    match &acceptor.tls {
                        Some(tls) => {
                            let judge = acceptor.clone();
                            arrivals
                                .add(stream, from.ip(), tls.pass_key, move |it| judge.party(it));
                        }
                        None => {
                            acceptor.clone().admit(stream, Party::Nodes, serve.clone()).await;
                        }
                    }
                    count += 1;
                    if count % ACCEPTS_PER_TURN == 0 {
                        tokio::task::yield_now().await;
                    }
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
    /// Decides in whose share the handshake of a caller with this pass counts.
    fn party(&self, pass: &Pass) -> Party {
        let is_welcome = |caller: &Caller| (self.standing)(caller) != Standing::Stranger;
        match self.tls.as_ref().and_then(|tls| tls.maker_of(pass, is_welcome)) {
            Some(Caller::Node) => Party::Nodes,
            Some(user) => Party::User(Digest::of(user.name().as_bytes())),
            None => Party::Strangers,
        }
    }

    /// Authenticates a caller, and serves them if they can have a place. Returns whether the
    /// handshake succeeded.
    async fn admit<F>(
        self: Arc<Self>,
        stream: TcpStream,
        party: Party,
        serve: impl Fn(Stream, Caller) -> F,
    ) -> bool
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let handshake = timeout(HANDSHAKE_TIME, self.handshake(stream, party)).await;
        let (stream, caller) = match handshake.unwrap_or_else(|late| Err(late.into())) {
            Ok(caller) => caller,
            Err(error) => {
                // This is not logged as a warning, or an attacker could fill the disk with warnings.
                tracing::debug!("refused a connection: {error}");
                return false;
            }
        };
        let (standing, name) = ((self.standing)(&caller), caller.name().to_owned());
        let calls = Box::pin(serve(stream, caller));
        let has_place = match standing {
            Standing::Node => {
                let keep = |place| async move {
                    calls.await;
                    drop(place);
                };
                self.nodes.clone().try_acquire_owned().map(keep).map(tokio::spawn).is_ok()
            }
            Standing::User => self.clients.lock().unwrap().spawn(Some(name.clone()), calls),
            Standing::Stranger => self.clients.lock().unwrap().spawn(None, calls),
        };
        if !has_place {
            tracing::debug!("refused {name}: too many connections are open");
        }
        true
    }

    async fn handshake(&self, stream: TcpStream, party: Party) -> io::Result<(Stream, Caller)> {
        let mut socket = Socket::new(stream, self.link.clone())?;
        let Some(tls) = &self.tls else {
            // Nothing shows yet whether the caller is a client.
            socket.limit_bursts();
            return Ok((Box::new(socket.trusted()), Caller::Node));
        };
        let mut stream = tls.acceptor.accept(socket).await?;
        let (socket, session) = stream.get_mut();
        check_listed(tls.roster.as_deref(), party == Party::Nodes, session.peer_certificates())
            .await?;
        let caller = tls.caller(session.peer_certificates().unwrap_or_default());
        let caller = caller.map_err(io::Error::other)?;
        socket.trust();
        session.set_buffer_limit(Some(WRITE_BYTES));
        if caller != Caller::Node {
            socket.limit_read_ahead(CLIENT_READ_AHEAD_BYTES);
            socket.limit_bursts();
            session.set_buffer_limit(Some(CLIENT_WRITE_BYTES));
        }
        Ok((Box::new(stream), caller))
    }
}
