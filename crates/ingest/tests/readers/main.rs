//! Files go in through the public interface, and rows or errors come out.

mod bad_input;
mod bad_rows;
mod bounds;
mod cells;
mod chosen_terms;
mod data_sets;
mod dialects;
mod fuzz;
mod labels;
mod libsvm;
mod on_nodes;
mod parquet;
mod parquet_values;
mod row_order;
mod same_data;
mod tables;
mod text;
mod vocabulary;
mod wrong_answers;

use std::{
    io::Read,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Digest, ErrorKind, Result};
use rotamax_features::{Catalogue, data_hash};
use rotamax_ingest::{
    Chunk, Counts, Dataset, FeatureChoice, IngestOptions, Numbered, Numbering, Parser, Run,
    Scatterer, Summary, assemble, assemble_page, count_terms, ingest, sections::section,
};
use rotamax_sources::{Piece, ReadOptions, cut_pieces, list_parts, number_lines};

/// How the error for a bad row ends.
const SKIP_ADVICE: &str = " (--max-bad-rows N skips up to N such rows)";

struct Folder(tempfile::TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        let path = self.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, bytes).unwrap();
        path
    }

    /// The message of a refusal for bad input, without this folder's path.
    fn refusal<T>(&self, result: Result<T>) -> String {
        let error = result.err().expect("it was accepted").for_user();
        assert_eq!(error.kind, ErrorKind::BadInput, "{error}");
        error.message.replace(&format!("{}/", self.path().display()), "")
    }
}

fn load(path: impl AsRef<Path>) -> Result<Dataset> {
    load_with(path, &ReadOptions::default())
}

/// Text is cut into single words, and not into features that are chosen from the data.
fn load_words(path: impl AsRef<Path>) -> Dataset {
    load_with(path, &ReadOptions { ngrams: Some(1), ..ReadOptions::default() }).unwrap()
}

fn load_with(path: impl AsRef<Path>, read: &ReadOptions) -> Result<Dataset> {
    ingest(&[path], &IngestOptions { read: read.clone(), ..IngestOptions::default() })
}

fn load_bytes(name: &str, bytes: impl AsRef<[u8]>) -> Dataset {
    load(Folder::new().write(name, bytes)).unwrap()
}

/// Every row as `label name:value ...`, sorted, with `*weight` after a label where it is not 1.
fn rows_of(data: &Dataset) -> Vec<String> {
    let catalogue = data.catalogue();
    let mut rows = Vec::new();
    for index in 0..catalogue.shape().example_blocks {
        for row in data.block(index).unwrap().iter() {
            let mut text = catalogue.labels()[row.class as usize].clone();
            if row.weight != 1.0 {
                text += &format!("*{}", row.weight);
            }
            let mut nonzeros = Vec::from_iter(row.nonzeros());
            if !catalogue.stats().columns.is_empty() {
                // Centred columns come last, and a value may be at the centre.
                nonzeros.retain(|&(_, value)| value != 0.0);
                nonzeros.sort_by_key(|&(feature, _)| catalogue.feature_keys()[feature as usize]);
            }
            for (feature, value) in nonzeros {
                text += &format!(" {}:{value}", catalogue.feature_name(feature));
            }
            rows.push(text);
        }
    }
    rows.sort();
    rows
}

struct AtMost(u64);

impl rotamax_sources::MemoryLimit for AtMost {
    fn grow_to(&self, _: rotamax_sources::Holding, bytes: u64) -> Result<()> {
        if bytes <= self.0 { Ok(()) } else { Err(rotamax_base::Error::no_capacity("no memory")) }
    }
}

/// How many buckets the tests that run the steps themselves deal the terms into.
const BUCKETS: u32 = 6;
const PLAN: rotamax_ingest::CountPlan = rotamax_ingest::CountPlan {
    rows: u64::MAX,
    buckets: BUCKETS,
    table: rotamax_ingest::TableLimits { least_rows: 3, most_terms: 1000 },
};

/// What the steps after parsing make.
struct Steps {
    shards: Vec<Vec<u8>>,
    numbering: Vec<u8>,
    term_table: Option<rotamax_ingest::TermTable>,
    runs: Vec<Vec<u8>>,
    catalogue: Catalogue,
}

