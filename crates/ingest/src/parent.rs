//! Gives the data set of rows that are [added](rotamax_algorithm::NewRows::Add) to a parent model's all of
//! that model's classes and features.
//!
//! The parent's catalogue is read as one more piece of the input. Its chunks have terms and counts, but no
//! rows, and its summary has the labels and the header. The data set then takes the parent's bins, scales,
//! bases and columns, so that the parent's weights mean what they did.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::{Column, Limit, SeenSpread};
use rotamax_base::{Error, Result};
use rotamax_features::{CatalogueHeader, Featuriser, KnownTerms, Pages, TermCounts};
use rotamax_kernel::mix;
use rotamax_sources::{ReadOptions, other_vector_length};

use crate::{
    Summary,
    chunk::{Chunk, KNOWN_TERM_BYTES, KnownTermsBuilder, NUMBERED},
    columns::{Absence, KeptIndex, Rescaling},
    labels::Labels,
    summary::RowNorms,
};

fn cannot_add(problem: impl std::fmt::Display) -> Error {
    Error::bad_input(format!(
        "the rows cannot be added to the parent's, because {problem}. To change that, train on all \
         the rows with --new-rows replace"
    ))
}

/// Reads a parent's catalogue. Give it each page in order, and then call [`Self::finish`].
pub struct ParentReader {
    header: CatalogueHeader,
    featuriser: Featuriser,
    labels: Labels,
    terms: KnownTerms,
    /// The feature of each index that is one of the parent's rescaled columns.
    columns: BTreeMap<u64, u32>,
    highest_index: u64,
}

impl ParentReader {
    /// Fails unless these `options` read rows as the parent's were read.
    pub fn new(header: CatalogueHeader, options: &ReadOptions) -> Result<Self> {
        let (featuriser, own) = (Featuriser::new(options), header.options());
        if own.untyped_cells || own.uncomposed_text {
            return Err(cannot_add("a release before 0.4.0 has read the parent's"));
        }
        let has_other_terms = own.reads_text()
            && (own.term_rule(), &own.joined_texts) != (options.term_rule(), &options.joined_texts);
        if header
            .contents
            .groups
            .as_ref()
            .is_some_and(|it| has_other_terms || !it.are_made_by(&featuriser))
        {
            return Err(cannot_add("the options name other columns or other features of text"));
        }
        let labels =
            BTreeSet::from_iter(header.labels().iter().map(|it| options.label_map.apply(it)));
        if labels.len() < header.labels().len() {
            return Err(cannot_add("the label map merges some of the parent's classes"));
        }
        let (labels, (terms, columns)) = (Labels::without_rows(labels), Default::default());
        Ok(Self { header, featuriser, labels, terms, columns, highest_index: 0 })
    }

    /// The most memory that reading one page of this size takes, with its chunks.
    pub fn page_memory_bytes(&self, page_bytes: u64) -> u64 {
        let features = Pages::new(self.header.stats().shape.features).features_on(0).len() as u64;
        KNOWN_TERM_BYTES as u64 * features.min(page_bytes) + 3 * page_bytes
    }

    /// Gives `save` the chunks of the next page. The other arguments are those of [`crate::Parser::next_chunk`].
    pub fn read(
        &mut self,
        page: &[u8],
        (max_bytes, buckets): (usize, u32),
        mut save: impl FnMut(Chunk),
    ) -> Result<()> {
        let (header, mut chunk) = (&self.header, KnownTermsBuilder::default());
        self.terms.read(header, page, |term| {
            // That is no term, and the numbering adds it again.
            if header.text_presence().contains(&term.feature) {
                return;
            }
            if header.is_text() {
                let key = self.featuriser.counting_key(term.group, term.name);
                chunk.add(key, term.group, term.name, term.rows);
            } else {
                let (index, columns) = (term.index(), &header.stats().columns);
                chunk.add((mix(index), 0), NUMBERED, term.name, term.rows);
                self.highest_index = self.highest_index.max(index);
                if columns.binary_search_by_key(&term.feature, |it| it.feature).is_ok() {
                    self.columns.insert(index, term.feature);
                }
            }
            if chunk.is_full(max_bytes) {
                chunk.finish(buckets).into_iter().for_each(&mut save);
            }
        })?;
        chunk.finish(buckets).into_iter().for_each(save);
        Ok(())
    }

    /// The summary of the catalogue, to be merged with those of the rows.
    pub fn finish(self) -> Summary {
        let Self { header, labels, columns, highest_index, .. } = self;
        let parent = postcard::to_stdvec(&(header.to_bytes_without_sketches(), columns));
        let parent = parent.expect("it is plain data");
        Summary { labels, highest_index, parent, ..Summary::default() }
    }
}

/// What the numbering of the features takes from the parent.
pub(crate) struct Parent {
    pub header: CatalogueHeader,
    /// See [`ParentReader::columns`].
    columns: BTreeMap<u64, u32>,
    /// What the data set has for each of those features of the parent.
    found: BTreeMap<u32, KeptIndex>,
}

