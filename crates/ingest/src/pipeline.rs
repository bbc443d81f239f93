//! Runs the steps of ingest on one machine, on the threads of the current rayon pool.

use std::{
    fs::File,
    io::Seek,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use rayon::prelude::*;
use rotamax_algorithm::{ClassOrder, DataStats, Sampler, Shape};
use rotamax_base::{ByteSize, Digest, Error, ErrorKind, Result, address::is_in_bucket};

use crate::{
    Bounds, Chunk, CountPlan, Counts, ExcessSearch, FeatureChoice, Numbered, Numbering,
    ParentReader, Parser, ReadReport, Run, Scatterer, Summary, assemble, assemble_page,
    bucket_count, check_row_count, count_terms, counting_memory_bytes,
};
use crate::{
    dataset::{Block, Dataset, Location},
    spill_store::{Item, SpillStore},
};
use rotamax_features::{Catalogue, CatalogueHeader, CataloguePages, Pages, data_hash};
use rotamax_sources::{
    CsrRows, Format, LocalLimit, MemoryLimit, Origin, Piece, PieceReader, ReadAhead, ReadOptions,
    cut_pieces, is_pipe, list_training_parts, queue_pieces,
};

/// The most memory for one chunk. A larger chunk lists fewer terms for each row, but its dictionary
/// fits the cache less well.
const CHUNK_BYTES: u64 = 16 << 20;
/// The least memory that one thread needs to parse or to scatter.
const THREAD_BYTES: u64 = 16 << 20;
/// Each thread gets about this many pieces or shards, so that the threads finish together.
const TASKS_OF_A_THREAD: usize = 4;
/// Up to this much data from buckets is kept while it may be read again.
const MOST_KEPT_BYTES: u64 = 4 << 30;

/// A step of ingest whose progress is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The files are being read.
    Parse,
    /// The rows are being numbered and grouped by example block.
    Scatter,
    /// The example blocks are being made.
    Assemble,
}

/// A function that is called, from any thread, with the share of a step that is done. An error from
/// it stops the ingest.
type Progress<'a> = &'a (dyn Fn(Step, f64) -> Result<()> + Sync);

/// The options of [`ingest`] and [`ingest_rows`].
#[derive(Clone, Default)]
pub struct IngestOptions<'a> {
    /// How the files are read, and which features are made.
    pub read: ReadOptions,
    /// The sizes that the user has declared. Data that exceeds one of them is an error.
    pub bounds: Bounds,
    /// Limits the memory. Without it everything stays in memory, which briefly takes about twice
    /// the size of the example blocks.
    pub spill: Option<Spill>,
    /// The catalogue of the model that the rows are added to, if they are.
    pub parent: Option<&'a Catalogue>,
    /// Receives reports of progress.
    pub progress: Option<Progress<'a>>,
}

/// A limit on the memory of ingest, and where to put the data that exceeds it.
#[derive(Clone, Debug)]
pub struct Spill {
    /// The folder for scratch files. They have no names, and vanish with the [`Dataset`].
    pub folder: PathBuf,
    /// The most memory that ingest may use while it runs. It fails if the features alone need more.
    pub memory_bytes: u64,
    /// The example blocks stay in memory afterwards only if they take no more than this.
    pub resident_bytes: u64,
}

