//! The pieces of data that a client uploads. A piece may have to be sent several times, so each can
//! be read again from its start.

use std::{
    fs::File,
    io::{self, Cursor, Read},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use rotamax_base::{Error, ErrorKind, Hasher, Result};
use rotamax_model::{CataloguePart, ParentFolder, StoredBlock};
use rotamax_runtime::PIECE_BYTES;
use rotamax_sources::{
    DataSource, Part, Piece, ReadOptions, cut_pieces, list_held_out_parts, list_training_parts,
    shared_table_versions,
};
use rotamax_wire::Object;

/// The most bytes for the list of pieces, which must fit in a submission of at most 1 MiB.
const LIST_BYTES: usize = 900_000;
const LIST_BYTES_PER_PIECE: usize = 250;

/// The data is cut into about this many pieces, so that they spread over the nodes.
const FEWEST_PIECES: u64 = 96;
/// The smallest piece that is worth a task of its own, and the usual limit on a piece's size.
const PIECE_BYTES_RANGE: (u64, u64) = (1 << 20, 12 << 20);

/// A piece up to this size is read once, and kept in memory while it is sent.
const HELD_BYTES: u64 = 16 << 20;
/// Higher levels are slower, and make rows of numbers no smaller.
const ZSTD_LEVEL: i32 = 1;

/// Where a piece's bytes are read from.
#[derive(Clone)]
enum Content {
    /// A file that is sent as it is.
    Stored,
    /// A file of plain text, which is worth compressing.
    Text,
    Memory(Arc<Vec<u8>>),
    /// What came from a pipe, which cannot be read twice. The file has no name, so nothing is left
    /// of it however the process ends.
    Spooled(Arc<File>),
    /// One class block of a model.
    ClassBlock(ParentFolder, u32),
    /// The piece's length of an open file, from this place on.
    Stretch(Arc<File>, u64),
}

/// Reads a shared file from its start, whatever other readers do.
struct SpoolReader {
    file: Arc<File>,
    position: u64,
}

impl Read for SpoolReader {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(bytes, self.position)?;
        self.position += length as u64;
        Ok(length)
    }
}

/// One piece that the client uploads, with the means to read it.
#[derive(Clone)]
pub struct Input {
    /// Which file the piece is from, and which of its bytes it covers.
    pub piece: Piece,
    content: Content,
    /// Where all the files of its data set are, if it is the first piece of that.
    sources: Vec<DataSource>,
}

impl std::fmt::Debug for Input {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.piece.fmt(f)
    }
}

impl Input {
    /// A piece that is in memory. `name` stands for its file's name, in errors and to tell its
    /// format.
    pub fn from_bytes(name: &str, bytes: Vec<u8>) -> Self {
        let piece = Piece::whole(name, bytes.len() as u64);
        Self { sources: Vec::new(), piece, content: Content::Memory(Arc::new(bytes)) }
    }

    /// The pieces of the files at or under `paths`, in row order, cut to suit `options`.
    pub fn list(paths: &[impl AsRef<Path>], options: &ReadOptions) -> Result<Vec<Self>> {
        Self::cut(list_training_parts(paths, options)?, |part| part.read_with(options))
    }

    /// The pieces of the files that a job's model is to score, which can be read whatever options
    /// that model turns out to have. As in `evaluate`, the paths keep their order. The job's `options` are given
    /// the versions of their tables, so that one which is in its `data` too is read at one version.
    pub fn list_held_out(
        paths: &[impl AsRef<Path>],
        data: &[impl AsRef<Path>],
        options: &mut ReadOptions,
    ) -> Result<Vec<Self>> {
        options.table_versions = shared_table_versions(data, paths, options)?;
        Self::cut(list_held_out_parts(paths, options)?, Part::read_by_any_model)
    }

    /// Where the files of these pieces are.
    pub(crate) fn sources_of(inputs: &[Self]) -> Vec<DataSource> {
        inputs.iter().flat_map(|input| &input.sources).cloned().collect()
    }

