//! Makes a compact file from any model. The features' names only pass through memory.

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
};

use bytemuck::{bytes_of, cast_slice};
use memmap2::MmapOptions;
use rotamax_base::{Error, Result, address::in_bucket, guard};
use rotamax_sources::{BucketObject, bucket::Key, transfers};

use super::{
    CompactSource,
    format::{CHECKSUM_BYTES, Description, Header, MAGIC, VERSION, VocabularyWriter},
    lists::Lists,
    stored::Stored,
};
use crate::{Blocks, Compaction};

/// The default for [`compact`]'s `prune`. `journal/serving.md` has the measurements behind it.
pub const DEFAULT_PRUNE: f64 = 0.002;

/// Writes `source` to `out` as a compact file, which appears whole or not at all.
///
/// The smallest weights are dropped until their squares add up to the share `prune` of all the
/// squared weights. A feature whose values may be of any size loses no more than that share of its
/// own. The same source and `prune` always give the same bytes.
pub fn compact(source: &dyn CompactSource, prune: f64, out: &Path) -> Result<Compaction> {
    if !(0.0..1.0).contains(&prune) {
        return Err(Error::bad_input(format!("prune is {prune}; it must be from 0 to under 1")));
    }
    guard::check_not_input(out, source.path().as_slice())?;
    let mut compaction = None;
    replace(out, |file, folder| {
        write(source, source.blocks(folder)?, prune, file).map(|written| compaction = Some(written))
    })?;
    Ok(compaction.expect("the file has been written"))
}

/// Has `write` fill a new file in the folder of `out`, and then durably gives it that name.
pub(super) fn replace(out: &Path, write: impl FnOnce(&File, &Path) -> Result<()>) -> Result<()> {
    crate::check_output_place(out)?;
    if let Some(address) = in_bucket(out) {
        let key = Key::new(address)?;
        let start = |it: BucketObject| it.read(0..it.len().min(MAGIC.len() as u64));
        if key.file()?.map(start).transpose()?.is_some_and(|start| start[..] != MAGIC[..]) {
            return Err(not_compact().at(address));
        }
        return transfers::replace(&key, |file| write(file, &std::env::temp_dir()));
    }
    check_destination(out).map_err(|error| error.at(out.display()))?;
    let folder = out.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    guard::replace_file(out, |file| write(file, folder))
}

/// Fails if `out` exists and is neither a compact file nor empty, so that nothing else is
/// overwritten.
fn check_destination(out: &Path) -> Result<()> {
    let mut start = Vec::new();
    if out.is_file() {
        File::open(out)?.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    }
    if !out.exists() || (out.is_file() && (start.is_empty() || start == MAGIC)) {
        return Ok(());
    }
    Err(not_compact())
}

fn not_compact() -> Error {
    Error::bad_input("it exists and is not a compact model, so it will not be replaced")
}

fn write(
    source: &dyn CompactSource,
    blocks: Blocks,
    prune: f64,
    mut file: &File,
) -> Result<Compaction> {
    let mut lists = Lists::measure(blocks, source.header(), prune)?;
    let mut description = Description {
        // Equal models give equal files, wherever their rows were read.
        source: crate::Provenance { sources: Vec::new(), ..source.provenance().clone() },
        squared_norm: source.squared_norm()?,
        penalty: source.penalty(),
        odds_compression: lists.odds_compression,
        gaps: lists.gaps.clone(),
        source_weights: lists.source_weights,
        // The true number is not known yet. This one is at least as long in JSON.
        kept_weights: lists.source_weights,
        prune,
    };
    let json = |it: &Description| serde_json::to_vec(it).expect("it has string keys");
    let mut header = Header {
        magic: MAGIC,
        checksum: [0; 32],
        version: VERSION,
        classes: lists.classes.len() as u32,
        features: lists.lengths.len() as u64,
        description_bytes: json(&description).len() as u64,
        vocabulary_bytes: 0,
        list_bytes: lists.lengths.iter().map(|&length| u64::from(length)).sum(),
    };
    let sections = |header: &Header| header.sections().expect("the sizes are those of real data");

    file.seek(SeekFrom::Start(sections(&header).vocabulary.start as u64))?;
    let mut vocabulary = VocabularyWriter::new(file, &lists.units, &lists.lengths)?;
    // Only a warm start reads the sketches, and it needs a model's folder.
    vocabulary.push(&source.header().to_bytes_without_sketches())?;
    source.visit_names(&mut |names| Ok(vocabulary.push(names)?))?;
    header.vocabulary_bytes = vocabulary.finish()?;
    let sections = sections(&header);

    // Writing zeros reserves the space. A full disk is then an error here, and not a signal
    // when the mapping is written to.
    let mut zeros = std::io::repeat(0).take((sections.lists.end - sections.vocabulary.end) as u64);
    std::io::copy(&mut zeros, &mut file)?;
    let mut rest = MmapOptions::new();
    // SAFETY: the file is new and has a random name, so nothing else changes it.
    let mut bytes = unsafe { rest.offset(sections.classes.start as u64).map_mut(file) }?;
    let room = &mut bytes[sections.lists.start - sections.classes.start..];
    description.kept_weights = lists.fill(room)?;
    let mut text = json(&description);
    text.resize(sections.description.len(), b' ');
    for (start, contents) in [
        (0, bytes_of(&header)),
        (sections.description.start, &text),
        (sections.classes.start, cast_slice(&lists.classes)),
        (sections.intercepts.start, cast_slice(&lists.intercepts)),
    ] {
        file.write_all_at(contents, start as u64)?;
    }
    let (flushed, stored) =
        rayon::join(move || bytes.flush(), || Stored::new(file.try_clone()?, false));
    let checksum = flushed.map_err(Error::from).and(stored)?.checksum();
    file.write_all_at(&checksum.0, CHECKSUM_BYTES.start as u64)?;
    let Description { source_weights, kept_weights, .. } = description;
    Ok(Compaction {
        checksum,
        bytes: sections.lists.end as u64,
        source_weights,
        kept_weights,
        prune,
    })
}