/// Ingests the files at or under `paths`.
pub fn ingest(paths: &[impl AsRef<Path>], options: &IngestOptions) -> Result<Dataset> {
    options.read.validate()?;
    let parts = list_training_parts(paths, &options.read)?;
    let parts = Vec::from_iter(parts.into_iter().map(|p| p.read_with(&options.read)));
    let job = Ingest::new(options);
    let total_bytes: u64 = parts.iter().map(|part| part.bytes).sum();
    let tasks = (TASKS_OF_A_THREAD * job.threads) as u64;
    let task_bytes = (total_bytes / tasks).clamp(1 << 20, 256 << 20);
    let mut pieces = cut_pieces(&parts, task_bytes);
    let (ahead, holds_all) = job.read_ahead(&pieces);
    // The pieces that share a row group each pass over its earlier pages.
    pieces.iter_mut().for_each(|it| it.shares_row_groups = holds_all || !is_in_bucket(&it.name));
    let batches = batches(&pieces, task_bytes);
    batches.iter().for_each(|batch| queue_pieces(&mut pieces[batch.clone()], &ahead));
    let copies: Vec<_> = pieces.iter().map(|it| job.copy_if_pipe(it)).collect::<Result<_>>()?;
    let open_piece = &|piece: usize, read: &ReadOptions, limit| match &copies[piece] {
        None => Parser::of_piece(&pieces[piece], Origin::Path, read, limit),
        Some(copy) => {
            let mut copy = copy.try_clone()?;
            copy.rewind()?;
            Parser::of_piece(&pieces[piece], Origin::Stream(Box::new(copy)), read, limit)
        }
    };
    let open = |batch: usize, read: &ReadOptions, limit: Limit| {
        let read = read.clone();
        let mut parsers =
            batches[batch].clone().map(move |it| open_piece(it, &read, limit.clone()));
        Ok(parsers.next().expect("a batch has a piece")?.followed_by(parsers))
    };
    // A pipe has no size, so assume that it is large.
    let has_pipe = pieces.iter().any(|piece| is_pipe(&piece.name));
    let input_bytes = total_bytes + if has_pipe { 256 << 20 } else { 0 };
    let can_reopen = !has_pipe || copies.iter().any(Option::is_some);
    let names: Vec<_> = paths.iter().take(3).map(|p| p.as_ref().display().to_string()).collect();
    let name = names.join(", ") + if paths.len() > names.len() { ", ..." } else { "" };
    let mut data = job.run(
        &Input {
            name: Some(name),
            bytes: input_bytes,
            pieces: batches.len(),
            can_reopen,
            ahead: &ahead,
            open: &open,
        },
        &options.read,
    )?;
    data.report.sources = rotamax_sources::DataSource::of(&parts);
    Ok(data)
}

/// Joins consecutive pieces into batches of up to `most_bytes`. One parser reads a batch as if it were
/// one piece, so that small files share their chunks and their table of labels.
fn batches(pieces: &[Piece], most_bytes: u64) -> Vec<Range<usize>> {
    let (mut batches, mut bytes) = (Vec::<Range<usize>>::new(), 0_u64);
    for (number, piece) in pieces.iter().enumerate() {
        // One program may be writing to several pipes, so they must be read at the same time.
        let own_bytes = if is_pipe(&piece.name) { u64::MAX } else { piece.bytes };
        bytes = bytes.saturating_add(own_bytes);
        match batches.last_mut().filter(|_| bytes <= most_bytes) {
            Some(last) => last.end += 1,
            None => {
                batches.push(number..number + 1);
                bytes = own_bytes;
            }
        }
    }
    batches
}

/// Ingests a matrix. It gives the same data set as the same rows in files would.
pub fn ingest_rows(rows: CsrRows, options: &IngestOptions) -> Result<Dataset> {
    options.read.validate()?;
    options.read.check_applies_to(Format::Rows)?;
    if options.read.format != Format::Auto {
        return Err(Error::bad_input("--format does not apply to a matrix"));
    }
    let job = Ingest::new(options);
    let share = rows.rows().div_ceil(job.threads).max(4096);
    let open = |piece: usize, read: &ReadOptions, limit| {
        let range = piece * share..rows.rows().min((piece + 1) * share);
        Ok(Parser::new(PieceReader::of_matrix(rows, range, read, limit), read))
    };
    let (bytes, pieces) = (8 * rows.indices.len() as u64, rows.rows().div_ceil(share));
    let (name, ahead) = (None, &job.read_ahead(&[]).0);
    job.run(&Input { name, bytes, pieces, can_reopen: true, ahead, open: &open }, &options.read)
}

type Limit = Option<Arc<dyn MemoryLimit>>;

/// Where the rows come from.
struct Input<'a> {
    /// The name to put in errors that concern all the rows.
    name: Option<String>,
    /// The approximate size of the input.
    bytes: u64,
    pieces: usize,
    /// Whether every piece can be read again. A pipe cannot, unless it has been copied.
    can_reopen: bool,
    /// What has been fetched from buckets. It has the memory of the second store, until the rows have been read.
    ahead: &'a ReadAhead,
    /// Opens the piece with this number.
    open: &'a (dyn Fn(usize, &ReadOptions, Limit) -> Result<Parser<'a>> + Sync),
}

