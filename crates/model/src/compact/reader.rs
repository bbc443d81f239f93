//! Opens a compact file, and scores rows with it.

use std::{
    fs::File,
    io::{Read, Write},
    path::{Path, PathBuf},
};

use bytemuck::{pod_collect_to_vec, pod_read_unaligned};
use rotamax_algorithm::GapRule;
use rotamax_base::{Digest, Error, FormatVersion, Result, address::in_bucket};
use rotamax_features::Catalogue;
use rotamax_sources::{bucket::Key, transfers};

use super::{
    format::{
        CHECKSUM_BYTES, CHECKSUM_CHUNK_BYTES, Description, FeatureNumbers, Header, MAGIC, VERSION,
        Vocabulary, by_byte,
    },
    stored::Stored,
    tables::Layout,
    writer::replace,
};
use crate::{
    Blocks, Compaction, Partial, Provenance, Query, ScoreTable, Scorer,
    resident::{Resident, features_of},
    scoring::FeatureSet,
    threads::{ample_batch_bytes, score_tables},
};

/// With fewer classes, reading a row takes about as long as scoring it exactly.
const ESTIMATED_FROM_CLASSES: u32 = 10_000;

fn fetch(address: &str) -> Result<File> {
    let missing = || Error::bad_input("there is no such model").at(address);
    transfers::download(&Key::new(address)?)?.ok_or_else(missing)
}

/// A model in a compact file. It scores on the threads of the current rayon pool.
pub struct CompactModel {
    path: PathBuf,
    file: Stored,
    checksum: Digest,
    description: Description,
    catalogue: Catalogue,
    layout: Layout,
    resident: Resident,
}

impl CompactModel {
    /// Returns whether a model at `path` would be a compact file, and not a folder.
    pub fn is_at(path: &Path) -> Result<bool> {
        match in_bucket(path).map(Key::new) {
            Some(Ok(key)) => Ok(key.file()?.is_some()),
            Some(Err(_)) => Ok(false),
            None => Ok(path.is_file()),
        }
    }

    /// Opens and checks the file. Its weights are read when rows need them, which fails if it has
    /// been overwritten meanwhile. It may be replaced or deleted.
    pub fn open(path: &Path) -> Result<Self> {
        Self::new(path, false)
    }

    /// Copies the file into memory, so that nothing that later happens to it can affect the model.
    pub fn load(path: &Path) -> Result<Self> {
        Self::new(path, true)
    }

    fn new(path: &Path, is_copied: bool) -> Result<Self> {
        let fetched = in_bucket(path).map(fetch).transpose()?;
        let open = || {
            let (file, mut start) = (fetched.map_or_else(|| File::open(path), Ok)?, Vec::new());
            (&file).take(size_of::<Header>() as u64).read_to_end(&mut start)?;
            if !start.starts_with(&MAGIC) {
                return Err(Error::bad_input("it is neither a model's folder nor a compact model"));
            } else if start.len() < size_of::<Header>() {
                return Err(damaged("it is cut short"));
            }
            Self::parse(pod_read_unaligned(&start), Stored::new(file, is_copied)?, path)
        };
        open().map_err(|error| error.at(path.display()))
    }

    /// Writes a copy of the file, which appears whole or not at all.
    pub fn copy_to(&self, out: &Path) -> Result<()> {
        replace(out, |mut copy, _| {
            copy.write_all(&[&MAGIC[..], &self.checksum.0].concat())?;
            let (len, mut room) = (self.file.len(), Vec::new());
            for start in (CHECKSUM_BYTES.end..len).step_by(CHECKSUM_CHUNK_BYTES) {
                let chunk = start..len.min(start + CHECKSUM_CHUNK_BYTES);
                copy.write_all(self.file.read(chunk, &mut room)?)?;
            }
            Ok(())
        })
    }

