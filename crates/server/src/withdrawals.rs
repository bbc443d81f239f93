//! The folder among a cluster's credentials that has a file for each [`Withdrawal`].

use std::{fs, io, path::PathBuf};

use rotamax_base::{Digest, Error, Result};
use rotamax_transport::{Credentials, write_private};
use rotamax_wire::Withdrawal;

/// That folder. Each file is named by its hash, so any number of processes may share it.
pub struct WithdrawalNotes(PathBuf);

impl WithdrawalNotes {
    const FOLDER: &str = "revoked";

    /// The notes among these credentials.
    pub fn of(credentials: &Credentials) -> Self {
        Self(credentials.folder().join(Self::FOLDER))
    }

    /// Saves those of these withdrawals that are new.
    pub fn add(&self, withdrawals: &[Withdrawal]) -> Result<()> {
        for withdrawal in withdrawals {
            let json = serde_json::to_string(withdrawal).expect("it is plain data");
            let path = self.0.join(format!("{}.json", Digest::of(json.as_bytes())));
            if !path.exists() {
                self.create().map_err(|error| Error::from(error).at(self.0.display()))?;
                write_private(&path, &json)?;
            }
        }
        Ok(())
    }

    fn create(&self) -> io::Result<()> {
        match fs::create_dir(&self.0) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => fs::File::open(self.0.join(".."))?.sync_all(),
        }
    }

    /// Returns each note, or why it cannot be read.
    pub fn read(&self) -> Vec<Result<Withdrawal>> {
        let paths = fs::read_dir(&self.0)
            .and_then(|all| all.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>());
        let parse =
            |path: &PathBuf| serde_json::from_slice(&fs::read(path)?).map_err(Error::damaged);
        match paths {
            Ok(paths) => {
                (paths.iter().filter(|path| path.extension().is_some_and(|it| it == "json")))
                    .map(|path| parse(path).map_err(|error: Error| error.at(path.display())))
                    .collect()
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) => vec![Err(Error::from(error).at(self.0.display()))],
        }
    }
}