/// One ingest, with its memory shared out.
struct Ingest<'a> {
    options: &'a IngestOptions<'a>,
    /// The memory that all the threads together may use, in addition to what is kept between the
    /// steps.
    working_bytes: u64,
    threads: usize,
    chunk_bytes: usize,
}

/// The result of parsing all the pieces.
struct Parsed {
    store: SpillStore,
    buckets: u32,
    pieces: Vec<ParsedPiece>,
}

struct ParsedPiece {
    chunks: Vec<StoredChunk>,
    /// The piece's own summary. It is kept only if the data has declared bounds, to search for the
    /// row that exceeds them.
    summary: Option<Item>,
}

/// A [`crate::Chunk`] that is in the spill store.
struct StoredChunk {
    bytes: Item,
    term_list: Item,
    entries: u64,
}

impl StoredChunk {
    fn new(chunk: Chunk, store: &SpillStore) -> Result<Self> {
        let Chunk { bytes, term_list, entries, .. } = chunk;
        Ok(Self { bytes: store.put(bytes)?, term_list: store.put(term_list)?, entries })
    }
}

impl Parsed {
    fn chunks(&self) -> impl Iterator<Item = &StoredChunk> {
        self.pieces.iter().flat_map(|piece| &piece.chunks)
    }
}

/// The runs, and where they are kept.
struct Runs {
    store: SpillStore,
    runs: Vec<Item>,
}

impl Runs {
    /// Calls `make` with one section of every run.
    fn join<T>(&self, section: u32, make: impl FnOnce(Vec<&[u8]>) -> Result<T>) -> Result<T> {
        let read = |run| self.store.sections(run, section..section + 1);
        let sections: Vec<_> = self.runs.iter().map(read).collect::<Result<_>>()?;
        make(sections.iter().map(|section| section.get(0)).collect())
    }
}

impl<'a> Ingest<'a> {
    fn new(options: &'a IngestOptions<'a>) -> Self {
        // Half of the memory is for the threads to work in, and a quarter for each of two stores.
        let working_bytes = options.spill.as_ref().map_or(u64::MAX, |spill| spill.memory_bytes / 2);
        let threads = (working_bytes / THREAD_BYTES).clamp(1, rayon::current_num_threads() as u64);
        let chunk_bytes = (working_bytes / threads / 6).clamp(64 << 10, CHUNK_BYTES);
        Self {
            options,
            working_bytes,
            threads: threads as usize,
            chunk_bytes: chunk_bytes as usize,
        }
    }

    fn store(&self) -> SpillStore {
        match &self.options.spill {
            Some(spill) => SpillStore::new(spill.memory_bytes / 4, &spill.folder),
            None => SpillStore::new(u64::MAX, Path::new("")),
        }
    }

    /// Returns the memory in which these pieces are fetched ahead, and whether it holds all that are in buckets.
    fn read_ahead(&self, pieces: &[Piece]) -> (ReadAhead, bool) {
        let objects = pieces.iter().filter(|it| is_in_bucket(&it.name));
        let all_bytes: u64 = objects.map(|it| ReadAhead::bytes_to_hold(it.bytes)).sum();
        let room_bytes = (self.working_bytes / 2).min(MOST_KEPT_BYTES);
        let usual_bytes = self.threads as u64 * ReadAhead::READER_BYTES;
        let most_bytes = match all_bytes {
            0 => 0,
            _ if all_bytes <= room_bytes => usual_bytes.max(all_bytes).min(self.working_bytes / 2),
            _ => usual_bytes.min(self.working_bytes / 2),
        };
        (ReadAhead::new(most_bytes, self.threads), all_bytes <= most_bytes)
    }

    /// A pipe can be read only once, so it is copied to a scratch file if it may be needed again.
    fn copy_if_pipe(&self, piece: &Piece) -> Result<Option<File>> {
        let may_read_twice = !self.options.bounds.is_empty() || self.options.read.may_read_again();
        if !(may_read_twice && is_pipe(&piece.name)) {
            return Ok(None);
        }
        let folder = self.options.spill.as_ref().map(|spill| spill.folder.clone());
        let copy = || -> Result<File> {
            let mut file = tempfile::tempfile_in(folder.unwrap_or_else(std::env::temp_dir))?;
            std::io::copy(&mut piece.open()?, &mut file)?;
            Ok(file)
        };
        copy().map(Some).map_err(|error| error.at(&piece.name))
    }

