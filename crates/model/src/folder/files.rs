//! Opens the files of a model's folder, on a disk or in a bucket, and checks them.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock},
};

use rayon::prelude::*;
use rotamax_base::{Buffer, Digest, Error, Result, address::in_bucket};
use rotamax_sources::{bucket::Key, transfers};

use super::{
    CHECKSUMS, MANIFEST, at,
    checksums::{Checksums, hash},
    held_file::HeldFile,
    in_bucket::{InBucket, downloaded_generation},
    weights_name,
};
use crate::history::{KeptModel, ModelStore};

/// Returns a value that changes when the model or the compact file at `address` is replaced.
pub fn version_in_bucket(address: &str) -> Result<Digest> {
    if let Ok(key) = Key::new(address)
        && let Some(file) = key.file()?
    {
        return Ok(Digest::of(format!("{} {:?}", file.len(), file.version()).as_bytes()));
    }
    Ok(Digest::of(Files::open(Path::new(address))?.checksums.to_string().as_bytes()))
}

/// A folder whose files are checked against its list of checksums as they are read.
#[derive(Debug)]
pub(super) struct Files {
    /// The model, as the user or a store of models named it.
    pub path: PathBuf,
    /// Where its files are, which in a bucket is a subfolder.
    folder: PathBuf,
    pub checksums: Checksums,
    /// What a store's log says of the model, if it was found through that.
    pub live: Option<KeptModel>,
    /// The local files that [`Self::hold_weights`] opened, by their numbers.
    held_weights: OnceLock<BTreeMap<u32, HeldFile>>,
    /// The files of weights that have been fetched from a bucket, by their numbers.
    fetched_weights: Mutex<BTreeMap<u32, Arc<OnceLock<Result<File>>>>>,
}

impl Files {
    /// Opens a model's folder, or that of a store's live model. The latter's path is then that of its own folder,
    /// so it stays the same model whatever is promoted later.
    pub fn open(path: &Path) -> Result<Self> {
        let store = |error: &Error| {
            error.kind.blames_input().then(|| ModelStore::found_at(path).ok()?)?
        };
        Self::open_folder(path).or_else(|error| {
            let store = store(&error).ok_or(error)?;
            let live = store.live()?;
            Ok(Self { live: Some(live.clone()), ..Self::open_folder(&store.folder_of(&live))? })
        })
    }

    fn open_folder(path: &Path) -> Result<Self> {
        let (folder, list) = match InBucket::at(path) {
            Some(bucket) => bucket.current().map(|(folder, list)| (folder, list.bytes.to_vec()))?,
            // If the volume went away after the folder was found, a second look finds no model to blame.
            None => read_local_list(path).or_else(|_| read_local_list(path))?,
        };
        let not_a_list = || damaged(&path.join(CHECKSUMS), "it is not a list of checksums");
        let checksums = Checksums::parse(&list).ok_or_else(not_a_list)?;
        let (held_weights, fetched_weights) = Default::default();
        Ok(Self {
            path: path.to_owned(),
            folder,
            checksums,
            live: None,
            held_weights,
            fetched_weights,
        })
    }

    pub fn is_in_bucket(&self) -> bool {
        in_bucket(&self.folder).is_some()
    }

    /// Returns whether the folder has this file. In a bucket, only a listed file counts.
    pub fn has(&self, name: &str) -> bool {
        match self.is_in_bucket() {
            true => self.checksums.0.contains_key(name),
            false => self.folder.join(name).exists(),
        }
    }

    /// Returns the size of a file, without reading it.
    pub fn bytes_of(&self, name: &str) -> Result<u64> {
        let path = self.folder.join(name);
        match in_bucket(&path) {
            Some(address) => rotamax_sources::BucketObject::open(address)
                .map(|it| it.len())
                .map_err(|error| self.if_replaced().unwrap_or(error)),
            None => Ok(self.open_file(name)?.metadata().map_err(at(&path))?.len()),
        }
    }

    /// Keeps these local files of weights open, where that can be done.
    pub fn hold_weights(&self, numbers: Vec<u32>) {
        let hold =
            |number| Some((number, HeldFile::open(&self.folder.join(weights_name(number)))?));
        if !self.is_in_bucket() {
            self.held_weights.get_or_init(|| numbers.into_iter().filter_map(hold).collect());
        }
    }

    /// Fills `bytes` from a file of weights, unchecked. Returns false if the file is too short. A
    /// file in a bucket is fetched whole, once.
    pub fn read_weights(&self, number: u32, offset: u64, bytes: &mut [u8]) -> Result<bool> {
        let name = weights_name(number);
        let read = match self.held_weights.get().and_then(|held| held.get(&number)) {
            Some(held) => held.file().read_exact_at(bytes, offset),
            None if self.is_in_bucket() => {
                let all = || self.fetched_weights.lock().expect("no reader panicked");
                let slot = all().entry(number).or_default().clone();
                match slot.get_or_init(|| self.open_file(&name)) {
                    Ok(file) => file.read_exact_at(bytes, offset),
                    Err(error) => {
                        all().remove(&number);
                        return Err(error.clone());
                    }
                }
            }
            None => self.open_file(&name)?.read_exact_at(bytes, offset),
        };
        match read {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            read => read.map(|()| true).map_err(at(&self.path.join(name))),
        }
    }

