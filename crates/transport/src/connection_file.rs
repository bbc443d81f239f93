//! The connection file, which tells a client where a cluster is and how to prove who it is.

use std::{fs, path::Path, sync::Arc, time::UNIX_EPOCH};

use rotamax_base::{Error, Result};
use rotamax_runtime::Network;
use serde::{Deserialize, Serialize};

use crate::{Identity, Link, TcpNetwork, login_name, write_private};

/// The contents of a connection file. It is the only file that a user of a cluster needs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectionFile {
    /// The addresses of some nodes, as `host:port`. It is enough that one of them is up.
    pub nodes: Vec<String>,
    /// The user's certificate and key, or `None` if the cluster runs without credentials.
    pub tls: Option<Identity>,
}

impl ConnectionFile {
    /// The file's name in the folders that `cluster up` and `credentials` write.
    pub const NAME: &str = "connection.toml";

    /// Reads the connection file at `path`, or the one in the folder at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { path.join(Self::NAME) } else { path.to_owned() };
        let bad = |why: String| Error::bad_input(why).at(path.display());
        let text = fs::read_to_string(&path).map_err(|error| {
            bad(format!("{error}; a cluster is the folder of `cluster up`, or a connection file"))
        })?;
        // The whole error is not shown, because it quotes the line, which may be part of a key.
        let file: Self = toml::from_str(&text).map_err(|error| bad(error.message().into()))?;
        if file.nodes.is_empty() {
            return Err(bad("`nodes` is empty; list some nodes as \"host:port\"".into()));
        }
        Ok(file)
    }

    /// Writes the file so that only its owner can read it, because it holds a private key.
    pub fn save(&self, path: &Path) -> Result<()> {
        write_private(path, &toml::to_string_pretty(self).expect("it holds only strings"))
    }

    /// Returns the name in the certificate, or the login name if there is no certificate. Fails if
    /// the certificate has expired, since a node would then close the connection without saying
    /// why.
    pub fn user_name(&self) -> Result<String> {
        let Some(user) = self.tls.as_ref().and_then(|identity| identity.user().ok()) else {
            return Ok(login_name().unwrap_or_else(|| "anonymous".to_owned()));
        };
        if UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_secs() > user.expires_at) {
            return Err(user.expired());
        }
        Ok(user.name)
    }

    /// Returns a network that connects with this file's credentials. It must be used on a tokio
    /// runtime.
    pub fn network(&self) -> Result<Arc<dyn Network>> {
        Ok(Arc::new(TcpNetwork::new(self.tls.as_ref(), Link::of_client())?))
    }
}
