//! Writes one file of class blocks in block order, whatever order they arrive in.

use std::{collections::BTreeMap, fs::File, ops::Range, os::unix::fs::FileExt};

use rotamax_base::Result;

use super::{
    staging::{NewFile, Staging},
    weights_name,
};

/// Blocks that came early are copied into place this many bytes at a time.
const COPY_BYTES: u64 = 256 << 10;

/// One of the files in `weights/`, while it is being written. A block that arrives before its turn
/// waits in a scratch file, so none is kept in memory. The file is made durable as soon as it has
/// its last block.
pub(super) struct WeightsFile {
    number: u32,
    /// The blocks that are not yet in the file.
    remaining: Range<u32>,
    /// Open from the arrival of the first block to that of the last.
    file: Option<NewFile>,
    scratch: Option<File>,
    scratch_bytes: u64,
    /// Where each early block is in `scratch`.
    early: BTreeMap<u32, Range<u64>>,
}

impl WeightsFile {
    pub fn new(number: u32, blocks: Range<u32>) -> Self {
        let (file, scratch, scratch_bytes, early) = Default::default();
        Self { number, remaining: blocks, file, scratch, scratch_bytes, early }
    }

    /// Adds the class block `index`. Each of the file's blocks must be given exactly once.
    pub fn write(&mut self, staging: &Staging, index: u32, bytes: &[u8]) -> Result<()> {
        assert!(self.remaining.contains(&index), "class block {index} was written twice");
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(staging.create(&weights_name(self.number))?),
        };
        if index != self.remaining.start {
            let scratch = match &mut self.scratch {
                Some(scratch) => scratch,
                none => none.insert(staging.scratch_file().map_err(|error| file.explain(error))?),
            };
            let start = self.scratch_bytes;
            scratch.write_all_at(bytes, start).map_err(|error| file.explain(error))?;
            self.scratch_bytes += bytes.len() as u64;
            self.early.insert(index, start..self.scratch_bytes);
            return Ok(());
        }
        file.write(bytes)?;
        self.remaining.start += 1;
        let mut chunk = Vec::new();
        while let Some(range) = self.early.remove(&self.remaining.start) {
            let scratch = self.scratch.as_ref().expect("a block was written to it");
            for start in range.clone().step_by(COPY_BYTES as usize) {
                chunk.resize(COPY_BYTES.min(range.end - start) as usize, 0);
                scratch.read_exact_at(&mut chunk, start).map_err(|error| file.explain(error))?;
                file.write(&chunk)?;
            }
            self.remaining.start += 1;
        }
        if self.early.is_empty() {
            self.scratch_bytes = 0;
        }
        if self.remaining.is_empty() {
            self.scratch = None;
            self.file.take().expect("it was just written to").finish()?;
        }
        Ok(())
    }
}