    /// Runs all the steps. It starts again if the first step chooses other text features than it
    /// read with.
    fn run(&self, input: &Input, read: &ReadOptions) -> Result<Dataset> {
        let (mut parsed, mut summary) = self.parse(input, read)?;
        if let Some(parent) = self.options.parent {
            summary.merge(self.read_parent(parent, read, &mut parsed)?);
        }
        summary.check_bad_rows(read)?;
        let tasks = (self.working_bytes / summary.choosing_bytes().max(1)).min(self.threads as u64);
        let read = &match summary.choose_features(read, tasks as usize) {
            FeatureChoice::AsRead(options) => options,
            FeatureChoice::ReadAgain(options) => {
                drop((parsed, summary));
                return self.run(input, &options);
            }
        };
        input.ahead.close();
        summary.check_vector_lengths(read)?;
        let shards = self.count(&parsed, read, summary.rows())?;
        let last = parsed.chunks().count() as u32;
        let read_summary = |shard| parsed.store.sections(shard, last..last + 1);
        let summaries: Vec<_> = shards.iter().map(read_summary).collect::<Result<_>>()?;
        let counts = Counts::new(summary, summaries.iter().map(|it| it.get(0)), read)?;
        drop(summaries);
        if counts.exceed(&self.options.bounds) {
            return Err(self.find_excess(input, &parsed, read).unwrap_or_else(|error| error));
        }
        // No thread is at work meanwhile, and there is only one store.
        let room_bytes =
            self.working_bytes.saturating_add(self.working_bytes / 2).max(THREAD_BYTES);
        check_room(counts.memory_bytes(), room_bytes, "numbering the features")?;
        let indices_of = |shard: usize| {
            Ok(parsed.store.sections(&shards[shard], last + 1..last + 2)?.get(0).to_vec())
        };
        let Numbered { header, page_bytes, numbering, report, .. } = counts
            .number_features()
            .and_then(|it| it.finish_with(indices_of))
            .map_err(|error| match &input.name {
                Some(name) => error.at(name),
                None => error,
            })?;
        let features = header.stats().shape.features;
        self.check_room(
            // The pages are briefly held twice, while they are joined.
            header.memory_bytes() as u64 + 2 * page_bytes,
            &format!("the {features} features"),
        )?;
        let runs = self.scatter(parsed, shards, numbering)?;
        self.assemble(runs, header, report)
    }

    /// Parses every piece into chunks, and merges the pieces' summaries.
    ///
    /// The parsers have equal shares of the memory. If one needs more, the pieces that are left are
    /// parsed on half as many threads. Before the job is refused, a lone parser also gets the memory
    /// that the store has not used.
    fn parse(&self, input: &Input, read: &ReadOptions) -> Result<(Parsed, Summary)> {
        let parent_bytes = self.options.parent.map_or(0, |it| it.memory_bytes() as u64);
        let buckets = bucket_count(input.bytes + parent_bytes);
        let (store, merged) = (self.store(), Mutex::new(None));
        let done = Vec::from_iter((0..input.pieces).map(|_| OnceLock::new()));
        let parse_piece = |piece, limit: &Arc<LocalLimit>| {
            let (mut parser, mut chunks) =
                ((input.open)(piece, read, Some(limit.clone()))?, vec![]);
            while let Some(chunk) = parser.next_chunk(self.chunk_bytes, buckets)? {
                chunks.push(StoredChunk::new(chunk, &store)?);
            }
            let summary = parser.finish();
            let stored = (!self.options.bounds.is_empty()).then(|| store.put(summary.to_bytes()));
            // Numbering the features takes four times the summary, so it would refuse this too.
            self.check_room(2 * merge_into(&merged, summary), "numbering the features")?;
            Ok(ParsedPiece { chunks, summary: stored.transpose()? })
        };
        let mut threads = if input.can_reopen { self.threads.min(input.pieces).max(1) } else { 1 };
        let mut borrowed_bytes = 0;
        loop {
            let is_short = AtomicBool::new(false);
            let result = self.each_on(threads, Some(Step::Parse), 0..input.pieces, |piece| {
                if done[piece].get().is_some() {
                    return Ok(());
                }
                let lent_bytes = if threads > 1 { 0 } else { input.ahead.most_bytes() };
                let own_bytes = self.parser_bytes(threads, &merged).saturating_sub(lent_bytes);
                let limit = LocalLimit::new(own_bytes + borrowed_bytes);
                let parsed: Result<_> = parse_piece(piece, &limit);
                is_short.fetch_or(limit.is_exceeded(), Relaxed);
                parsed.map(|parsed| drop(done[piece].set(parsed)))
            });
            let Err(error) = result else { break };
            if !(error.kind == ErrorKind::NoCapacity && is_short.into_inner() && input.can_reopen) {
                return Err(error);
            }
            if threads > 1 {
                threads /= 2;
            } else if input.ahead.most_bytes() > 0 {
                input.ahead.close();
            } else if let unused_bytes @ 1.. = store.take_all_memory() {
                borrowed_bytes = unused_bytes;
            } else {
                return Err(error);
            }
        }
        let summary = merged.into_inner().expect("no thread panicked").unwrap_or_default();
        let pieces = done.into_iter().filter_map(OnceLock::into_inner).collect();
        Ok((Parsed { store, buckets, pieces }, summary))
    }