impl Parent {
    /// Takes the parent out of the `summary` of all the pieces, if that has one, and checks that the rows suit it.
    pub fn take(summary: &mut Summary) -> Result<Option<Self>> {
        if summary.parent.is_empty() {
            return Ok(None);
        }
        let stored = std::mem::take(&mut summary.parent);
        let (header, columns) = postcard::from_bytes(&stored).map_err(Error::damaged)?;
        let header = CatalogueHeader::from_bytes(header)?;
        if summary.rows() == 0 {
            return Err(Error::bad_input("the data has no rows"));
        }
        if header.is_text() != (summary.text_rows > 0) {
            return Err(cannot_add("one has numbered features, and the other text or a table"));
        }
        let names = summary.index_names.iter().zip(header.index_names.iter());
        if let Some((own, parents)) = { names }.find(|(own, parents)| own != parents) {
            return Err(cannot_add(format!(
                "the column `{own}` is where the parent has `{parents}`"
            )));
        }
        if (1..header.index_names.len()).contains(&summary.index_names.len()) {
            return Err(cannot_add("they lack some of the parent's columns"));
        }
        let bases = &header.stats().vectors;
        summary.vectors.resize(bases.len(), Default::default());
        for ((column, basis), name) in summary.vectors.iter().zip(bases).zip(header.vector_names())
        {
            if column.rows() > 0 && column.length() as usize != basis.length() {
                let error = other_vector_length(column.length() as usize, basis.length());
                return Err(error.at(format_args!("column `{name}`")));
            }
        }
        header.labels().iter().for_each(|label| drop(summary.suspects.remove(label)));
        Ok(Some(Self { header, columns, found: BTreeMap::new() }))
    }

    /// How many rows the parent had of each of these classes.
    pub fn rows_of<'a>(
        &self,
        labels: impl Iterator<Item = &'a str>,
        options: &ReadOptions,
    ) -> Vec<u64> {
        let own = self.header.labels().iter().map(|it| options.label_map.apply(it));
        let classes = BTreeMap::from_iter(own.zip(0..));
        let rows_of =
            |label| classes.get(label).map_or(0, |&it| self.header.stats().all_rows_of(it));
        labels.map(rows_of).collect()
    }

    /// The parent's counts, as if it had had this many `rows`.
    pub fn term_counts(&self, rows: u64) -> TermCounts {
        let (mut counts, own) =
            (self.header.contents.term_counts.clone(), self.header.stats().all_rows());
        for count in counts.occurrences.values_mut().flat_map(|it| [&mut it.0, &mut it.1]) {
            *count = (u128::from(*count) * u128::from(rows) / u128::from(own.max(1))) as u64;
        }
        counts
    }

    /// Whether [`Self::find`] must be shown every numbered feature.
    pub fn has_columns(&self) -> bool {
        !self.columns.is_empty()
    }

    /// Notes the data set's feature for one index.
    pub fn find(&mut self, kept: KeptIndex) {
        self.found.extend(self.columns.get(&kept.index).map(|&feature| (feature, kept)));
    }

    /// The parent's columns and limits, for a data set that has this many `rows` of its own.
    pub fn rescaling(&self, rows: u64) -> Rescaling {
        let (stats, norm) = (self.header.stats(), self.header.stats().typical_norm);
        let mut rescaling = Rescaling::none(RowNorms { typical: norm, long: norm, mean: norm });
        let column_of = |feature| {
            Some(
                stats.columns
                    [stats.columns.binary_search_by_key(&feature, |it| it.feature).ok()?],
            )
        };
        let mut found = Vec::from_iter(&self.found);
        found.sort_unstable_by_key(|(_, kept)| kept.feature);
        for (&old, &KeptIndex { index, feature, rows: with_it, .. }) in found {
            let column = column_of(old).expect("only columns are looked for");
            let without_it = rows.saturating_sub(with_it);
            rescaling.columns.push(Column { feature, ..column });
            rescaling.filled_nonzeros += if column.centre == 0.0 { 0 } else { without_it };
            let Ok(place) = stats.limits.binary_search_by_key(&old, |it| it.feature) else {
                continue;
            };
            rescaling.limits.push(Limit { feature, absence: None, ..stats.limits[place] });
            if let Some(Column { factor, .. }) = stats.limits[place].absence.and_then(column_of) {
                rescaling.absences.push(Absence {
                    index,
                    column: feature,
                    rows: without_it,
                    factor,
                });
            }
        }
        rescaling
    }

    /// The data's `own` spreads, but those of the parent for its rescaled columns.
    pub fn seen_spreads(&self, mut own: Vec<SeenSpread>) -> Vec<SeenSpread> {
        let of_parent = self.header.stats().seen_spreads.iter().filter_map(|&seen| {
            Some(SeenSpread { feature: self.found.get(&seen.feature)?.feature, ..seen })
        });
        SeenSpread::replace(&mut own, of_parent);
        own
    }
}
