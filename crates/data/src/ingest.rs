//! The four steps of ingest on one machine, on the threads of the current rayon pool.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use rayon::prelude::*;
use rotamax_algorithm::{ClassOrder, ExampleBlock, Sampler};
use rotamax_base::{Buffer, ByteSize, Digest, Error, Result};

use crate::{
    Bounds, Catalogue, CsrRows, Format, Parser, Piece, ReadOptions, ReadReport, Summary, assemble,
    bounds::ExcessSearch,
    cut_pieces, data_hash, list_parts,
    record::Record,
    scatter,
    shelf::{Item, Shelf},
    shuffle::section_range,
};

const CHUNK_BYTES: u64 = 4 << 20;
/// What one thread needs to parse or to scatter.
const THREAD_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Parse,
    Scatter,
    Assemble,
}

/// Told the share of a step that is done, from any thread. An error from it stops the ingest.
type Progress<'a> = &'a (dyn Fn(Step, f64) -> Result<()> + Sync);

#[derive(Clone, Default)]
pub struct IngestOptions<'a> {
    pub read: ReadOptions,
    /// Data that passes one of these is an error.
    pub bounds: Bounds,
    /// Without it, everything stays in memory: briefly about twice the example blocks' size.
    pub spill: Option<Spill>,
    pub progress: Option<Progress<'a>>,
}

#[derive(Clone, Debug)]
pub struct Spill {
    /// For scratch files, which have no names and vanish with the [`Dataset`].
    pub folder: PathBuf,
    /// The most that ingest may use while it runs. Too many features for it are an error.
    pub memory_bytes: u64,
    /// The example blocks stay in memory afterwards only if they take no more than this.
    pub resident_bytes: u64,
}

pub struct Dataset {
    catalogue: Catalogue,
    class_order: ClassOrder,
    hash: Digest,
    blocks: Vec<Block>,
    shelf: Shelf,
    report: ReadReport,
}

struct Block {
    rows: usize,
    nonzeros: u64,
    bytes: usize,
    digest: Digest,
    place: Place,
}

enum Place {
    Memory(Arc<ExampleBlock>),
    Shelf(Item),
}

impl std::fmt::Debug for Dataset {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Dataset({})", self.hash.short())
    }
}

impl Dataset {
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// The classes, with similar ones next to each other.
    pub fn class_order(&self) -> &ClassOrder {
        &self.class_order
    }

    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// What looks like a mistake in the rows, and which were skipped. Show it to the user.
    pub fn report(&self) -> &ReadReport {
        &self.report
    }

    /// Shared if it is in memory, and otherwise read from disk afresh.
    pub fn block(&self, example_block: u32) -> Result<Arc<ExampleBlock>> {
        match &self.blocks[example_block as usize].place {
            Place::Memory(block) => Ok(block.clone()),
            Place::Shelf(item) => {
                let mut buffer = Buffer::zeroed(item.len());
                self.shelf.read(item, 0, &mut buffer)?;
                ExampleBlock::from_buffer(buffer).map(Arc::new)
            }
        }
    }

    pub fn block_rows(&self, example_block: u32) -> usize {
        self.blocks[example_block as usize].rows
    }

    /// The most non-zeros that one example block has.
    pub fn most_block_nonzeros(&self) -> u64 {
        self.blocks.iter().map(|block| block.nonzeros).max().unwrap_or(0)
    }

    pub fn largest_block_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.bytes).max().unwrap_or(0)
    }

    /// How much of the example blocks is in memory: all or none.
    pub fn resident_bytes(&self) -> u64 {
        let resident = self.blocks.iter().filter(|block| matches!(block.place, Place::Memory(_)));
        resident.map(|block| block.bytes as u64).sum()
    }
}