    /// Adds the chunks of a parent's catalogue as one more piece, and returns its summary.
    fn read_parent(
        &self,
        parent: &Catalogue,
        read: &ReadOptions,
        to: &mut Parsed,
    ) -> Result<Summary> {
        let (mut reader, mut chunks) = (ParentReader::new(parent.header().clone(), read)?, vec![]);
        let store = |chunk| StoredChunk::new(chunk, &to.store);
        parent.visit_pages(&mut |page| {
            reader.read(page, (self.chunk_bytes, to.buckets), |chunk| chunks.push(store(chunk)))
        })?;
        to.pieces.push(ParsedPiece {
            chunks: chunks.into_iter().collect::<Result<_>>()?,
            summary: None,
        });
        Ok(reader.finish())
    }

    /// The memory for each parser, if `threads` of them run at once. A lone parser gets all that the
    /// store and the `merged` summary leave.
    fn parser_bytes(&self, threads: usize, merged: &Mutex<Option<Summary>>) -> u64 {
        let Some(Spill { memory_bytes, .. }) = self.options.spill else { return u64::MAX };
        if threads > 1 {
            return self.working_bytes / threads as u64;
        }
        let merged = merged.lock().expect("no thread panicked");
        let merged_bytes = merged.as_ref().map_or(0, Summary::memory_bytes) as u64;
        (memory_bytes / 4 * 3).saturating_sub(merged_bytes).max(THREAD_BYTES)
    }

    /// Counts the terms, and returns each shard's result, which is kept in the same store as the
    /// chunks.
    fn count(&self, parsed: &Parsed, read: &ReadOptions, rows: u64) -> Result<Vec<Item>> {
        let Parsed { store, buckets, .. } = parsed;
        let list_bytes: u64 = parsed.chunks().map(|chunk| chunk.term_list.len() as u64).sum();
        let entries = parsed.chunks().map(|chunk| chunk.entries).sum();
        let all_bytes = list_bytes + counting_memory_bytes(entries);
        let to_fit = all_bytes.div_ceil((self.working_bytes / self.threads as u64).max(1));
        let shards = to_fit.max((TASKS_OF_A_THREAD * self.threads) as u64).min((*buckets).into());
        let first_bucket = |shard: u32| (u64::from(shard) * u64::from(*buckets) / shards) as u32;
        let plan = CountPlan { rows, buckets: *buckets, table: Default::default() };
        self.each(None, all_bytes / shards, 0..shards as u32, |shard| {
            let buckets = first_bucket(shard)..first_bucket(shard + 1);
            let lists = parsed.chunks().map(|it| store.sections(&it.term_list, buckets.clone()));
            let lists: Vec<_> = lists.collect::<Result<_>>()?;
            store.put(count_terms(
                &Vec::from_iter(lists.iter().map(|list| list.all())),
                read,
                plan,
                |_| Ok(()),
            )?)
        })
    }

