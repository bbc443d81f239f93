//! Gives rows a model's feature numbers with only one page of its catalogue in memory at a time.

use std::{mem, sync::Arc};

use foldhash::HashMap;
use rotamax_base::Result;

use super::{
    Catalogue, CatalogueHeader,
    inherited_names::TableFit,
    pages::{PageReader, index_named},
};
use crate::Featuriser;
use crate::{RowReader, featuriser::NumberedRow};
use rotamax_sources::{
    EncodedRow, Evidence, Format, Holding, LineCounts, MemoryLimit, Origin, Piece, PieceReader,
    Purpose, RawRow, ReadOptions, StoredBytes, Vectors,
};

/// The memory for each non-zero of a batch: its key and its value.
const NONZERO_BYTES: usize = 12;
/// The memory for each distinct key of a batch. A hash table that is growing has up to 24/7 slots
/// of 17 bytes for each.
const KEY_BYTES: usize = 60;
/// A text's keys can take many times its length. So that a batch is never far over its size, each
/// read fills only the room that is left divided by this, or [`LEAST_READ_BYTES`].
const READ_SHARE: usize = 32;
const LEAST_READ_BYTES: usize = 2 << 10;
/// Stands for the feature of a key that is on none of the pages so far.
const NOT_FOUND: u32 = u32::MAX;

/// Encodes a batch of rows as [`Catalogue::encode`] would, except that it counts no unseen values.
/// Its memory grows with the batch, and not with the number of the model's terms.
///
/// For each batch, call [`fill`](Self::fill), give it every page in order, and then call
/// [`take_rows`](Self::take_rows).
pub struct PagedEncoder {
    /// The model's catalogue without its pages.
    catalogue: Arc<Catalogue>,
    batch: Batch,
    /// What the rows assume of the model. It is checked at the last page, which shows the model's width.
    fit: Option<TableFit>,
    /// What the pieces so far have shown of their dialect.
    evidence: Evidence,
}

/// The rows that are waiting for their features, and how far the pages have been searched for them.
#[derive(Default)]
struct Batch {
    /// For each row, its label, its class and raw values, its keys and its vectors.
    rows: Vec<(String, EncodedRow, Vec<u64>, Vectors)>,
    row_bytes: usize,
    /// For each key of the rows, its feature and the number of that feature's run.
    features: HashMap<u64, (u32, u32)>,
    pages: PageReader,
    next_feature: u32,
    /// One more than the highest index on those pages, if the features are numbered.
    width: u64,
}

/// A memory limit whose owner has reserved the memory for the longest line already.
struct LinesReserved(Arc<dyn MemoryLimit>);

impl MemoryLimit for LinesReserved {
    fn grow_to(&self, holding: Holding, bytes: u64) -> Result<()> {
        match holding {
            Holding::Line | Holding::Fields => Ok(()),
            _ => self.0.grow_to(holding, bytes),
        }
    }
}

impl PagedEncoder {
    /// Makes an encoder for the catalogue that has this header.
    pub fn new(header: CatalogueHeader) -> Self {
        let catalogue = Catalogue::without_pages(header);
        Self {
            catalogue: Arc::new(catalogue),
            batch: Batch::default(),
            fit: None,
            evidence: Evidence::default(),
        }
    }

