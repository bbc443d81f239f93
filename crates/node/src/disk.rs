//! A real folder of immutable files.
//!
//! A file is written under a temporary name, fsynced, and only then renamed, so a power loss never
//! leaves a finished name on unfinished bytes.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Error, Result};
use rotamax_host::{Disk, NewFile, OpenFile};
use tempfile::NamedTempFile;

const UNFINISHED: &str = ".unfinished-";

pub struct Folder {
    path: PathBuf,
}

impl Folder {
    /// Removes whatever an earlier process left unfinished, so the caller must hold the lock.
    pub fn open(path: &Path) -> Result<Self> {
        let prepare = || {
            fs::create_dir_all(path)?;
            let path = path.canonicalize()?;
            for entry in fs::read_dir(&path)? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().starts_with(UNFINISHED) {
                    fs::remove_file(entry.path())?;
                }
            }
            // A file's name is no use unless the names of the folders above it are durable too.
            for folder in path.ancestors().filter_map(|folder| File::open(folder).ok()) {
                let _ = folder.sync_all();
            }
            Ok(Self { path })
        };
        prepare().map_err(at(path))
    }
}

/// Nine tenths of the free space under `path`: the rest is left for logs, etcd and neighbours.
pub fn usable_bytes(path: &Path) -> Result<u64> {
    let space = rustix::fs::statvfs(path).map_err(|error| at(path)(error.into()))?;
    Ok(space.f_bavail * space.f_frsize / 10 * 9)
}

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::from(error).at(path.display())
}

impl Disk for Folder {
    fn list(&self) -> Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(at(&self.path))? {
            let entry = entry.map_err(at(&self.path))?;
            if let (Ok(name), Ok(metadata)) = (entry.file_name().into_string(), entry.metadata())
                && metadata.is_file()
                && !name.starts_with(UNFINISHED)
            {
                files.push((name, metadata.len()));
            }
        }
        files.sort();
        Ok(files)
    }

    fn create(&self) -> Result<Box<dyn NewFile>> {
        let file = NamedTempFile::with_prefix_in(UNFINISHED, &self.path).map_err(at(&self.path))?;
        Ok(Box::new(Unfinished(file)))
    }

    fn write_files(&self, files: &[(String, Vec<u8>)], durable: bool) -> Result<()> {
        let write = || -> io::Result<()> {
            let mut unfinished = Vec::with_capacity(files.len());
            for (_, bytes) in files {
                let mut file = NamedTempFile::with_prefix_in(UNFINISHED, &self.path)?;
                file.write_all(bytes)?;
                unfinished.push(file);
            }
            if durable {
                // With all the writes under way, the first fsync does most of the work of the others.
                unfinished.iter().for_each(|file| start_writing_back(file.as_file()));
                unfinished.iter().try_for_each(|file| file.as_file().sync_data())?;
            }
            for (file, (name, _)) in unfinished.into_iter().zip(files) {
                file.persist(self.path.join(name))?;
            }
            if durable { File::open(&self.path)?.sync_all() } else { Ok(()) }
        };
        let remove_all = |_: &_| files.iter().for_each(|(name, _)| drop(self.remove(name)));
        write().inspect_err(remove_all).map_err(at(&self.path))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>> {
        let path = self.path.join(name);
        let file = File::open(&path).map_err(at(&path))?;
        Ok(Arc::new(Finished { file, path }))
    }

    /// The removal is not made durable. A copy that comes back is reported, and removed again.
    fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        fs::remove_file(&path).map_err(at(&path))
    }
}

/// Asks the system to begin writing the file to the disk, and does not wait. It promises nothing.
fn start_writing_back(file: &File) {
    // SAFETY: the descriptor is open for as long as `file` is borrowed, and no memory is passed.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

struct Unfinished(NamedTempFile);

impl NewFile for Unfinished {
    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.0.write_all(bytes)?)
    }

    fn finish(self: Box<Self>, name: &str, durable: bool) -> Result<()> {
        let path = self.0.path().with_file_name(name);
        if durable {
            self.0.as_file().sync_data().map_err(at(&path))?;
        }
        self.0.persist(&path).map_err(|failure| at(&path)(failure.error))?;
        if durable {
            let folder = path.parent().expect("the file is in a folder");
            if let Err(error) = File::open(folder).and_then(|folder| folder.sync_all()) {
                let _ = fs::remove_file(&path);
                return Err(at(folder)(error));
            }
        }
        Ok(())
    }
}

struct Finished {
    file: File,
    path: PathBuf,
}

impl OpenFile for Finished {
    /// A file that is too short, or that the disk cannot read, is a damaged copy.
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(into, offset).map_err(|e| Error::damaged(e).at(self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_files_are_written_together_or_not_at_all() {
        let scratch = tempfile::tempdir().unwrap();
        let disk = Folder::open(scratch.path()).unwrap();
        let file = |name: &str| (name.to_owned(), name.as_bytes().to_vec());
        disk.write_files(&[file("one"), file("three")], true).unwrap();
        assert!(disk.write_files(&[file("fourth"), file("no/folder")], true).is_err());
        assert_eq!(disk.list().unwrap(), [("one".to_owned(), 3), ("three".to_owned(), 5)]);
        assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 2);
    }

    #[test]
    fn only_finished_files_are_seen_or_kept() {
        let scratch = tempfile::tempdir().unwrap();
        let disk = Folder::open(scratch.path()).unwrap();
        let [mut kept, mut dropped, mut crashed] = [(); 3].map(|()| disk.create().unwrap());
        for file in [&mut kept, &mut dropped, &mut crashed] {
            file.append(b"weights").unwrap();
        }
        kept.finish("kept", true).unwrap();
        drop(dropped);
        std::mem::forget(crashed);
        assert_eq!(disk.list().unwrap(), [("kept".to_owned(), 7)]);

        let disk = Folder::open(scratch.path()).unwrap();
        assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 1);

        let file = disk.open("kept").unwrap();
        disk.remove("kept").unwrap();
        let mut bytes = [0; 5];
        file.read_exact_at(2, &mut bytes).unwrap();
        assert_eq!(&bytes, b"ights");
        let error = file.read_exact_at(3, &mut bytes).unwrap_err();
        assert_eq!(error.kind, rotamax_base::ErrorKind::Damaged);
    }
}