    /// Returns the error that names the first row with which the data exceeds a declared bound.
    fn find_excess(&self, input: &Input, parsed: &Parsed, read: &ReadOptions) -> Result<Error> {
        let (store, mut search) = (&parsed.store, ExcessSearch::new(self.options.bounds, read));
        for (number, ParsedPiece { chunks, summary }) in parsed.pieces.iter().enumerate() {
            let summary = store.get_all(summary.as_ref().expect("there are bounds"))?;
            let lists = chunks.iter().map(|chunk| store.get_all(&chunk.term_list));
            let lists: Vec<_> = lists.collect::<Result<_>>()?;
            let lists = Vec::from_iter(lists.iter().map(|list| &list[..]));
            if !search.skip_piece(&Summary::from_bytes(&summary)?, &lists, parsed.buckets)? {
                return Ok(search.find_row(&mut (input.open)(number, read, None)?));
            }
        }
        Err(Error::damaged("the scratch files have fewer rows than were parsed; check their disk"))
    }

    /// Turns every chunk into a run.
    fn scatter(&self, parsed: Parsed, shards: Vec<Item>, numbering: Numbering) -> Result<Runs> {
        let chunks = parsed.pieces.into_iter().flat_map(|piece| piece.chunks);
        let chunks = Vec::from_iter((0..).zip(chunks).map(|(number, chunk)| (number, chunk.bytes)));
        let (scatterer, store) = (Scatterer::new(numbering), self.store());
        let scatter = |(number, chunk): (u32, Item)| {
            let ranks = shards.iter().map(|shard| parsed.store.sections(shard, number..number + 1));
            let ranks: Vec<_> = ranks.collect::<Result<_>>()?;
            let ranks = Vec::from_iter(ranks.iter().map(|section| section.get(0)));
            store.put(scatterer.scatter(&parsed.store.get_all(&chunk)?, &ranks)?.bytes)
        };
        // One long row can make a chunk of any size.
        let largest = chunks.iter().map(|(.., chunk)| chunk.len() as u64).max().unwrap_or(0);
        let task_bytes = Scatterer::memory_bytes(0, largest).max(THREAD_BYTES);
        let runs = self.each(Some(Step::Scatter), task_bytes, chunks.into_iter(), scatter)?;
        Ok(Runs { store, runs })
    }

    /// Makes the example blocks, the catalogue and the order of the classes.
    fn assemble(&self, runs: Runs, header: CatalogueHeader, report: ReadReport) -> Result<Dataset> {
        let (stats, spill_store) = (header.stats().clone(), self.store());
        let (shape, sampler) = (stats.shape, Sampler::new(&stats));
        let profiles =
            self.each(None, sampler.profile_memory_bytes(), 0..sampler.ranges(), |range| {
                let section = Run::first_sample_section(shape) + range;
                runs.join(section, |sections| sampler.profiles(range, sections))
            })?;
        let is_parallel = self.has_room_to_order_in_parallel(&sampler, shape)?;
        let make_order = || ClassOrder::from_profiles(&stats, profiles, is_parallel);
        let make_catalogue = || -> Result<_> {
            let pages =
                self.each(None, THREAD_BYTES, 0..Pages::new(shape.features).count(), |page| {
                    runs.join(shape.example_blocks + page, |names| {
                        assemble_page(shape, page, names)
                    })
                })?;
            let catalogue = Catalogue::new(header, pages.concat())?;
            Ok((catalogue.digest(), catalogue))
        };
        let make_blocks = || self.assemble_blocks(&runs, &stats, &spill_store);
        // The order and the catalogue can use few threads, so the other threads assemble blocks
        // meanwhile.
        let (class_order, (catalogue, blocks)) = match is_parallel {
            true => rayon::join(make_order, || rayon::join(make_catalogue, make_blocks)),
            false => {
                let (order, blocks) = (make_order(), make_blocks());
                (order, (make_catalogue(), blocks))
            }
        };
        let (class_order, (catalogue_digest, catalogue), blocks) =
            (class_order?, catalogue?, blocks?);
        check_row_count(shape, blocks.iter().map(|block| block.rows as u64))?;
        // Giving gigabytes back to the system is slow enough to share among the threads.
        runs.runs.into_par_iter().for_each(drop);
        let digests: Vec<_> = blocks.iter().map(|block| block.digest).collect();
        let hash = data_hash(catalogue_digest, &digests);
        Ok(Dataset { catalogue, class_order, hash, blocks, spill_store, report })
    }