    fn cut(parts: Vec<Part>, adjust: impl Fn(Part) -> Part) -> Result<Vec<Self>> {
        let names = |part: &Part| {
            part.name.len()
                + part.added_columns.join(r#"",""#).len()
                + part.partition_values.text_bytes()
                + part.view.as_ref().map_or(0, |it| it.text_bytes())
        };
        let longest_names = parts.iter().map(names).max().unwrap_or(0);
        let tables = parts.chunk_by(|a, b| a.table == b.table).filter_map(|it| it[0].view.as_ref());
        let column_bytes: usize = tables.map(|it| it.column_bytes()).sum();
        let most_pieces =
            LIST_BYTES.saturating_sub(column_bytes) / (LIST_BYTES_PER_PIECE + longest_names);
        if parts.len() >= most_pieces {
            return Err(Error::bad_input(format!(
                "{} files are too many to stream in; join them into fewer than {most_pieces}, or \
                 let the nodes read them with --shared",
                parts.len()
            )));
        }
        let total_bytes: u64 = parts.iter().map(|part| part.bytes).sum();
        let piece_bytes = (total_bytes / FEWEST_PIECES)
            .clamp(PIECE_BYTES_RANGE.0, PIECE_BYTES_RANGE.1)
            .max(total_bytes.div_ceil((most_pieces - parts.len()) as u64));
        let (mut inputs, mut sources) = (Vec::new(), DataSource::of(&parts));
        for part in parts {
            let is_text = part.is_plain_text();
            for piece in cut_pieces(&[adjust(part)], piece_bytes) {
                let sources = std::mem::take(&mut sources);
                inputs.push(Self { sources, ..Self::of_piece(piece, is_text)? });
            }
        }
        Ok(inputs)
    }

    /// The pieces of a model, as a cluster stores it: the parts of its catalogue, its schedule, and
    /// then each of its class blocks.
    pub(crate) fn of_model(folder: &ParentFolder) -> Result<Vec<Self>> {
        let (name, blocks) = (folder.path().display().to_string(), &folder.manifest().class_blocks);
        let mut tables = folder.catalogue_parts();
        tables.push(CataloguePart::Bytes(folder.schedule_for_child()?));
        let table = |part| match part {
            CataloguePart::Bytes(bytes) => Self::from_bytes(&name, bytes),
            CataloguePart::Stored(file, range) => Self {
                sources: Vec::new(),
                piece: Piece::whole(&name, range.end - range.start),
                content: Content::Stretch(file, range.start),
            },
        };
        let blocks = (0..).zip(blocks).map(|(index, entry)| Self {
            sources: Vec::new(),
            piece: Piece::whole(&name, entry.bytes),
            content: Content::ClassBlock(folder.clone(), index),
        });
        Ok(tables.into_iter().map(table).chain(blocks).collect())
    }

    /// The same for a warm start's parent, which the cluster must be able to write to its archive. If those
    /// pieces do not give its folder, its packed files follow them.
    pub(crate) fn of_parent(folder: &ParentFolder) -> Result<Vec<Self>> {
        let (name, mut pieces) = (folder.path().display().to_string(), Self::of_model(folder)?);
        if rotamax_algorithm::Schedule::from_bytes(&folder.schedule_for_child()?).is_err() {
            pieces.extend(folder.pack()?.into_iter().map(|it| Self::from_bytes(&name, it)));
        }
        Ok(pieces)
    }

    fn of_piece(mut piece: Piece, is_text: bool) -> Result<Self> {
        if piece.bytes > 0 {
            return Ok(Self {
                sources: Vec::new(),
                piece,
                content: if is_text { Content::Text } else { Content::Stored },
            });
        }
        let mut spool = tempfile::tempfile()?;
        piece.bytes =
            io::copy(&mut piece.open()?, &mut spool).map_err(|e| piece_error(&piece, e))?;
        Ok(Self { sources: Vec::new(), piece, content: Content::Spooled(Arc::new(spool)) })
    }

    /// Whether it is lines of plain text, in a file that can be read again.
    pub(crate) fn is_text_file(&self) -> bool {
        matches!(self.content, Content::Text)
    }

    /// About how much these pieces take once plain text is compressed, going by a sample. It blocks.
    pub(crate) fn expected_bytes(inputs: &[Self]) -> Result<u64> {
        const SAMPLE_BYTES: u64 = 256 << 10;
        let is_compressed = |it: &&Self| it.is_text_file() && it.piece.bytes <= HELD_BYTES;
        let (text, other): (Vec<_>, Vec<_>) = inputs.iter().partition(is_compressed);
        let [text_bytes, other_bytes] =
            [&text, &other].map(|all| all.iter().map(|it| it.piece.bytes).sum::<u64>());
        let Some(sampled) = text.get(text.len() / 2) else { return Ok(other_bytes) };
        let mut sample = Vec::new();
        let read = sampled.open()?.take(SAMPLE_BYTES).read_to_end(&mut sample);
        read.map_err(|error| piece_error(&sampled.piece, error))?;
        let ratio =
            zstd::bulk::compress(&sample, ZSTD_LEVEL)?.len() as f64 / sample.len().max(1) as f64;
        Ok(other_bytes + (text_bytes as f64 * ratio.min(1.0)) as u64)
    }

    /// Reads the whole piece to hash it and to count its line feeds, which number the lines of
    /// later pieces. It blocks.
    pub(crate) fn measure(mut self) -> Result<(Self, Object, u64)> {
        let mut reader = CountsLineFeeds { reader: self.open()?, line_feeds: 0 };
        if self.piece.bytes <= HELD_BYTES {
            let mut bytes = Vec::new();
            let read = match self.content {
                Content::Text => zstd::stream::copy_encode(&mut reader, &mut bytes, ZSTD_LEVEL),
                _ => reader.read_to_end(&mut bytes).map(drop),
            };
            read.map_err(|error| piece_error(&self.piece, error))?;
            let object = Object::of(&bytes);
            self.content = Content::Memory(Arc::new(bytes));
            return Ok((self, object, reader.line_feeds));
        }
        let (mut hasher, mut bytes) = (Hasher::default(), 0);
        loop {
            let chunk = next_chunk(&mut reader).map_err(|e| piece_error(&self.piece, e))?;
            if chunk.is_empty() {
                return Ok((self, Object { digest: hasher.finish(), bytes }, reader.line_feeds));
            }
            hasher.update(&chunk);
            bytes += chunk.len() as u64;
        }
    }

    pub(crate) fn open(&self) -> Result<Box<dyn Read + Send>> {
        Ok(match &self.content {
            Content::Stored | Content::Text => self.piece.open()?,
            Content::Memory(bytes) => Box::new(Cursor::new(Shared(bytes.clone()))),
            Content::ClassBlock(folder, index) => match folder.block(*index)? {
                StoredBlock::Sparse(block) => Box::new(Cursor::new(block.as_bytes().to_vec())),
                _ => return Err(Error::bad_input("the model is in an older format")),
            },
            Content::Stretch(file, position) => Box::new(
                SpoolReader { file: file.clone(), position: *position }.take(self.piece.bytes),
            ),
            Content::Spooled(spool) => Box::new(SpoolReader { file: spool.clone(), position: 0 }),
        })
    }
}

struct CountsLineFeeds<R> {
    reader: R,
    line_feeds: u64,
}

impl<R: Read> Read for CountsLineFeeds<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(out)?;
        self.line_feeds += memchr::memchr_iter(b'\n', &out[..count]).count() as u64;
        Ok(count)
    }
}

struct Shared(Arc<Vec<u8>>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Reads the next bytes to send. Unless they are the last, their length is a multiple of
/// [`PIECE_BYTES`], because the receiver expects a checksum at each such multiple.
pub(crate) fn next_chunk(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    const CHUNK_BYTES: usize = 8 * PIECE_BYTES;
    let mut chunk = Vec::new();
    reader.take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
    Ok(chunk)
}

/// Converts a failure to read a piece. A fault of the disk or the network is not bad input.
pub(crate) fn piece_error(piece: &Piece, error: io::Error) -> Error {
    let error = match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::IsADirectory => Error::bad_input(error),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::new(
            ErrorKind::Io,
            format!(
                "a temporary copy cannot be written: {error}; set TMPDIR to a folder with room"
            ),
        ),
        _ => error.downcast().unwrap_or_else(|error| Error::new(ErrorKind::Io, error)),
    };
    error.at(&piece.name)
}