impl Steps {
    /// Takes the steps as a cluster does: through bytes, and reading the runs in the reverse order.
    fn after_parsing(chunks: &[Chunk], summary: Summary, read: &ReadOptions) -> Result<Self> {
        let count = |buckets: std::ops::Range<u32>| {
            let lists = chunks
                .iter()
                .map(|chunk| buckets.clone().map(|it| section(&chunk.term_list, it)).collect());
            count_terms(&lists.collect::<Result<Vec<_>>>()?, read, PLAN, |_| Ok(()))
        };
        let shards = vec![count(0..1)?, count(1..3)?, count(3..BUCKETS)?];
        let counts = Counts::new(summary, sections_of(&shards, chunks.len() as u32)?, read)?;
        let indices_of = |shard: usize| section(&shards[shard], chunks.len() as u32 + 1);
        let Numbered { header, numbering, page_bytes, term_table, .. } =
            counts.number_features()?.finish_with(indices_of)?;
        let (numbering, shape) = (numbering.to_bytes(), header.stats().shape);
        let scatterer = Scatterer::new(Numbering::from_bytes(&numbering)?).coding_rows(true);
        let term_table = (!term_table.is_empty())
            .then(|| rotamax_ingest::TermTable::from_bytes(&term_table).unwrap());
        let mut runs = Vec::new();
        for (number, chunk) in (0..).zip(chunks) {
            let run = scatterer.scatter(&chunk.bytes, &sections_of(&shards, number)?);
            runs.insert(0, run.expect("parsed rows scatter").bytes);
        }
        let mut pages = Vec::new();
        for (page, number) in (0..).zip(shape.example_blocks..Run::first_sample_section(shape)) {
            pages.extend(assemble_page(shape, page, sections_of(&runs, number)?)?);
        }
        assert!(pages.len() as u64 <= page_bytes);
        let catalogue = Catalogue::from_bytes(&[header.to_bytes(), pages].concat())?;
        Ok(Self { shards, numbering, term_table, runs, catalogue })
    }

    fn example_blocks(&self) -> impl Iterator<Item = rotamax_algorithm::ExampleBlock> {
        let block = |index| {
            assemble(
                self.catalogue.stats(),
                sections_of(&self.runs, index)?,
                expansion(&self.term_table),
            )
        };
        (0..self.catalogue.shape().example_blocks).map(move |it| block(it).expect("runs assemble"))
    }
}

fn expansion(table: &Option<rotamax_ingest::TermTable>) -> Option<rotamax_ingest::Expansion<'_>> {
    table.as_ref().map(|table| rotamax_ingest::Expansion { table, reserve: &|_| Ok(()) })
}

fn sections_of(objects: &[Vec<u8>], number: u32) -> Result<Vec<&[u8]>> {
    objects.iter().map(|object| section(object, number)).collect()
}

/// All the steps as a cluster takes them, merging the summaries in the reverse order.
fn upload(path: &Path, piece_bytes: u64, chunk_bytes: usize, read: &ReadOptions) -> Result<Digest> {
    let parts = Vec::from_iter(list_parts(&[path])?.into_iter().map(|part| part.read_with(read)));
    let mut pieces = cut_pieces(&parts, piece_bytes);
    let line_feeds = |piece: &Piece| {
        let bytes = piece.open().into_iter().flat_map(|it| std::io::BufReader::new(it).bytes());
        bytes.map_while(Result::ok).filter(|&byte| byte == b'\n').count() as u64
    };
    let counts = Vec::from_iter(pieces.iter().map(line_feeds));
    number_lines(pieces.iter_mut().zip(counts));
    let (mut chunks, mut summaries) = (Vec::new(), Vec::new());
    for piece in &pieces {
        let mut parse = |piece: &Piece| -> Result<_> {
            let mut sent = Vec::new();
            piece.open()?.read_to_end(&mut sent)?;
            let mut parser =
                Parser::within(Arc::new(AtMost(u64::MAX)), piece, Some(Arc::new(sent)), read)?;
            while let Some(chunk) = parser.next_chunk(chunk_bytes, BUCKETS)? {
                chunks.push(chunk);
            }
            Ok(parser.finish().to_bytes())
        };
        summaries.push(parse(piece)?);
    }
    let mut summary = Summary::default();
    for bytes in summaries.iter().rev() {
        summary.merge(Summary::from_bytes(bytes)?);
    }
    let read = match summary.choose_features(read, 1) {
        FeatureChoice::AsRead(read) => read,
        FeatureChoice::ReadAgain(read) => return upload(path, piece_bytes, chunk_bytes, &read),
    };
    let steps = Steps::after_parsing(&chunks, summary, &read)?;
    let digests = Vec::from_iter(steps.example_blocks().map(|block| Digest::of(block.as_bytes())));
    Ok(data_hash(steps.catalogue.digest(), &digests))
}

fn gzip(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

fn bzip2(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

fn zstd(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    zstd::encode_all(bytes.as_ref(), 1).unwrap()
}

fn synthetic(rows: u64) -> Vec<u8> {
    use rotamax_synth::{Spec, Synth};
    let mut text = Vec::new();
    let spec = Spec { rows, features: 70_000, classes: 300, nonzeros: 40, seed: 1 };
    Synth::new(spec).unwrap().write_rows(0..rows, &mut text);
    text
}

/// The features that a warm start takes, as pairs of the parent's number and the child's.
fn shared_features(
    child: &rotamax_features::Catalogue,
    parent: &rotamax_features::Catalogue,
) -> rotamax_base::Result<Vec<(u32, u32)>> {
    let matches = (0..).zip(child.match_features(parent)?);
    Ok(matches.filter(|&(_, feature)| feature != rotamax_features::NO_MATCH).collect())
}