    fn assemble_blocks(
        &self,
        runs: &Runs,
        stats: &DataStats,
        spill_store: &SpillStore,
    ) -> Result<Vec<Block>> {
        let shape = stats.shape;
        let fits =
            |spill: &Spill| shape.data_bytes() <= spill.resident_bytes.min(spill.memory_bytes / 4);
        let resident = self.options.spill.as_ref().is_none_or(fits);
        let block_bytes = 3 * shape.data_bytes() / u64::from(shape.example_blocks);
        self.each(Some(Step::Assemble), block_bytes, 0..shape.example_blocks, |index| {
            let block = runs.join(index, |sections| assemble(stats, sections, None))?;
            let (rows, nonzeros, bytes) = (block.rows(), block.nonzeros(), block.as_bytes().len());
            let digest = Digest::of(block.as_bytes());
            let location = match resident {
                true => Location::Memory(Arc::new(block)),
                false => Location::Disk(spill_store.put_on_disk(block.as_bytes())?),
            };
            Ok(Block { rows, nonzeros, bytes, digest, location })
        })
    }

    /// Whether there is enough memory to order the classes on all threads. It fails if there is not
    /// enough even for one.
    fn has_room_to_order_in_parallel(&self, sampler: &Sampler, shape: Shape) -> Result<bool> {
        let (needed_bytes, classes) = (sampler.order_memory_bytes(), shape.classes);
        if needed_bytes > self.working_bytes.max(THREAD_BYTES) {
            return Err(Error::no_capacity(format!(
                "grouping the {classes} classes needs {} of memory, and ingest has {} to work in; \
                 raise --memory",
                ByteSize(needed_bytes),
                ByteSize(self.working_bytes)
            )));
        }
        let threads = rayon::current_num_threads() as u64;
        Ok(needed_bytes + Sampler::further_order_bytes(shape, threads) < self.working_bytes / 2)
    }

    /// Runs `work` on each task, with as many at once as there is memory for if each takes
    /// `task_bytes`. Tasks start in order and none starts after a failure, so the error is always
    /// that of the earliest task.
    fn each<T: Send, R: Send>(
        &self,
        step: Option<Step>,
        task_bytes: u64,
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let threads = (self.working_bytes / task_bytes.max(1)).clamp(1, self.threads as u64);
        self.each_on(threads as usize, step, tasks, work)
    }

    /// Like [`each`](Self::each), on this many threads.
    fn each_on<T: Send, R: Send>(
        &self,
        threads: usize,
        step: Option<Step>,
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let total = tasks.len();
        let queue = Mutex::new(tasks.enumerate());
        let next = || queue.lock().expect("no thread panicked").next();
        let (done, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
        let run = |(index, task)| {
            let result = work(task).and_then(|result| {
                let share = (done.fetch_add(1, Relaxed) + 1) as f64 / total as f64;
                let report = self.options.progress.zip(step);
                report.map_or(Ok(()), |(report, step)| report(step, share)).map(|()| result)
            });
            has_failed.fetch_or(result.is_err(), Relaxed);
            (index, result)
        };
        let worker = |_| std::iter::from_fn(|| (!has_failed.load(Relaxed)).then(next)?).map(run);
        let mut results: Vec<_> =
            (0..threads.min(total)).into_par_iter().flat_map_iter(worker).collect();
        results.sort_unstable_by_key(|&(index, _)| index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Refuses something that ingest must hold whole, if it is larger than the threads' share of
    /// the memory.
    fn check_room(&self, needed_bytes: u64, what: &str) -> Result<()> {
        check_room(needed_bytes, self.working_bytes.max(THREAD_BYTES), what)
    }
}

fn check_room(needed_bytes: u64, room_bytes: u64, what: &str) -> Result<()> {
    if needed_bytes <= room_bytes {
        return Ok(());
    }
    Err(Error::no_capacity(format!(
        "{what} would take {} of memory, and ingest has {} to work in; raise --memory, or keep \
         fewer features with --min-count or --max-features",
        ByteSize(needed_bytes),
        ByteSize(room_bytes)
    )))
}

/// Merges a summary into the shared one, and returns the memory that this then takes. The merging
/// happens outside the lock, so that threads which finish together do not queue.
fn merge_into(merged: &Mutex<Option<Summary>>, mut summary: Summary) -> u64 {
    loop {
        let mut slot = merged.lock().expect("no thread panicked");
        let Some(other) = slot.take() else { return slot.insert(summary).memory_bytes() as u64 };
        drop(slot);
        summary.merge(other);
    }
}