    fn parse(header: Header, file: Stored, path: &Path) -> Result<Self> {
        if !(1..VERSION).contains(&header.version) {
            FormatVersion::new("the compact format", VERSION).check(header.version)?;
        }
        let sections = header.sections().filter(|sections| sections.lists.end == file.len());
        let sections = sections.ok_or_else(|| damaged("it is not as long as its header says"))?;
        if file.checksum().0 != header.checksum {
            return Err(damaged("it does not match its checksum"));
        }
        let mut room = Vec::new();
        let description: Description =
            serde_json::from_slice(file.read(sections.description, &mut room)?)
                .map_err(|error| damaged(&format!("its description cannot be read ({error})")))?;
        let classes: Vec<u32> = pod_collect_to_vec(file.read(sections.classes, &mut room)?);
        let intercepts = pod_collect_to_vec(file.read(sections.intercepts, &mut room)?);
        let Vocabulary { numbers, catalogue } = match header.version {
            1 => {
                let mut numbers = Vec::new();
                for table in [sections.units, sections.lengths] {
                    numbers.extend(by_byte(file.read(table, &mut room)?).flatten());
                }
                let catalogue = file.read(sections.vocabulary, &mut room)?.to_vec();
                Vocabulary { numbers: FeatureNumbers::new(&numbers), catalogue }
            }
            _ => Vocabulary::expand(
                file.read(sections.vocabulary, &mut room)?,
                header.features as usize,
            )
            .ok_or_else(|| damaged("its vocabulary cannot be expanded"))?,
        };
        drop(room);
        let catalogue = Catalogue::from_vec(catalogue)?;
        let shape = catalogue.shape();
        let list_bytes: usize = (0..numbers.features()).map(|it| numbers.length(it)).sum();
        if (shape.classes, shape.features.into()) != (header.classes, header.features)
            || list_bytes != sections.lists.len()
            || !GapRule::are_sound(&description.gaps)
            || !has_each_class_once(&classes)
        {
            return Err(damaged("it contradicts itself"));
        }
        let is_wide = |feature: usize| numbers.length(feature) == 2 * classes.len();
        let is_matrix = header.version >= 6 && (0..shape.sparse_features() as usize).all(is_wide);
        let whitened = catalogue.stats().whitening.features().to_vec();
        let first_vector_feature = if is_matrix { 0 } else { shape.sparse_features() };
        let layout = Layout {
            classes,
            intercepts,
            odds_compression: description.odds_compression,
            gaps: description.gaps.clone(),
            numbers,
            first_vector_feature,
            start: sections.lists.start,
            has_wide_entries: header.version == 1,
            // An earlier release's file goes on giving that release's probabilities.
            estimates: header.version >= if first_vector_feature < shape.features { 10 } else { 5 }
                && shape.classes >= ESTIMATED_FROM_CLASSES
                && !is_matrix
                && whitened.is_empty(),
            whitened,
        };
        let (path, checksum) = (path.to_owned(), Digest(header.checksum));
        Ok(Self {
            path,
            file,
            checksum,
            description,
            catalogue,
            layout,
            resident: Resident::default(),
        })
    }

    fn tables(&self, wanted: Option<&FeatureSet>) -> Result<Vec<ScoreTable>> {
        self.layout.tables(&self.file, wanted).map_err(|error| error.at(self.path.display()))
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
        let mut partials = vec![Partial::new(top); queries.len()];
        if self.resident.is_worth_loading(queries) {
            score_tables(self.resident.get(|| self.tables(None))?, queries, &mut partials);
        } else {
            let wanted = features_of(queries, self.catalogue.shape().features);
            score_tables(&self.tables(Some(&wanted))?, queries, &mut partials);
        }
        Ok(partials)
    }

    fn load_weights(&self) -> Result<()> {
        self.resident.get(|| self.tables(None)).map(drop)
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(self.description.squared_norm)
    }

    fn penalty(&self) -> f64 {
        self.description.penalty
    }

    fn blocks(&self, _: &Path) -> Result<Blocks<'_>> {
        Err(Error::bad_input("the model is compact already; use its folder or its job instead"))
    }

    fn batch_bytes(&self) -> usize {
        ample_batch_bytes()
    }

    fn compaction(&self) -> Option<Compaction> {
        let Description { source_weights, kept_weights, prune, .. } = self.description;
        let (checksum, bytes) = (self.checksum, self.file.len() as u64);
        Some(Compaction { checksum, bytes, source_weights, kept_weights, prune })
    }
}

fn has_each_class_once(classes: &[u32]) -> bool {
    let mut sorted = classes.to_vec();
    sorted.sort_unstable();
    !sorted.is_empty() && sorted.into_iter().eq(0..classes.len() as u32)
}

fn damaged(problem: &str) -> Error {
    Error::damaged(format!("{problem}, so it is damaged; copy it or run `rotamax compact` again"))
}
