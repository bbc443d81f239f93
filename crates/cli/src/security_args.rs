//! The options of the commands that listen on a port.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_server::{Address, refuse_open_address};
use rotamax_transport::Credentials;

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityArgs {
    /// The folder made by `rotamax credentials`. All traffic then uses mutual TLS
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Allow addresses other than loopback without credentials. Anyone who can connect then has
    /// full control
    // It saves making credentials, and the work of TLS: one thread passed 1,078 to 1,582 MB/s
    // without it and 711 to 1,040 with it (journal/transport.md). The gain for a whole job was not
    // measured. It is off because nobody is then authenticated. Turn it on only on a network where
    // everyone may be an admin.
    #[arg(long, conflicts_with = "credentials")]
    insecure: bool,
}

impl SecurityArgs {
    /// Returns the credentials, or fails if they are needed but were not given. `addresses` are all
    /// those that the process will listen on or call.
    pub fn credentials<'a>(
        &self,
        addresses: impl IntoIterator<Item = &'a Address>,
    ) -> Result<Option<Credentials>> {
        if self.credentials.is_none() && !self.insecure {
            refuse_open_address(addresses)?;
        }
        Ok(self.credentials.clone().map(Credentials::at))
    }
}
