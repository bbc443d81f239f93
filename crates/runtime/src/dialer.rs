//! Makes outgoing calls. A connection carries one call at a time, and a few idle connections are
//! kept for later calls.

use std::{
    collections::VecDeque,
    marker::PhantomData,
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use rotamax_base::{Callee, FormatVersion, Replies, Result, Variant};

use crate::{
    Connection, LONGEST_WAIT, Runtime, Sender, Stream,
    call::{expect_go_ahead, expect_reply},
};

/// The default limit on idle connections. It keeps a node's connections from growing with the size
/// of the cluster.
const MAX_IDLE_CONNECTIONS: usize = 32;
const MAX_IDLE_TIME: Duration = Duration::from_secs(20);

/// Opens byte streams to other machines.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Opens a stream to `address`, which has the form `host:port`.
    async fn connect(&self, address: &str) -> Result<Stream>;

    /// Returns true if the machine answers that nothing listens at `address`, which proves that the
    /// process is gone. A machine that does not answer at all has not refused.
    async fn is_refused(&self, address: &str) -> bool;
}

/// Whom a connection was opened to. Only its handshake checks the name, so it serves no call to another.
#[derive(PartialEq)]
struct Route {
    address: String,
    name: Option<String>,
}

impl Route {
    fn to(callee: &(impl Callee + ?Sized)) -> Self {
        Self { address: callee.address().to_owned(), name: callee.name().map(str::to_owned) }
    }
}

struct Idle {
    route: Route,
    connection: Connection,
    since: Duration,
}

/// Calls peers, and reuses idle connections.
///
/// Use [`call`](Self::call) for one request and one reply, [`open`](Self::open) if more follows the
/// first reply, and [`connect`](Self::connect) for a long-lived connection.
pub struct Dialer {
    network: Arc<dyn Network>,
    runtime: Arc<dyn Runtime>,
    protocol: FormatVersion,
    timeout: Mutex<Duration>,
    idle: Mutex<VecDeque<Idle>>,
    most_idle: usize,
    has_slow_link: bool,
}

impl Dialer {
    /// Makes a dialer whose connections offer `protocol` in their handshake, and give up on a peer
    /// that is silent for `timeout`.
    pub fn new(
        network: Arc<dyn Network>,
        runtime: Arc<dyn Runtime>,
        protocol: FormatVersion,
        timeout: Duration,
    ) -> Self {
        Self {
            network,
            runtime,
            protocol,
            timeout: Mutex::new(timeout),
            idle: Mutex::default(),
            most_idle: MAX_IDLE_CONNECTIONS,
            has_slow_link: false,
        }
    }

    /// Changes the limit on idle connections. A caller that talks to many peers in turn can raise
    /// it, at some cost in memory.
    #[must_use]
    pub fn keeping_idle(self, most_idle: usize) -> Self {
        Self { most_idle, ..self }
    }

    /// Has every call [allow a slow link](Connection::allow_slow_link).
    #[must_use]
    pub fn allowing_slow_link(self) -> Self {
        Self { has_slow_link: true, ..self }
    }

    /// Changes the timeout for the calls that begin from now on.
    pub fn set_timeout(&self, timeout: Duration) {
        *self.timeout.lock().unwrap() = timeout;
    }

    fn timeout(&self) -> Duration {
        *self.timeout.lock().unwrap()
    }

    /// Opens a new connection, which is never shared with other calls.
    pub async fn connect(&self, callee: &(impl Callee + ?Sized)) -> Result<Connection> {
        let address = callee.address();
        let stream = self.runtime.within(self.timeout(), self.network.connect(address)).await?;
        let mut connection = Connection::new(stream, self.runtime.clone(), self.timeout());
        connection.offer_handshake(self.protocol, callee.name(), self.has_slow_link);
        Ok(connection)
    }

    /// Like [`Network::is_refused`], but returns false if no answer comes quickly.
    pub async fn is_refused(&self, address: &str) -> bool {
        let probe = async { Ok(self.network.is_refused(address).await) };
        self.runtime.within(self.timeout() / 8, probe).await == Ok(true)
    }

