//! The one file that a user of a cluster needs.

use std::{fs, path::Path, sync::Arc};

use rotamax_base::{Error, Result};
use rotamax_host::Network;
use serde::{Deserialize, Serialize};

use crate::{Identity, Link, TcpNetwork, write_private};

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

    /// Its connections must be made on a tokio runtime.
    pub fn network(&self) -> Result<Arc<dyn Network>> {
        Ok(Arc::new(TcpNetwork::new(self.tls.as_ref(), Link::new(None))?))
    }
}
