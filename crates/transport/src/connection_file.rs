//! The one file that a user of a cluster needs.

use std::{fs, path::Path, sync::Arc, time::UNIX_EPOCH};

use rotamax_base::{Error, Result};
use rotamax_runtime::Network;
use serde::{Deserialize, Serialize};

use crate::{Identity, Link, TcpNetwork, login_name, write_private};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectionFile {
    /// `host:port` of some nodes. Any one that is up will do.
    pub nodes: Vec<String>,
    /// Absent for a cluster that runs without credentials.
    pub tls: Option<Identity>,
}

impl ConnectionFile {
    /// What it is called in the folder of `cluster up` or of `credentials`.
    pub const NAME: &str = "connection.toml";

    /// `path` is a connection file, or a folder that has one.
    pub fn load(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { path.join(Self::NAME) } else { path.to_owned() };
        let bad = |why: String| Error::bad_input(why).at(path.display());
        let text = fs::read_to_string(&path).map_err(|error| {
            bad(format!("{error}; a cluster is the folder of `cluster up`, or a connection file"))
        })?;
        // Only the message: the whole error would quote the line, which may be part of a key.
        let file: Self = toml::from_str(&text).map_err(|error| bad(error.message().into()))?;
        if file.nodes.is_empty() {
            return Err(bad("`nodes` is empty; list some nodes as \"host:port\"".into()));
        }
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_private(path, &toml::to_string_pretty(self).expect("it holds only strings"))
    }

    /// The name in its certificate or, without one, the login name. It fails if the certificate has
    /// expired, since a node would then hang up without saying why.
    pub fn user_name(&self) -> Result<String> {
        let Some(user) = self.tls.as_ref().and_then(|identity| identity.user().ok()) else {
            return Ok(login_name().unwrap_or_else(|| "anonymous".to_owned()));
        };
        if UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_secs() > user.expires_at) {
            return Err(user.expired());
        }
        Ok(user.name)
    }

    /// Its connections must be made on a tokio runtime.
    pub fn network(&self) -> Result<Arc<dyn Network>> {
        Ok(Arc::new(TcpNetwork::new(self.tls.as_ref(), Link::new(None))?))
    }
}
