//! `.MODEL.resume`: what an interrupted job needs in order to carry on.
//!
//! ```text
//! state.json          the job, its finished epochs, and a checksum for each file that it needs
//! normalizers-E       for every finished epoch, since the model keeps them all
//! blocks-E            the class blocks of the last finished epoch, each after its length
//! ```
//!
//! Files are synced only after a long epoch, since that would slow short ones. They are all checked
//! before a job resumes, so the worst that a power cut can do otherwise is to make it start again.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use rayon::prelude::*;
use rotamax_algorithm::{ClassBlock, Config, Normalizer};
use rotamax_base::{Buffer, Digest, Error, Result};
use rotamax_data::Dataset;
use serde::{Deserialize, Serialize};

use crate::{EpochReport, at};

const STATE: &str = "state.json";

/// The version of the files here. A checkpoint of another version is not resumed.
const FORMAT: u32 = 2;

/// From this much work on, a checkpoint is synced before the one that it replaces is removed.
const SECONDS_WORTH_SYNCING: f64 = 60.0;

/// A checkpoint is of use only to the same job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub data_hash: Digest,
    pub config: Config,
    pub keep_epochs: Option<String>,
    /// The reference saves no weights, and must not take the trainer's.
    pub reference: bool,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    format: u32,
    identity: Identity,
    epochs: Vec<EpochReport>,
    normalizer_checksums: Vec<u32>,
    blocks_checksum: u32,
}

pub(crate) struct Checkpoint<'a> {
    folder: PathBuf,
    data: &'a Dataset,
    identity: Identity,
    /// The epoch that `state.json` names, or 0 if there is none.
    saved_epoch: u32,
    is_synced: bool,
    normalizer_checksums: Vec<u32>,
    _lock: File,
}

impl<'a> Checkpoint<'a> {
    /// Returns the finished epochs too, if this job has been run before.
    pub fn open(
        model: &Path,
        data: &'a Dataset,
        identity: Identity,
    ) -> Result<(Self, Vec<EpochReport>)> {
        let name = model.file_name().unwrap_or_default().to_string_lossy();
        let folder = model.with_file_name(format!(".{name}.resume"));
        let mut checkpoint = Self {
            _lock: lock(&folder).map_err(|error| error.at(model.display()))?,
            folder,
            data,
            identity,
            saved_epoch: 0,
            is_synced: false,
            normalizer_checksums: Vec::new(),
        };
        let mut epochs = Vec::new();
        if let Some(saved) = checkpoint.load() {
            checkpoint.saved_epoch = saved.epochs.len() as u32;
            checkpoint.normalizer_checksums = saved.normalizer_checksums;
            epochs = saved.epochs;
            checkpoint.is_synced = epochs.iter().any(|e| e.seconds >= SECONDS_WORTH_SYNCING);
        }
        checkpoint.remove_unsaved().map_err(at(&checkpoint.folder))?;
        Ok((checkpoint, epochs))
    }

    fn load(&self) -> Option<Saved> {
        let json = fs::read(self.folder.join(STATE)).ok()?;
        let state: serde_json::Value = serde_json::from_slice(&json).ok()?;
        let format = state["format"].as_u64().unwrap_or(1);
        if format != u64::from(FORMAT) {
            tracing::warn!(
                "an interrupted job left a checkpoint of version {format}, and this build uses \
                 version {FORMAT}, so it starts again"
            );
            return None;
        }
        let saved: Saved = serde_json::from_value(state).ok()?;
        if saved.identity != self.identity {
            tracing::warn!("an interrupted job had other data or options, so it is not resumed");
            return None;
        }
        let paths = self.files_of(saved.epochs.len() as u32);
        let found: io::Result<Vec<_>> = paths.par_iter().map(|path| checksum(path)).collect();
        if found.ok() != Some([&saved.normalizer_checksums[..], &[saved.blocks_checksum]].concat())
        {
            tracing::warn!("the interrupted job's files are damaged, so it starts again");
            return None;
        }
        Some(saved)
    }

    /// Returns the file's checksum.
    fn write_blocks(
        &self,
        epoch: u32,
        blocks: impl Iterator<Item = Result<Arc<ClassBlock>>>,
    ) -> Result<u32> {
        let path = self.blocks_path(epoch);
        let mut file = BufWriter::new(File::create(&path).map_err(at(&path))?);
        let mut hasher = crc32fast::Hasher::new();
        for block in blocks {
            let block = block?;
            for bytes in [&(block.as_bytes().len() as u64).to_le_bytes(), block.as_bytes()] {
                hasher.update(bytes);
                file.write_all(bytes).map_err(at(&path))?;
            }
        }
        file.flush().map_err(at(&path))?;
        Ok(hasher.finalize())
    }

    /// Passes each class block of the saved epoch to `each`.
    pub fn read_blocks(&self, mut each: impl FnMut(ClassBlock) -> Result<()>) -> Result<()> {
        let path = self.blocks_path(self.saved_epoch);
        let mut file = BufReader::new(File::open(&path).map_err(at(&path))?);
        while !file.fill_buf().map_err(at(&path))?.is_empty() {
            let mut length = [0; 8];
            file.read_exact(&mut length).map_err(at(&path))?;
            let mut bytes = Buffer::zeroed(u64::from_le_bytes(length) as usize);
            file.read_exact(&mut bytes).map_err(at(&path))?;
            each(ClassBlock::from_buffer(bytes)?)?;
        }
        Ok(())
    }

