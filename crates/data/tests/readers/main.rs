//! Files go in through the public interface, and rows or errors come out.

mod bad_input;
mod bad_rows;
mod bounds;
mod fuzz;
mod libsvm;
mod parquet;
mod same_data;
mod tables;
mod text;
mod wrong_answers;

use std::{
    io::Read,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Digest, ErrorKind, Result};
use rotamax_data::{
    Catalogue, Dataset, IngestOptions, Parser, Piece, ReadOptions, Summary, assemble, cut_pieces,
    data_hash, ingest, list_parts, number_lines, scatter,
};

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
        let error = result.err().expect("it was accepted");
        assert_eq!(error.kind, ErrorKind::BadInput, "{error}");
        error.message.replace(&format!("{}/", self.path().display()), "")
    }
}

fn load(path: impl AsRef<Path>) -> Result<Dataset> {
    load_with(path, &ReadOptions::default())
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

impl rotamax_data::Allowance for AtMost {
    fn grow_to(&self, bytes: u64) -> Result<()> {
        if bytes <= self.0 { Ok(()) } else { Err(rotamax_base::Error::no_room("no memory")) }
    }
}

/// The four steps as a cluster takes them: through bytes, and merging in the reverse order.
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
            while let Some(chunk) = parser.next_chunk(chunk_bytes)? {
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
    let catalogue = Catalogue::from_bytes(&Catalogue::from_summary(summary, read)?.to_bytes())?;
    let (mut runs, mut first_row) = (Vec::new(), 0);
    for chunk in chunks {
        runs.push(scatter(&chunk.bytes, first_row, &catalogue)?);
        first_row += chunk.rows;
    }
    let block = |index| assemble(&catalogue, runs.iter().rev().map(|run| run.section(index)));
    let digests =
        (0..catalogue.shape().example_blocks).map(|i| Ok(Digest::of(block(i)?.as_bytes())));
    Ok(data_hash(catalogue.digest(), &digests.collect::<Result<Vec<_>>>()?))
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
    use rotamax_data::synth::{Spec, Synth};
    let mut text = Vec::new();
    let spec = Spec { rows, features: 70_000, classes: 300, nonzeros: 40, seed: 1 };
    Synth::new(spec).unwrap().write_rows(0..rows, &mut text);
    text
}
