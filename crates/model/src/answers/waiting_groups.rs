//! Keeps row groups in a temporary file until they can be written.

use std::{
    fs::File,
    io::{Read, Seek, Write},
};

use rotamax_base::{Error, Result};
use serde::{Serialize, de::DeserializeOwned};

/// A queue of row groups, of which only one is in memory at a time.
pub(super) struct WaitingGroups {
    /// Each group's length, and then its bytes.
    file: File,
    groups: u64,
}

impl WaitingGroups {
    pub fn new() -> Result<Self> {
        let folder = std::env::temp_dir();
        let file =
            tempfile::tempfile_in(&folder).map_err(|it| Error::from(it).at(folder.display()))?;
        Ok(Self { file, groups: 0 })
    }

    pub fn push(&mut self, group: &impl Serialize) -> Result<()> {
        let bytes = postcard::to_stdvec(group).map_err(Error::internal)?;
        self.file.write_all(&bytes.len().to_le_bytes())?;
        self.groups += 1;
        Ok(self.file.write_all(&bytes)?)
    }

    /// Gives `write` each group, oldest first.
    pub fn drain<T: DeserializeOwned>(
        mut self,
        mut write: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        self.file.rewind()?;
        for _ in 0..self.groups {
            let mut length = [0; size_of::<usize>()];
            self.file.read_exact(&mut length)?;
            let mut bytes = vec![0; usize::from_le_bytes(length)];
            self.file.read_exact(&mut bytes)?;
            write(postcard::from_bytes(&bytes).map_err(Error::damaged)?)?;
        }
        Ok(())
    }
}
