//! Parses `host:port` addresses, and refuses any but loopback to a process without credentials.

use std::{
    fmt,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    str::FromStr,
};

use rotamax_base::{Error, Result};

/// A host and a port, as a user wrote them. The host is resolved only when it is needed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    /// A host name or an IP address. An IPv6 address has no brackets here.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl Address {
    /// Returns the address of `port` on 127.0.0.1.
    pub fn loopback(port: u16) -> Self {
        Self { host: "127.0.0.1".into(), port }
    }

    /// Returns whether only this machine can reach the address. It does not look up host names.
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    }

    /// Looks up the host, and returns the first address that it has.
    pub fn resolve(&self) -> Result<SocketAddr> {
        let found = (self.host.as_str(), self.port).to_socket_addrs().map(|mut all| all.next());
        found
            .ok()
            .flatten()
            .ok_or_else(|| Error::bad_input(format!("cannot resolve {}", self.host)))
    }
}

impl FromStr for Address {
    type Err = Error;

    /// A scheme is ignored, because etcd's endpoints are often written as URLs.
    fn from_str(text: &str) -> Result<Self> {
        let bare = text.split_once("://").map_or(text, |(_, rest)| rest);
        bare.rsplit_once(':')
            .and_then(|(host, port)| Some((host.trim_matches(['[', ']']), port.parse().ok()?)))
            .filter(|(host, _)| !host.is_empty())
            .map(|(host, port)| Self { host: host.into(), port })
            .ok_or_else(|| Error::bad_input(format!("`{text}` is not an address; write HOST:PORT")))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

/// Fails if another machine could reach one of `addresses`. Call it for a process that has neither
/// credentials nor `--insecure`.
pub fn refuse_open_address<'a>(addresses: impl IntoIterator<Item = &'a Address>) -> Result<()> {
    match addresses.into_iter().find(|address| !address.is_loopback()) {
        None => Ok(()),
        Some(open) => Err(Error::bad_input(format!(
            "{open} is not a loopback address, so it needs --credentials (`rotamax credentials` \
             makes them), or --insecure on a network where everyone is trusted"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_is_closed() {
        let is_closed = |text: &str| refuse_open_address([&text.parse().unwrap()]).is_ok();
        assert!(["127.0.0.9:1", "[::1]:1", "https://localhost:1"].into_iter().all(is_closed));
        assert!(!["0.0.0.0:1", "[::]:1", "localhost.example:1"].into_iter().any(is_closed));
        assert!("no-port".parse::<Address>().is_err());
    }
}