    /// Makes a call that consists of one request and one reply. Here and below, if an idle
    /// connection turns out to be closed, the request is sent again on a new one, so it may arrive
    /// twice.
    pub async fn call<R: Variant>(
        &self,
        callee: &(impl Callee + ?Sized),
        request: R,
    ) -> Result<R::Reply> {
        let (call, reply) = self.open(callee, request).await?;
        call.end();
        Ok(reply)
    }

    /// Like [`Self::call`], and runs `on_coming` if the peer says that a long reply is on its way.
    pub async fn call_with_progress<R: Variant>(
        &self,
        callee: &(impl Callee + ?Sized),
        request: R,
        on_coming: impl Fn() + Sync,
    ) -> Result<R::Reply> {
        let (call, received) = self.begin::<R>(callee, (request.into(), &[]), &on_coming).await?;
        expect_reply::<R>(received).inspect(|_| call.end())
    }

    /// Like [`Self::call`], for a request that these byte strings follow at once.
    pub async fn call_with_bytes<R: Variant>(
        &self,
        callee: &(impl Callee + ?Sized),
        request: R,
        strings: &[&[u8]],
    ) -> Result<R::Reply> {
        let (call, received) = self.begin::<R>(callee, (request.into(), strings), &|| ()).await?;
        expect_reply::<R>(received).inspect(|_| call.end())
    }

    /// Begins a call in which the peer has more to send after its first reply.
    pub async fn open<R: Variant>(
        &self,
        callee: &(impl Callee + ?Sized),
        request: R,
    ) -> Result<(Call<'_, R>, R::Reply)> {
        let (call, received) = self.begin(callee, (request.into(), &[]), &|| ()).await?;
        Ok((call, expect_reply::<R>(received)?))
    }

    /// Begins a call in which the caller has more to send, and waits for the peer's go-ahead.
    pub async fn open_to_send<R: Variant>(
        &self,
        callee: &(impl Callee + ?Sized),
        request: R,
    ) -> Result<Call<'_, R>> {
        let (call, received) = self.begin(callee, (request.into(), &[]), &|| ()).await?;
        expect_go_ahead::<R>(received).map(|()| call)
    }

    /// Sends a request with any bulk bytes, and waits for a reply or a go-ahead.
    async fn begin<R: Variant>(
        &self,
        callee: &(impl Callee + ?Sized),
        (request, bytes): (R::Of, &[&[u8]]),
        on_coming: &(dyn Fn() + Sync),
    ) -> Result<(Call<'_, R>, Option<Replies<R>>)> {
        let route = Route::to(callee);
        let address = callee.address();
        let mut reused = self.take_idle(&route);
        loop {
            let was_idle = reused.is_some();
            let mut connection = match reused.take() {
                Some(connection) => connection,
                None => self.connect(callee).await.map_err(|error| error.at(address))?,
            };
            connection.set_timeout(self.timeout());
            if self.has_slow_link {
                connection.allow_slow_link();
            }
            let started = self.runtime.now();
            let exchange = async {
                connection.sender.send_with_bytes(&request, bytes).await?;
                connection.await_long_reply(on_coming).await
            };
            match exchange.await {
                Ok(reply) => {
                    return Ok((
                        Call { dialer: self, route, connection, request: PhantomData },
                        reply?,
                    ));
                }
                // The peer closed the idle connection, so try a new one. A peer that timed out is
                // not tried again, because that would double the wait.
                Err(_) if was_idle && self.runtime.now() - started < self.timeout() => {}
                Err(error) => {
                    // If the peer's machine lost power, its other idle connections are silent too,
                    // and each would cost a later request the same wait.
                    self.idle.lock().unwrap().retain(|idle| idle.route.address != address);
                    return Err(error.at(address));
                }
            }
        }
    }

    /// Closes all idle connections. Use it when a peer may have lost power, because a connection to
    /// such a machine stays silent even after the machine is back.
    pub fn close_idle(&self) {
        self.idle.lock().unwrap().clear();
    }

    /// Like [`Self::close_idle`], for the connections to the peer that has this name.
    pub fn close_idle_to(&self, name: &str) {
        self.idle.lock().unwrap().retain(|idle| idle.route.name.as_deref() != Some(name));
    }

    fn take_idle(&self, route: &Route) -> Option<Connection> {
        let now = self.runtime.now();
        let mut idle = self.idle.lock().unwrap();
        // Another thread may have put a connection here since the clock was read.
        idle.retain(|idle| now.saturating_sub(idle.since) < MAX_IDLE_TIME);
        let newest = idle.iter().rposition(|idle| idle.route == *route)?;
        idle.remove(newest).map(|idle| idle.connection)
    }
}