    /// Opens a piece that a client has uploaded, for [`fill`](Self::fill) to read. The reader never
    /// touches the piece's path, and refuses a line of more than `longest_line` bytes. The caller
    /// must have reserved [`crate::ReadingNeeds::line_memory_bytes`].
    pub fn open(
        &mut self,
        piece: &Piece,
        upload: Arc<dyn StoredBytes>,
        format: Format,
        memory_limit: Arc<dyn MemoryLimit>,
        longest_line: usize,
    ) -> Result<RowReader<'static>> {
        let options = ReadOptions { format, ..self.catalogue.options().clone() };
        let purpose = Purpose::Query { text: self.catalogue.is_text(), held_out: false };
        let mut reader = PieceReader::open(
            piece,
            Origin::Stored(upload),
            &options,
            purpose,
            &|label| self.catalogue.class_of(label).is_some(),
            Featuriser::sink,
            Some(Arc::new(LinesReserved(memory_limit))),
        )?;
        reader.set_longest_line(longest_line);
        if let Some(columns) = reader.take_index_names() {
            match TableFit::of(&columns) {
                Some(fit) => self.fit = Some(fit),
                None => self.catalogue.header().check_positions(&columns)?,
            }
        }
        Ok(RowReader::of_piece(reader, options, self.catalogue.clone()))
    }

    /// Adds rows to the batch until it takes `bytes` of memory, counting `answer_bytes` more for
    /// each row. Returns false if the reader's rows end before that.
    pub fn fill(
        &mut self,
        reader: &mut RowReader,
        bytes: usize,
        answer_bytes: usize,
    ) -> Result<bool> {
        let batch = &mut self.batch;
        let size = |label: &str, keys: &[u64], vectors: &Vectors| {
            answer_bytes + label.len() + NONZERO_BYTES * (keys.len() + vectors.numbers().len())
        };
        let keep = |raw: &RawRow, row: EncodedRow| {
            let row = EncodedRow {
                class: row.class,
                values: raw.values.clone(),

                ..EncodedRow::default()
            };
            (
                (raw.label.clone(), row, raw.keys.clone(), raw.vectors.clone()),
                size(&raw.label, &raw.keys, &raw.vectors),
            )
        };
        while let room @ 1.. =
            bytes.saturating_sub(batch.row_bytes + KEY_BYTES * batch.features.len())
        {
            let first = batch.rows.len();
            batch.rows.extend(reader.next_rows(LEAST_READ_BYTES.max(room / READ_SHARE), keep)?);
            if batch.rows.len() == first {
                self.evidence.merge(reader.take_evidence());
                return Ok(false);
            }
            for (label, _, keys, vectors) in &batch.rows[first..] {
                batch.row_bytes += size(label, keys, vectors);
                batch.features.extend(keys.iter().map(|&key| (key, (NOT_FOUND, 0))));
            }
        }
        Ok(true)
    }

    /// Fails if a row may have been read in the wrong dialect. Call it after the last piece.
    pub fn check_dialect(&self) -> Result<()> {
        self.evidence.check(self.catalogue.options(), &LineCounts::default())
    }

    /// Whether the batch has no rows.
    pub fn is_empty(&self) -> bool {
        self.batch.rows.is_empty()
    }

    /// Looks for the batch's keys on the next page.
    pub fn add_page(&mut self, page: &[u8]) -> Result<()> {
        let (header, Batch { features, pages, next_feature, width, .. }) =
            (self.catalogue.header(), &mut self.batch);
        pages.read(header, page, |run, offset, name| {
            if let Some(found) = features.get_mut(&header.key_of(run, offset, name)) {
                *found = (*next_feature, run as u32);
            }
            *next_feature += 1;
            if self.fit.is_some() {
                *width = index_named(name).saturating_add(1).max(*width);
            }
        })?;
        let is_last = *next_feature == header.stats().shape.features;
        self.fit.filter(|_| is_last).map_or(Ok(()), |fit| fit.check(header, *width))
    }

    /// Returns each row of the batch with its label. The next batch starts empty.
    pub fn take_rows(&mut self) -> impl Iterator<Item = (String, EncodedRow)> {
        let Batch { rows, features, .. } = mem::take(&mut self.batch);
        let (catalogue, runs) = (&self.catalogue, &self.catalogue.header().contents.runs);
        rows.into_iter().map(move |(label, row, keys, vectors)| {
            let find = |key| {
                let (feature, run) = features[&key];
                (feature != NOT_FOUND).then(|| (feature, &runs[run as usize]))
            };
            let NumberedRow { mut features, mut values, .. } =
                catalogue.number(&keys, &row.values, find);
            catalogue.add_vectors(&vectors, &mut features, &mut values);
            (label, EncodedRow { features, values, ..row })
        })
    }
}