/// Reads files and folders.
pub fn ingest(paths: &[impl AsRef<Path>], options: &IngestOptions) -> Result<Dataset> {
    options.read.validate()?;
    let parts = Vec::from_iter(list_parts(paths)?.into_iter().map(|p| p.read_with(&options.read)));
    let job = Ingest::new(options);
    let total_bytes: u64 = parts.iter().map(|part| part.bytes).sum();
    let piece_bytes = (total_bytes / (8 * job.threads as u64)).clamp(1 << 20, 256 << 20);
    let pieces = cut_pieces(&parts, piece_bytes);
    let (chunks, summary) = job.parse(pieces.len(), |i| Parser::open(&pieces[i], &options.read))?;
    if let Some((piece, row, error)) = job.first_excess(&chunks, &summary)? {
        return Err(locate_row(&pieces[piece], row, &options.read, error));
    }
    let names: Vec<_> = paths.iter().take(3).map(|p| p.as_ref().display().to_string()).collect();
    let place = names.join(", ") + if paths.len() > names.len() { ", ..." } else { "" };
    let report = summary.report(&options.read)?;
    let catalogue = Catalogue::from_summary(summary, &options.read).map_err(|e| e.at(place))?;
    Ok(Dataset { report, ..job.shuffle(chunks, catalogue)? })
}

/// Gives the same data set as the same rows in files would.
pub fn ingest_rows(rows: CsrRows, options: &IngestOptions) -> Result<Dataset> {
    options.read.validate()?;
    options.read.check_applies_to(Format::Rows)?;
    if options.read.format != Format::Auto {
        return Err(Error::bad_input("--format does not apply to a matrix"));
    }
    let job = Ingest::new(options);
    let share = rows.rows().div_ceil(job.threads).max(4096);
    let open = |i: usize| {
        Ok(Parser::new(rows.source(i * share..rows.rows().min((i + 1) * share)), &options.read))
    };
    let (chunks, summary) = job.parse(rows.rows().div_ceil(share), open)?;
    if let Some((piece, row, error)) = job.first_excess(&chunks, &summary)? {
        return Err(error.at(format_args!("row {}", (piece * share) as u64 + row)));
    }
    let report = summary.report(&options.read)?;
    Ok(Dataset { report, ..job.shuffle(chunks, Catalogue::from_summary(summary, &options.read)?)? })
}

/// Adds to an error the file and line of a piece's row, which is counted from 0.
fn locate_row(piece: &Piece, row: u64, options: &ReadOptions, error: Error) -> Error {
    let mut rows = 0..row;
    let stop_at_row = |_: &_| rows.next().map(drop).ok_or_else(|| error.clone());
    // A pipe has no size, and cannot be read again.
    let parser = (piece.bytes > 0).then(|| Parser::open(piece, options).ok()).flatten();
    let located = parser.and_then(|mut parser| parser.check_rows(stop_at_row).err());
    located.unwrap_or_else(|| error.at(format_args!("{}, row {}", piece.name, row + 1)))
}

struct Ingest<'a> {
    options: &'a IngestOptions<'a>,
    /// What all the threads together may use, beside the shelves.
    working_bytes: u64,
    threads: usize,
    chunk_bytes: usize,
    /// What one thread may spend on counting features before it merges its counts with the rest.
    census_bytes: usize,
}

/// Every chunk, in row order and piece by piece, with its number of rows.
struct Chunks {
    shelf: Shelf,
    by_piece: Vec<Vec<(u64, Item)>>,
}

impl<'a> Ingest<'a> {
    fn new(options: &'a IngestOptions<'a>) -> Self {
        // Half of the memory is for the threads to work in, and a quarter for each of two shelves.
        let working_bytes = options.spill.as_ref().map_or(u64::MAX, |spill| spill.memory_bytes / 2);
        let threads = (working_bytes / THREAD_BYTES).clamp(1, rayon::current_num_threads() as u64);
        let chunk_bytes = (working_bytes / threads / 4).clamp(64 << 10, CHUNK_BYTES);
        Self {
            options,
            working_bytes,
            threads: threads as usize,
            chunk_bytes: chunk_bytes as usize,
            census_bytes: ((working_bytes / threads).max(THREAD_BYTES) / 3) as usize,
        }
    }

    fn shelf(&self) -> Shelf {
        match &self.options.spill {
            Some(spill) => Shelf::new(spill.memory_bytes / 4, &spill.folder),
            None => Shelf::new(u64::MAX, Path::new("")),
        }
    }

