//! Outgoing connections.

use std::{io, sync::Arc};

use rotamax_base::{Error, Result};
use rotamax_host::{Network, Stream, WRITE_BYTES, async_trait};
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{Holder, Identity, Link, socket::Socket, tls};

pub struct TcpNetwork {
    tls: Option<TlsConnector>,
    link: Arc<Link>,
}

impl TcpNetwork {
    pub fn new(identity: Option<&Identity>, link: Arc<Link>) -> Result<Self> {
        Ok(Self { tls: identity.map(tls::connector).transpose()?, link })
    }

    async fn open(&self, address: &str) -> io::Result<Stream> {
        let socket = Socket::new(TcpStream::connect(address).await?, self.link.clone())?;
        let Some(connector) = &self.tls else { return Ok(Box::new(socket.trusted())) };
        let name = ServerName::try_from(Holder::Node.server_name()).expect("it is a DNS name");
        let mut stream = connector.connect(name, socket).await?;
        let (socket, session) = stream.get_mut();
        socket.trust();
        session.set_buffer_limit(Some(WRITE_BYTES));
        Ok(Box::new(stream))
    }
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
