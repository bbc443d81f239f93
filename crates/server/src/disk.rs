//! The real [`Disk`]: a folder of files that are written once.
//!
//! A file is written under a temporary name, fsynced, and only then renamed, so a power loss never
//! leaves a finished name on unfinished bytes.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Error, Result, guard::create_folders};
use rotamax_runtime::{Disk, NewFile, OpenFile};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_getfl, fcntl_setfl};
use tempfile::NamedTempFile;

/// The prefix of the temporary names.
const UNFINISHED: &str = ".unfinished-";

/// A write that bypasses the cache must have an address, an offset and a length that are multiples of this.
const DIRECT_ALIGNMENT: usize = 4096;

/// A folder on a local file system, in which a node stores its copies or its records.
pub struct Folder {
    path: PathBuf,
    supports_packs: bool,
}

impl Folder {
    /// Opens or creates the folder. It removes whatever an earlier process left unfinished, so the
    /// caller must hold the [`FolderLock`](crate::FolderLock).
    pub fn open(path: &Path) -> Result<Self> {
        let prepare = || {
            create_folders(path)?;
            let path = path.canonicalize()?;
            for entry in fs::read_dir(&path)? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().starts_with(UNFINISHED) {
                    fs::remove_file(entry.path())?;
                }
            }
            // An earlier process may have been killed before it synced the names that it gave.
            let _ = File::open(&path).and_then(|folder| folder.sync_all());
            Ok(Self { supports_packs: supports_packs(&path), path })
        };
        prepare().map_err(at(path))
    }

    /// Returns the disk space that the files take. A file with several names counts once, and its
    /// holes do not count.
    pub fn held_bytes(&self) -> Result<u64> {
        let entries = fs::read_dir(&self.path).map_err(at(&self.path))?;
        let files = entries.filter_map(|entry| entry.ok()?.metadata().ok());
        Ok(files.map(|file| file.blocks() * 512 / file.nlink().max(1)).sum())
    }
}

/// Tries to make a hard link and to punch a hole. Only a refusal counts as lack of support, because
/// the disk may be full or failing just for now.
fn supports_packs(folder: &Path) -> bool {
    let attempt = || {
        let mut file = NamedTempFile::with_prefix_in(UNFINISHED, folder)?;
        let link = file.path().with_extension("link");
        fs::hard_link(file.path(), &link).and_then(|()| fs::remove_file(&link))?;
        file.write_all(&[0])?;
        punch_hole(file.as_file(), 0..1)
    };
    let is_refusal = |error: &io::Error| {
        matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::PermissionDenied)
    };
    let refusal = attempt().err().filter(is_refusal).inspect(|error| {
        tracing::warn!(
            "{} lacks hard links or sparse files ({error}), so saving small objects will be slow",
            folder.display()
        )
    });
    refusal.is_none()
}

fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, mode, range.start, range.end - range.start)?)
}

/// Returns nine tenths of the free space under `path`. The rest is left for logs, etcd and other
/// programs.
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
            let name = entry.file_name().into_string().ok();
            let Some(name) = name.filter(|name| !name.starts_with(UNFINISHED)) else { continue };
            match entry.metadata() {
                Ok(metadata) => files.extend(metadata.is_file().then_some((name, metadata.len()))),
                // It has been removed in the meantime.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                // If a copy were left out, its part of a pack would be taken for garbage.
                Err(error) => return Err(at(&entry.path())(error)),
            }
        }
        files.sort();
        Ok(files)
    }

    fn create(&self) -> Result<Box<dyn NewFile>> {
        let file = NamedTempFile::with_prefix_in(UNFINISHED, &self.path).map_err(at(&self.path))?;
        Ok(Box::new(Unfinished(file)))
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

    fn supports_packs(&self) -> bool {
        self.supports_packs
    }

    fn sync_removals(&self) -> Result<()> {
        File::open(&self.path).and_then(|folder| folder.sync_all()).map_err(at(&self.path))
    }

    /// Only whole file system blocks are punched, so that a block that still holds needed bytes is
    /// never written again.
    fn punch_holes(&self, name: &str, ranges: &[Range<u64>]) -> Result<()> {
        let path = self.path.join(name);
        let punch = || {
            let file = File::options().write(true).open(&path)?;
            let file_bytes = file.metadata()?.size();
            let block_bytes = rustix::fs::fstatvfs(&file)?.f_frsize.max(1);
            let whole_blocks = |range: &Range<u64>| {
                let end = range.end + if range.end == file_bytes { block_bytes - 1 } else { 0 };
                range.start.next_multiple_of(block_bytes)..end / block_bytes * block_bytes
            };
            let mut holes = ranges.iter().map(whole_blocks).filter(|hole| !hole.is_empty());
            holes.try_for_each(|hole| punch_hole(&file, hole))
        };
        punch().map_err(at(&path))
    }
}

struct Unfinished(NamedTempFile);