/// A connection that is in use for one call.
///
/// Dropping it closes the connection, which is right after an error, because the stream may be in
/// the middle of a message. Call [`end`](Self::end) after a complete exchange.
pub struct Call<'a, R> {
    dialer: &'a Dialer,
    route: Route,
    connection: Connection,
    request: PhantomData<fn(R)>,
}

impl<R: Variant> Call<'_, R> {
    /// Waits for the peer's next reply.
    pub async fn next_reply(&mut self) -> Result<R::Reply> {
        expect_reply::<R>(self.connection.await_reply().await??)
    }

    /// Runs `send`, which sends bulk bytes, and waits for the reply. `moved` is called each time that
    /// the peer repeats its go-ahead, and while a long reply arrives slowly. The go-aheads show that the
    /// peer is alive, so sending has no timeout of its own: a slow link's buffers can hold it up for
    /// long, and can hide its end.
    pub async fn send_and_await_reply<'a, F: Future<Output = Result<()>>>(
        &'a mut self,
        send: impl FnOnce(&'a mut Sender) -> F,
        moved: impl Fn(),
    ) -> Result<R::Reply> {
        let Connection { sender, receiver } = &mut self.connection;
        // The next call on the connection sets it again.
        sender.set_timeout(LONGEST_WAIT);
        let reply = async {
            loop {
                match receiver.await_reply::<Option<Replies<R>>>(&moved).await?? {
                    Some(reply) => return R::unwrap(reply),
                    None => moved(),
                }
            }
        };
        futures::future::try_join(send(sender), reply).await.map(|((), reply)| reply)
    }

    /// Gives the connection back to the dialer for reuse. The peer must have nothing more to send.
    pub fn end(self) {
        let Self { dialer, route, connection, .. } = self;
        let mut idle = dialer.idle.lock().unwrap();
        if idle.len() == dialer.most_idle {
            idle.pop_front();
        }
        idle.push_back(Idle { route, connection, since: dialer.runtime.now() });
    }
}

impl<R> Deref for Call<'_, R> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl<R> DerefMut for Call<'_, R> {
    fn deref_mut(&mut self) -> &mut Connection {
        &mut self.connection
    }
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;

    use super::*;

    /// A network that reaches nobody, and a clock that always shows one second.
    struct Earlier;

    impl Runtime for Earlier {
        fn now(&self) -> Duration {
            Duration::from_secs(1)
        }

        fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
            Box::pin(std::future::pending())
        }

        fn spawn_boxed(&self, _: BoxFuture<'static, ()>) {}

        fn spawn_blocking(&self, _: Box<dyn FnOnce() + Send>) {}

        fn random(&self) -> u64 {
            0
        }
    }

    #[async_trait]
    impl Network for Earlier {
        async fn connect(&self, _: &str) -> Result<Stream> {
            Err(rotamax_base::Error::unavailable("there is no network"))
        }

        async fn is_refused(&self, _: &str) -> bool {
            true
        }
    }

    #[test]
    fn a_connection_that_another_thread_has_just_put_back_can_be_taken() {
        let (host, timeout) = (Arc::new(Earlier), Duration::from_secs(3));
        let dialer = Dialer::new(host.clone(), host.clone(), FormatVersion::new("it", 1), timeout);
        let connection = Connection::new(Box::new(tokio::io::duplex(1).0), host.clone(), timeout);
        let since = host.now() + Duration::from_micros(1);
        dialer.idle.lock().unwrap().push_back(Idle { route: Route::to("peer"), connection, since });
        assert!(dialer.take_idle(&Route::to("peer")).is_some());
    }
}