    /// A finished piece leaves its census in `idle` for the next, since with millions of features
    /// counting into a table that exists is much quicker than making and merging another.
    fn parse<'p>(
        &self,
        pieces: usize,
        open: impl Fn(usize) -> Result<Parser<'p>> + Sync,
    ) -> Result<(Chunks, Summary)> {
        let (shelf, merged, idle) = (self.shelf(), Mutex::new(None), Mutex::new(Vec::new()));
        let by_piece = self.each(Some(Step::Parse), THREAD_BYTES, 0..pieces, |piece| {
            let (mut parser, mut items) = (open(piece)?, Vec::new());
            parser.census = idle.lock().expect("no thread panicked").pop().unwrap_or_default();
            while let Some(mut chunk) = parser.next_chunk(self.chunk_bytes)? {
                chunk.bytes.shrink_to_fit();
                items.push((chunk.rows, shelf.put(chunk.bytes)?));
                if parser.summary_memory_bytes() > self.census_bytes {
                    self.merge_into(&merged, std::mem::take(&mut parser.census).finish())?;
                }
            }
            idle.lock().expect("no thread panicked").push(parser.census);
            Ok(items)
        })?;
        let idle = idle.into_inner().expect("no thread panicked");
        idle.into_par_iter().try_for_each(|census| self.merge_into(&merged, census.finish()))?;
        let summary = merged.into_inner().expect("no thread panicked").unwrap_or_default();
        Ok((Chunks { shelf, by_piece }, summary))
    }

    /// If the data passes a declared bound: the first piece and row to do so, and the error.
    fn first_excess(
        &self,
        chunks: &Chunks,
        summary: &Summary,
    ) -> Result<Option<(usize, u64, Error)>> {
        let IngestOptions { read, bounds, .. } = self.options;
        if !bounds.are_passed_by(summary, read) {
            return Ok(None);
        }
        let mut search = ExcessSearch::after(*bounds, Summary::default(), read);
        let (mut keys, mut values) = (Vec::new(), Vec::new());
        for (piece, items) in chunks.by_piece.iter().enumerate() {
            let mut row = 0;
            for (_, item) in items {
                let chunk = chunks.shelf.get(item, 0..item.len())?;
                let mut rest = &chunk[..];
                while !rest.is_empty() {
                    let record = Record::take(&mut rest)?;
                    record.unpack(&mut keys, &mut values);
                    if let Err(error) = search.add(record.tag, &keys, summary.text_rows > 0) {
                        return Ok(Some((piece, row, error)));
                    }
                    row += 1;
                }
            }
        }
        Err(Error::damaged("rows went missing from the scratch files"))
    }

    fn shuffle(&self, chunks: Chunks, catalogue: Catalogue) -> Result<Dataset> {
        let mut rows_before = 0;
        let items = Vec::from_iter(chunks.by_piece.into_iter().flatten());
        let numbered = items.into_iter().map(|(rows, item)| {
            rows_before += rows;
            (rows_before - rows, item)
        });
        let run_shelf = self.shelf();
        let runs =
            self.each(Some(Step::Scatter), THREAD_BYTES, numbered, |(first_row, item)| {
                let run = scatter(&chunks.shelf.get(&item, 0..item.len())?, first_row, &catalogue)?;
                Ok((run.offsets, run_shelf.put(run.bytes)?))
            })?;
        drop(chunks.shelf);

        let shape = catalogue.shape();
        let fits =
            |spill: &Spill| shape.data_bytes() <= spill.resident_bytes.min(spill.memory_bytes / 4);
        let (resident, shelf) = (self.options.spill.as_ref().is_none_or(fits), self.shelf());
        let sections = |index: u32| -> Result<Vec<_>> {
            runs.iter().map(|run| run_shelf.get(&run.1, section_range(&run.0, index))).collect()
        };
        let make_block = |index| {
            let block = assemble(&catalogue, sections(index)?.iter().map(|section| &section[..]))?;
            let (rows, nonzeros, bytes) = (block.rows(), block.nonzeros(), block.as_bytes().len());
            let digest = Digest::of(block.as_bytes());
            let place = match resident {
                true => Place::Memory(Arc::new(block)),
                false => Place::Shelf(shelf.put_on_disk(block.as_bytes())?),
            };
            Ok(Block { rows, nonzeros, bytes, digest, place })
        };
        let block_bytes = 3 * shape.data_bytes() / u64::from(shape.example_blocks);
        let make_blocks =
            || self.each(Some(Step::Assemble), block_bytes, 0..shape.example_blocks, make_block);

        let sampler = Sampler::new(catalogue.stats());
        let profiles =
            self.each(None, sampler.profile_memory_bytes(), 0..sampler.ranges(), |range| {
                sampler.profiles(range, sections(shape.example_blocks + range)?)
            })?;
        let is_roomy = self.has_room_to_order_in_parallel(&sampler, shape.classes)?;
        let make_order = || ClassOrder::from_profiles(catalogue.stats(), profiles, is_roomy);
        // The first splits of the order have little to share out, so the other threads assemble.
        let (class_order, blocks) = if is_roomy {
            rayon::join(make_order, make_blocks)
        } else {
            (make_order(), make_blocks())
        };
        let (class_order, blocks) = (class_order?, blocks?);
        if blocks.iter().map(|block| block.rows as u64).sum::<u64>() != shape.rows {
            return Err(Error::damaged("rows went missing from the scratch files"));
        }
        // Giving gigabytes back to the system is slow enough to share among the threads.
        runs.into_par_iter().for_each(drop);
        let digests: Vec<_> = blocks.iter().map(|block| block.digest).collect();
        let hash = data_hash(catalogue.digest(), &digests);
        Ok(Dataset { catalogue, class_order, hash, blocks, shelf, report: ReadReport::default() })
    }

    /// Fails if the classes cannot be put in order even on one thread.
    fn has_room_to_order_in_parallel(&self, sampler: &Sampler, classes: u32) -> Result<bool> {
        let needed_bytes = sampler.order_memory_bytes();
        if needed_bytes > self.working_bytes.max(THREAD_BYTES) {
            return Err(Error::no_room(format!(
                "grouping the {classes} classes needs {} of memory, and ingest has {} to work in; \
                 raise --memory",
                ByteSize(needed_bytes),
                ByteSize(self.working_bytes)
            )));
        }
        Ok(needed_bytes.saturating_mul(rayon::current_num_threads() as u64)
            < self.working_bytes / 2)
    }

    /// Starts tasks in order and none after a failure, so the error is always the earliest one.
    /// As many run at once as there is memory for, if each takes `task_bytes`.
    fn each<T: Send, R: Send>(
        &self,
        step: Option<Step>,
        task_bytes: u64,
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let total = tasks.len();
        let threads =
            (self.working_bytes / task_bytes.max(1)).clamp(1, self.threads as u64) as usize;
        let queue = Mutex::new(tasks.enumerate());
        let next = || queue.lock().expect("no thread panicked").next();
        let (done, failures) = (AtomicUsize::new(0), AtomicU64::new(0));
        let run = |(index, task)| {
            let result = work(task).and_then(|result| {
                let share = (done.fetch_add(1, Relaxed) + 1) as f64 / total as f64;
                let report = self.options.progress.zip(step);
                report.map_or(Ok(()), |(report, step)| report(step, share)).map(|()| result)
            });
            failures.fetch_add(result.is_err().into(), Relaxed);
            (index, result)
        };
        let worker = |_| std::iter::from_fn(|| (failures.load(Relaxed) == 0).then(next)?).map(run);
        let mut results: Vec<_> =
            (0..threads.min(total)).into_par_iter().flat_map_iter(worker).collect();
        results.sort_unstable_by_key(|&(index, _)| index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Merges outside the lock, so that threads which finish together do not queue, unless the
    /// summary is so large that several merges at once would not fit.
    fn merge_into(&self, merged: &Mutex<Option<Summary>>, mut summary: Summary) -> Result<()> {
        loop {
            let mut slot = merged.lock().expect("no thread panicked");
            match slot.take() {
                Some(other) if other.memory_bytes() <= self.census_bytes => {
                    drop(slot);
                    summary.merge(other);
                }
                other => {
                    summary.merge(other.unwrap_or_default());
                    self.check_room(&summary)?;
                    *slot = Some(summary);
                    return Ok(());
                }
            }
        }
    }

    /// A summary takes over twice its size while it is merged, beside a quarter for the shelf.
    fn check_room(&self, summary: &Summary) -> Result<()> {
        let needed_bytes = 3 * summary.memory_bytes() as u64;
        match &self.options.spill {
            Some(spill) if needed_bytes > spill.memory_bytes.max(THREAD_BYTES) => {
                Err(Error::no_room(format!(
                    "the data has over {} features, too many to count in {}; raise --memory",
                    summary.features.len(),
                    ByteSize(spill.memory_bytes)
                )))
            }
            _ => Ok(()),
        }
    }
}
