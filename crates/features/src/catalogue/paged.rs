//! Gives rows a model's feature numbers with only one page of its catalogue in memory at a time.

use std::sync::Arc;

use foldhash::HashMap;
use rotamax_base::Result;

use super::{
    Catalogue,
    inherited_names::TableFit,
    pages::{PageReader, index_named},
};
use crate::{RowReader, featuriser::NumberedRow};
use rotamax_sources::{EncodedRow, RawRow, Vectors};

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

/// Encodes a batch of rows as [`Catalogue::encode`] would, and keeps a `T` with each. Its memory grows
/// with the batch, and not with the number of the model's terms.
///
/// Call [`fill`](Self::fill), give it every page in order, and then call [`into_rows`](Self::into_rows).
pub struct PagedEncoder<T> {
    /// The model's catalogue without its pages.
    catalogue: Arc<Catalogue>,
    rows: Vec<WaitingRow<T>>,
    search: Search,
    /// What the rows assume of the model. It is checked at the last page, which shows the model's width.
    fit: Option<TableFit>,
}

/// What is kept with a row, its class and raw values, its keys, its vectors and the joined texts that it lacks.
type WaitingRow<T> = (T, EncodedRow, Box<[u64]>, Option<Box<Vectors>>, u64);

/// How far the pages have been searched for the rows' keys.
#[derive(Default)]
struct Search {
    /// For each key of the rows, its feature and the number of that feature's run.
    features: HashMap<u64, (u32, u32)>,
    pages: PageReader,
    next_feature: u32,
    /// One more than the highest index on those pages, if the features are numbered.
    width: u64,
}

impl<T: Send> PagedEncoder<T> {
    /// Makes an encoder for a catalogue [without pages](Catalogue::without_pages).
    pub fn new(catalogue: Arc<Catalogue>) -> Self {
        Self { catalogue, rows: Vec::new(), search: Search::default(), fit: None }
    }

    /// Reads rows until they take `bytes` of memory, or end. The reader has the same catalogue. `keep`
    /// gives what is kept with a row, and the memory that the row will take once it is encoded.
    pub fn fill(
        &mut self,
        reader: &mut RowReader,
        bytes: usize,
        keep: impl Fn(&RawRow) -> (T, usize) + Sync,
    ) -> Result<()> {
        let filled = self.catalogue.most_filled_nonzeros();
        let wait = |raw: &RawRow, EncodedRow { class, counts, .. }| {
            let (kept, kept_bytes) = keep(raw);
            let row =
                EncodedRow { class, counts, values: raw.values.clone(), features: Vec::new() };
            let vectors =
                (!raw.vectors.numbers().is_empty()).then(|| Box::new(raw.vectors.clone()));
            let (nonzeros, counts_bytes) =
                (raw.keys.len() + raw.vectors.numbers().len(), row.counts.memory_bytes());
            let waiting =
                (kept, row, Box::<[u64]>::from(&raw.keys[..]), vectors, super::empty_joined(raw));
            let bytes = kept_bytes
                + size_of_val(&waiting)
                + counts_bytes
                + NONZERO_BYTES * (nonzeros + filled);
            ((waiting, bytes), bytes)
        };
        let (features, mut row_bytes) = (&mut self.search.features, 0);
        while let room @ 1.. = bytes.max(1).saturating_sub(row_bytes + KEY_BYTES * features.len()) {
            let before = self.rows.len();
            for (row, bytes) in reader.next_rows(LEAST_READ_BYTES.max(room / READ_SHARE), wait)? {
                row_bytes += bytes;
                features.extend(row.2.iter().map(|&key| (key, (NOT_FOUND, 0))));
                self.rows.push(row);
            }
            if self.rows.len() == before {
                break;
            }
        }
        self.fit = reader.fit;
        Ok(())
    }

    /// Whether the batch has no rows.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Looks for the batch's keys on the next page.
    pub fn add_page(&mut self, page: &[u8]) -> Result<()> {
        let (header, Search { features, pages, next_feature, width }) =
            (self.catalogue.header(), &mut self.search);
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

    /// Returns each row, with what was kept with it.
    pub fn into_rows(self) -> impl Iterator<Item = (T, EncodedRow)> {
        let Self { catalogue, rows, search: Search { features, .. }, .. } = self;
        rows.into_iter().map(move |(kept, mut row, keys, vectors, empty)| {
            let find = |key| {
                let (feature, run) = features[&key];
                (feature != NOT_FOUND)
                    .then(|| (feature, &catalogue.header().contents.runs[run as usize]))
            };
            for (&key, &value) in keys.iter().zip(&row.values) {
                find(key)
                    .inspect(|(_, run)| catalogue.count_as_seen(&mut row.counts, run.group, value));
            }
            let NumberedRow { mut features, mut values, .. } =
                catalogue.number((&keys, &row.values, empty), keys.iter().map(|&key| find(key)));
            vectors.inspect(|vectors| catalogue.add_vectors(vectors, &mut features, &mut values));
            (kept, EncodedRow { features, values, ..row })
        })
    }
}