impl NewFile for Unfinished {
    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.0.write_all(bytes)?)
    }

    fn append_uncached(&mut self, mut bytes: &[u8]) -> Result<()> {
        let mut file = self.0.as_file();
        let flags = fcntl_getfl(file).map_err(io::Error::from)?;
        let is_aligned = bytes.as_ptr().addr().is_multiple_of(DIRECT_ALIGNMENT);
        if is_aligned && fcntl_setfl(file, flags | OFlags::DIRECT).is_ok() {
            let written = file.write(&bytes[..bytes.len() / DIRECT_ALIGNMENT * DIRECT_ALIGNMENT]);
            fcntl_setfl(file, flags).map_err(io::Error::from)?;
            match written {
                Ok(count) => bytes = &bytes[count..],
                // The offset is not aligned, or the file system wants more. Nothing has been written.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.append(bytes)
    }

    fn finish_linked(self: Box<Self>, names: &[String], durable: bool) -> Result<()> {
        let folder = self.0.path().parent().expect("the file is in a folder").to_owned();
        let (last, others) = names.split_last().expect("a file needs a name");
        if durable {
            self.0.as_file().sync_data().map_err(at(&folder.join(last)))?;
        }
        let give_names = || -> io::Result<()> {
            others.iter().try_for_each(|name| fs::hard_link(self.0.path(), folder.join(name)))?;
            let file = self.0.persist(folder.join(last))?;
            // The count of links is part of the file, not of the folder.
            if durable && !others.is_empty() {
                file.sync_all()?;
            }
            if durable { File::open(&folder)?.sync_all() } else { Ok(()) }
        };
        let remove_all = |_: &_| names.iter().for_each(|it| _ = fs::remove_file(folder.join(it)));
        give_names().inspect_err(remove_all).map_err(at(&folder.join(last)))
    }
}

struct Finished {
    file: File,
    path: PathBuf,
}

impl OpenFile for Finished {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(into, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::damaged(error).at(self.path.display()),
            _ => at(&self.path)(error),
        })
    }
}

/// Fails if a node's folder `objects` is of another format. It only reads, and the folder may be
/// missing.
pub(crate) fn check_format(objects: &Path) -> Result<()> {
    let entries = std::fs::read_dir(objects).into_iter().flatten().flatten();
    rotamax_worker::check_folder_format(&Vec::from_iter(
        entries.flat_map(|it| it.file_name().into_string()),
    ))
    .map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(disk: &Folder, bytes: &[u8], names: &[&str]) -> Result<()> {
        let mut file = disk.create()?;
        file.append(bytes)?;
        file.finish_linked(&Vec::from_iter(names.iter().map(|&name| name.to_owned())), true)
    }

    #[test]
    fn a_file_gets_all_of_its_names_or_none() {
        let scratch = tempfile::tempdir().unwrap();
        let disk = Folder::open(scratch.path()).unwrap();
        write(&disk, b"abc", &["one", "two"]).unwrap();
        assert!(write(&disk, b"de", &["three", "no/folder"]).is_err());
        assert_eq!(disk.list().unwrap(), [("one".to_owned(), 3), ("two".to_owned(), 3)]);
        assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 2);
    }

    #[test]
    fn bytes_that_bypass_the_cache_are_written_whatever_their_alignment() {
        let scratch = tempfile::tempdir().unwrap();
        let disk = Folder::open(scratch.path()).unwrap();
        let mut bytes = rotamax_base::Buffer::zeroed(300_000);
        bytes.iter_mut().zip((0..251).cycle()).for_each(|(byte, number)| *byte = number);
        let parts = [&bytes[..8192], &bytes[..100], &bytes[..], &bytes[1..], &bytes[..0]];
        for first in 0..parts.len() {
            let mut file = disk.create().unwrap();
            parts[first..].iter().for_each(|part| file.append_uncached(part).unwrap());
            file.finish("file", true).unwrap();
            assert!(fs::read(scratch.path().join("file")).unwrap() == parts[first..].concat());
        }
    }

    #[test]
    fn holes_free_disk_and_leave_the_other_bytes_alone() {
        let scratch = tempfile::tempdir().unwrap();
        let disk = Folder::open(scratch.path()).unwrap();
        assert!(disk.supports_packs());
        write(&disk, &[7; 1_000_000], &["one", "two"]).unwrap();
        assert!((1_000_000..1_200_000).contains(&disk.held_bytes().unwrap()));
        disk.punch_holes("one", &[10..20, 100..500_000, 500_100..1_000_000]).unwrap();
        let bytes = fs::read(scratch.path().join("two")).unwrap();
        assert_eq!(bytes.len(), 1_000_000);
        assert_eq!([&bytes[..10], &bytes[20..100], &bytes[500_000..500_100]].concat(), [7; 190]);
        assert!(disk.held_bytes().unwrap() < 300_000);
    }

    #[test]
    fn a_read_that_fails_is_not_taken_for_damage() {
        let scratch = tempfile::tempdir().unwrap();
        // A folder can be opened, but reading it fails.
        fs::create_dir(scratch.path().join("folder")).unwrap();
        let file = Folder::open(scratch.path()).unwrap().open("folder").unwrap();
        assert_eq!(file.read_exact_at(0, &mut [0]).unwrap_err().kind, rotamax_base::ErrorKind::Io);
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
