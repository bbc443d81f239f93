//! The file `checksums.b3`, which lists the hash of every other file in the form that `b3sum
//! --check` reads.

use std::{
    collections::BTreeMap,
    fmt,
    fs::File,
    io::{self, Read},
    path::Path,
};

use rotamax_base::{Digest, Error, Hasher, Result};

use super::{at, progress::note_moved};

#[derive(Debug, Default)]
pub(super) struct Checksums(pub BTreeMap<String, Digest>);

impl Checksums {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let entry = |line: &str| {
            let (digest, name) = line.split_once("  ")?;
            let stays_inside = name.split('/').all(|part| !matches!(part, "" | "." | ".."));
            stays_inside.then_some((name.to_owned(), digest.parse().ok()?))
        };
        str::from_utf8(bytes).ok()?.lines().map(entry).collect::<Option<_>>().map(Self)
    }
}

impl fmt::Display for Checksums {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, digest)| writeln!(f, "{digest}  {name}"))
    }
}

/// Passes a whole file through `each`, and returns its hash.
pub(super) fn hash(
    file: &mut File,
    path: &Path,
    mut each: impl FnMut(&[u8]) -> Result<()>,
) -> Result<Digest> {
    let (mut hasher, mut chunk) = (Hasher::default(), vec![0; 64 << 10]);
    while let read @ 1.. = file.read(&mut chunk).map_err(at(path))? {
        hasher.update(&chunk[..read]);
        note_moved(read);
        each(&chunk[..read])?;
    }
    Ok(hasher.finish())
}

/// Hashes all that is read through it.
pub(super) struct Hashing<R>(R, Hasher);

impl<R: io::Read> Hashing<R> {
    pub fn new(source: R) -> Self {
        Self(source, Hasher::default())
    }

    /// Reads to the end, and returns the hash of all that has been read.
    pub fn read_rest(mut self) -> Result<Digest> {
        let read =
            io::copy(&mut io::BufReader::with_capacity(128 << 10, &mut self), &mut io::sink());
        read.map(|_| self.1.finish()).map_err(|it| it.downcast().unwrap_or_else(Error::from))
    }
}

impl<R: io::Read> io::Read for Hashing<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(out)?;
        self.1.update(&out[..count]);
        note_moved(count);
        Ok(count)
    }
}
