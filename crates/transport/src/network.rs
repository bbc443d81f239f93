//! Makes outgoing TCP connections, with TLS if the cluster has credentials.

use std::{io, sync::Arc, time::Duration};

use futures::future::select_all;
use rotamax_base::{Error, Result};
use rotamax_runtime::{Network, Stream, WRITE_BYTES, async_trait};
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{
    Identity, Link, OwnKey, Role, Roster,
    own_key::check_listed,
    socket::Socket,
    tls::{self, PassMaker},
};

/// When each attempt to connect begins, if no earlier one has ended by then.
const ATTEMPTS_AT_MILLISECONDS: [u64; 3] = [0, 40, 250];

/// The real [`Network`], which connects to nodes over TCP.
pub struct TcpNetwork {
    tls: Option<(TlsConnector, PassMaker)>,
    roster: Option<Arc<dyn Roster>>,
    link: Arc<Link>,
}

impl TcpNetwork {
    /// Makes a network that uses mutual TLS if there is an `identity`, and plain TCP otherwise.
    pub fn new(identity: Option<&Identity>, link: Arc<Link>) -> Result<Self> {
        let tls = |it: &Identity| Ok::<_, Error>((tls::connector(it)?, PassMaker::new(it)?));
        Ok(Self { tls: identity.map(tls).transpose()?, roster: None, link })
    }

    /// Makes a network that connects only to those whom the key's roster lists.
    pub fn with_own_key(key: &OwnKey, link: Arc<Link>) -> Result<Self> {
        let passes = PassMaker::with_key(&key.identity, key.pass_key)?;
        let tls = Some((tls::connector_without_authority(key)?, passes));
        Ok(Self { tls, roster: Some(key.roster.clone()), link })
    }

    async fn open(&self, address: &str) -> io::Result<Stream> {
        let socket = Socket::new(connect_hedged(address).await?, self.link.clone())?;
        let Some((connector, passes)) = &self.tls else { return Ok(Box::new(socket.trusted())) };
        let name = ServerName::try_from(Role::Node.server_name()).expect("it is a DNS name");
        let pass = passes.new_pass().map_err(io::Error::other)?;
        let mut stream = connector.with_alpn(pass).connect(name, socket).await?;
        let (socket, session) = stream.get_mut();
        check_listed(self.roster.as_deref(), true, session.peer_certificates()).await?;
        socket.trust();
        session.set_buffer_limit(Some(WRITE_BYTES));
        Ok(Box::new(stream))
    }
}

/// If a connection's first packet is lost, Linux sends it again only after a second, and an epoch
/// may be waiting. So further attempts begin sooner, and the first to end decides.
async fn connect_hedged(address: &str) -> io::Result<TcpStream> {
    let addresses = Vec::from_iter(tokio::net::lookup_host(address).await?);
    let attempt = |milliseconds| {
        let addresses = &addresses[..];
        Box::pin(async move {
            if milliseconds > 0 {
                tokio::time::sleep(Duration::from_millis(milliseconds)).await;
            }
            TcpStream::connect(addresses).await
        })
    };
    select_all(ATTEMPTS_AT_MILLISECONDS.map(attempt)).await.0
}

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> Result<Stream> {
        self.open(address).await.map_err(Error::unavailable)
    }

    async fn is_refused(&self, address: &str) -> bool {
        let probe = TcpStream::connect(address).await;
        probe.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_lost_first_packet_does_not_cost_a_second() {
        // Linux drops the first packet of a connection while the queue of accepted ones is full.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let _filling = TcpStream::connect(&address).await.unwrap();
        let make_room = async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            listener.accept().await.unwrap()
        };
        let connect = tokio::time::timeout(Duration::from_millis(950), connect_hedged(&address));
        tokio::join!(biased; make_room, connect).1.expect("it was in time").unwrap();
    }
}