    /// Must be called for each epoch in turn.
    pub fn write_normalizers(
        &mut self,
        epoch: u32,
        of_block: &dyn Fn(u32) -> Result<Vec<Normalizer>>,
    ) -> Result<()> {
        let path = self.normalizers_path(epoch);
        let mut file = BufWriter::new(File::create(&path).map_err(at(&path))?);
        let mut hasher = crc32fast::Hasher::new();
        for example_block in 0..self.data.catalogue().shape().example_blocks {
            let normalizers = of_block(example_block)?;
            hasher.update(cast_slice(&normalizers));
            file.write_all(cast_slice(&normalizers)).map_err(at(&path))?;
        }
        self.normalizer_checksums.push(hasher.finalize());
        file.flush().map_err(at(&path))
    }

    /// Passes each example block's normalizers to `each`, in order.
    pub fn read_normalizers(
        &self,
        epoch: u32,
        mut each: impl FnMut(u32, &[Normalizer]) -> Result<()>,
    ) -> Result<()> {
        let path = self.normalizers_path(epoch);
        let mut file = BufReader::new(File::open(&path).map_err(at(&path))?);
        (0..self.data.catalogue().shape().example_blocks).try_for_each(|example_block| {
            let mut normalizers = vec![Normalizer::zeroed(); self.data.block_rows(example_block)];
            file.read_exact(cast_slice_mut(&mut normalizers)).map_err(at(&path))?;
            each(example_block, &normalizers)
        })
    }

    /// Makes the last of `epochs`, whose normalizers have been written, the one to resume from.
    pub fn save(
        &mut self,
        epochs: &[EpochReport],
        blocks: impl Iterator<Item = Result<Arc<ClassBlock>>>,
    ) -> Result<()> {
        let saved = Saved {
            format: FORMAT,
            identity: self.identity.clone(),
            epochs: epochs.to_vec(),
            normalizer_checksums: self.normalizer_checksums.clone(),
            blocks_checksum: self.write_blocks(epochs.len() as u32, blocks)?,
        };
        let (draft, path) = (self.folder.join("state.new"), self.folder.join(STATE));
        let json = serde_json::to_vec(&saved).expect("its keys are strings");
        fs::write(&draft, json).map_err(at(&path))?;
        let seconds: f64 = epochs.iter().skip(self.saved_epoch as usize).map(|e| e.seconds).sum();
        // Once one is safe from a power cut, so must be each that replaces it.
        self.is_synced |= seconds >= SECONDS_WORTH_SYNCING;
        if self.is_synced {
            let mut paths = self.files_of(epochs.len() as u32);
            paths.extend([draft.clone(), self.folder.clone()]);
            paths.push(self.folder.join(".."));
            paths.par_iter().try_for_each(|path| sync(path))?;
        }
        fs::rename(&draft, &path).map_err(at(&path))?;
        if self.is_synced {
            sync(&self.folder)?;
        }
        let replaced = std::mem::replace(&mut self.saved_epoch, epochs.len() as u32);
        if replaced > 0 {
            fs::remove_file(self.blocks_path(replaced)).map_err(at(&self.folder))?;
        }
        Ok(())
    }

    /// The job is done. With no saved epoch to keep, dropping it removes everything.
    pub fn discard(mut self) {
        self.saved_epoch = 0;
    }

    fn remove_unsaved(&self) -> io::Result<()> {
        let mut needed: Vec<_> = (1..=self.saved_epoch).map(|e| self.normalizers_path(e)).collect();
        if self.saved_epoch > 0 {
            needed.extend([self.folder.join(STATE), self.blocks_path(self.saved_epoch)]);
        }
        needed.sort();
        for entry in fs::read_dir(&self.folder)? {
            match entry?.path() {
                path if needed.binary_search(&path).is_ok() => {}
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        Ok(())
    }

    /// All that resuming after this epoch reads.
    fn files_of(&self, epoch: u32) -> Vec<PathBuf> {
        let normalizers = (1..=epoch).map(|epoch| self.normalizers_path(epoch));
        normalizers.chain([self.blocks_path(epoch)]).collect()
    }

    fn normalizers_path(&self, epoch: u32) -> PathBuf {
        self.folder.join(format!("normalizers-{epoch}"))
    }

    fn blocks_path(&self, epoch: u32) -> PathBuf {
        self.folder.join(format!("blocks-{epoch}"))
    }
}

impl Drop for Checkpoint<'_> {
    /// Leaves a whole checkpoint or nothing. If that fails, the next run clears up.
    fn drop(&mut self) {
        let _ = self.remove_unsaved().and_then(|()| fs::remove_dir(&self.folder));
    }
}

fn lock(folder: &Path) -> Result<File> {
    fs::create_dir_all(folder)?;
    let handle = File::open(folder)?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(Error::unavailable("another process is training this model"))
        }
        // Where folders cannot be locked at all, it is better to train than to refuse.
        _ => Ok(handle),
    }
}

fn sync(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).map_err(at(path))
}

fn checksum(path: &Path) -> io::Result<u32> {
    let (mut file, mut hasher) = (File::open(path)?, crc32fast::Hasher::new());
    let mut chunk = vec![0; 64 << 10];
    while let read @ 1.. = file.read(&mut chunk)? {
        hasher.update(&chunk[..read]);
    }
    Ok(hasher.finalize())
}