    pub fn parse<T>(&self, name: &str, parse: impl FnOnce(Buffer) -> Result<T>) -> Result<T> {
        let path = self.path.join(name);
        let mut file = self.open_file(name)?;
        let mut bytes = Buffer::zeroed(file.metadata().map_err(at(&path))?.len() as usize);
        file.read_exact(&mut bytes).map_err(at(&path))?;
        self.check(name, Digest::of(&bytes))?;
        parse(bytes).map_err(at(&path))
    }

    /// Passes a file of any size through `each`, and returns the open file if it matches its
    /// checksum.
    pub fn stream(&self, name: &str, each: impl FnMut(&[u8]) -> Result<()>) -> Result<File> {
        let path = self.path.join(name);
        let mut file = self.open_file(name)?;
        self.check(name, hash(&mut file, &path, each)?).map(|()| file)
    }

    /// Checks every file against its checksum.
    pub fn verify(&self) -> Result<()> {
        let check = |name: &str| self.stream(name, |_| Ok(())).map(drop);
        let Some(folder) = in_bucket(&self.folder) else {
            let files = self.checksums.0.par_iter();
            return files.find_map_first(|(name, _)| check(name).err()).map_or(Ok(()), Err);
        };
        let checked =
            transfers::side_by_side(&Vec::from_iter(&self.checksums.0), |&(name, sum)| {
                let key = Key::new(&format!("{}/{name}", folder.trim_end_matches('/')))?;
                match transfers::digest_of(&key) {
                    Ok(Some(found)) if found == *sum => Ok(()),
                    Err(error) => Err(self.if_replaced().unwrap_or(error)),
                    // This tells a damaged model from one that has been replaced.
                    Ok(_) => check(name),
                }
            });
        checked.map(drop)
    }

    fn open_file(&self, name: &str) -> Result<File> {
        let path = self.folder.join(name);
        let open = || match in_bucket(&path) {
            Some(address) => transfers::download(&Key::new(address)?)
                .and_then(|file| file.ok_or_else(|| damaged(&path, "it is missing"))),
            None => File::open(&path).map_err(unreadable(&path)),
        };
        // The volume may have been away for a moment, so a file is missing only from a folder that is there.
        let opened = open().or_else(|_| self.if_replaced().map_or_else(open, Err));
        opened.map_err(|error| self.if_replaced().unwrap_or(error))
    }

    fn check(&self, name: &str, found: Digest) -> Result<()> {
        if self.checksums.0.get(name) == Some(&found) {
            return Ok(());
        }
        let mismatch = damaged(&self.path.join(name), &format!("it does not match {CHECKSUMS}"));
        Err(self.if_replaced().unwrap_or(mismatch))
    }

    /// Returns an error if another model has replaced this one, or the whole folder has gone. Its files are
    /// then different or missing, but not damaged.
    pub fn if_replaced(&self) -> Option<Error> {
        let Ok(now) = Self::open(&self.path) else {
            let problem =
                "the model went away while it was being read; check its volume, and try again";
            return Some(Error::unavailable(problem).at(self.path.display()));
        };
        (now.checksums.0 != self.checksums.0 || now.folder != self.folder)
            .then(|| replaced(&self.path))
    }
}

pub(super) fn replaced(model: &Path) -> Error {
    let problem = "the model was replaced while it was being read; open it and try again";
    Error::unavailable(problem).at(model.display())
}

/// Returns the folder that has a local model's files, and its list of checksums.
fn read_local_list(path: &Path) -> Result<(PathBuf, Vec<u8>)> {
    let has_own_files = path.join(CHECKSUMS).exists() || path.join(MANIFEST).exists();
    let refuse = |problem: &str| Err(Error::bad_input(problem).at(path.display()));
    let folder = match (has_own_files, downloaded_generation(path)) {
        (true, None) => path.to_owned(),
        (false, Some(generation)) => generation,
        (true, Some(_)) => {
            return refuse(
                "it holds both a model's own files and one that was downloaded from a bucket; \
                 put each in a folder of its own",
            );
        }
        (false, None) if path.exists() => return refuse("it is not a model"),
        (false, None) => return refuse("there is no such model"),
    };
    let list = folder.join(CHECKSUMS);
    Ok((folder, fs::read(&list).map_err(unreadable(&list))?))
}

pub(super) fn damaged(path: &Path, problem: &str) -> Error {
    Error::damaged(format!("{problem}, so the model is damaged; restore it or train it again"))
        .at(path.display())
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Error + '_ {
    |error| match error.kind() {
        io::ErrorKind::NotFound => damaged(path, "it is missing"),
        _ => at(path)(error),
    }
}
