//! Opens a compact file. Once the checksum has been verified, the weights are used in place,
//! without being decoded.

use std::{
    fs::File,
    io::{Read, Seek, Write},
    path::{Path, PathBuf},
};

use bytemuck::{cast_slice, pod_read_unaligned};
use rayon::prelude::*;
use rotamax_base::{Buffer, Digest, Error, FormatVersion, Result, address::in_s3};
use rotamax_features::Catalogue;
use rotamax_sources::bucket::Key;

use super::{
    format::{Description, Header, MAGIC, Sections, VERSION, Vocabulary, checksum, list_starts},
    scoring::Table,
    writer::replace,
};
use crate::{BlockWeights, Compaction, Partial, Provenance, Query, Scorer};

/// A task scores at least this many pairs of row and class, so that it is worth handing out.
const SCORES_PER_TASK: usize = 200_000;

fn fetch(address: &str) -> Result<File> {
    let missing = || Error::bad_input("there is no such model").at(address);
    Key::new(address)?.download()?.ok_or_else(missing)
}

/// A model in a compact file. It scores on the threads of the current rayon pool.
pub struct CompactModel {
    path: PathBuf,
    bytes: Buffer,
    version: u32,
    sections: Sections,
    checksum: Digest,
    description: Description,
    catalogue: Catalogue,
    /// For each feature, the weight that a stored 1 stands for.
    units: Vec<f32>,
    /// Where each feature's list starts, and where the last one ends.
    starts: Vec<usize>,
    /// The position of each class.
    positions: Vec<u32>,
}

impl CompactModel {
    /// Returns whether a model at `path` would be a compact file, and not a folder.
    pub fn is_at(path: &Path) -> Result<bool> {
        match in_s3(path).map(Key::new) {
            Some(Ok(key)) => Ok(key.file()?.is_some()),
            Some(Err(_)) => Ok(false),
            None => Ok(path.is_file()),
        }
    }

    /// Copies the file into memory, so that nothing that later happens to it can affect the model.
    pub fn load(path: &Path) -> Result<Self> {
        let fetched = in_s3(path).map(fetch).transpose()?;
        let open = || {
            let (mut file, mut start) = (fetched.map_or_else(|| File::open(path), Ok)?, Vec::new());
            (&file).take(MAGIC.len() as u64).read_to_end(&mut start)?;
            if start != MAGIC {
                return Err(Error::bad_input("it is neither a model's folder nor a compact model"));
            }
            let mut bytes = Buffer::zeroed(file.metadata()?.len() as usize);
            file.rewind()?;
            file.read_exact(&mut bytes)?;
            Self::parse(bytes, path)
        };
        open().map_err(|error| error.at(path.display()))
    }

    /// Writes a copy of the file, which appears whole or not at all.
    pub fn copy_to(&self, out: &Path) -> Result<()> {
        replace(out, |mut file, _| Ok(file.write_all(&self.bytes)?))
    }

    fn parse(bytes: Buffer, path: &Path) -> Result<Self> {
        let header = bytes.get(..size_of::<Header>()).ok_or_else(|| damaged("it is cut short"))?;
        let header: Header = pod_read_unaligned(header);
        if !(1..VERSION).contains(&header.version) {
            FormatVersion::new("the compact format", VERSION).check(header.version)?;
        }
        let sections = header.sections().filter(|sections| sections.lists.end == bytes.len());
        let sections = sections.ok_or_else(|| damaged("it is not as long as its header says"))?;
        if checksum(&bytes).0 != header.checksum {
            return Err(damaged("it does not match its checksum"));
        }
        let description = serde_json::from_slice(&bytes[sections.description.clone()])
            .map_err(|error| damaged(&format!("its description cannot be read ({error})")))?;
        let stored = &bytes[sections.vocabulary.clone()];
        let Vocabulary { units, lengths, catalogue } = match header.version {
            1 => Vocabulary {
                units: cast_slice(&bytes[sections.units.clone()]).to_vec(),
                lengths: cast_slice(&bytes[sections.lengths.clone()]).to_vec(),
                catalogue: stored.to_vec(),
            },
            _ => Vocabulary::expand(stored, header.features as usize)
                .ok_or_else(|| damaged("its vocabulary cannot be expanded"))?,
        };
        let (catalogue, starts) = (Catalogue::from_bytes(&catalogue)?, list_starts(&lengths));
        let shape = catalogue.shape();
        let is_consistent = (shape.classes, shape.features.into())
            == (header.classes, header.features)
            && starts.last() == Some(&sections.lists.len());
        let positions = invert(cast_slice(&bytes[sections.classes.clone()]))
            .filter(|_| is_consistent)
            .ok_or_else(|| damaged("it contradicts itself"))?;
        let (checksum, version) = (Digest(header.checksum), header.version);
        Ok(Self {
            path: path.to_owned(),
            bytes,
            version,
            sections,
            checksum,
            description,
            catalogue,
            units,
            starts,
            positions,
        })
    }

    fn table(&self) -> Table<'_> {
        let section = |range: &std::ops::Range<usize>| &self.bytes[range.clone()];
        Table {
            classes: cast_slice(section(&self.sections.classes)),
            positions: &self.positions,
            intercepts: cast_slice(section(&self.sections.intercepts)),
            units: &self.units,
            has_wide_entries: self.version == 1,
            starts: &self.starts,
            odds_compression: self.description.odds_compression,
            lists: section(&self.sections.lists),
        }
    }
}

impl Scorer for CompactModel {
    fn path(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn provenance(&self) -> &Provenance {
        &self.description.source
    }

    fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        let (table, rows) = (self.table(), SCORES_PER_TASK.div_ceil(self.positions.len()));
        let queries = queries.par_iter().with_min_len(rows);
        Ok(queries.map(|query| table.answer(query, top)).collect())
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(self.description.squared_norm)
    }

    fn penalty(&self) -> f64 {
        self.description.penalty
    }

    fn each_block(&self, _: &mut dyn FnMut(&BlockWeights) -> Result<()>) -> Result<()> {
        Err(Error::bad_input("the model is compact already; use its folder or its job instead"))
    }

    fn compaction(&self) -> Option<Compaction> {
        let Description { source_weights, kept_weights, prune, .. } = self.description;
        let (checksum, bytes) = (self.checksum, self.bytes.len() as u64);
        Some(Compaction { checksum, bytes, source_weights, kept_weights, prune })
    }
}

/// Returns the position of each class, or `None` unless each class has exactly one.
fn invert(classes: &[u32]) -> Option<Vec<u32>> {
    let mut positions = vec![u32::MAX; classes.len()];
    for (position, &class) in (0..).zip(classes) {
        *positions.get_mut(class as usize)? = position;
    }
    (!positions.is_empty() && !positions.contains(&u32::MAX)).then_some(positions)
}

fn damaged(problem: &str) -> Error {
    Error::damaged(format!("{problem}, so it is damaged; copy it or run `rotamax compact` again"))
}
