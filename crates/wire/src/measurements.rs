//! What has been measured of a job. The leader records it, and the planner calculates with it.

use rotamax_algorithm::RowSetSketch;
use rotamax_ingest::rank_bytes;
use serde::{Deserialize, Serialize};

use crate::{Object, Parsed};

/// What one epoch of a job has to do, wherever it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// The total time of its tiles, on threads of the cluster's usual speed.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub core_seconds: f64,
    /// The total size of its class blocks, in the form in which they travel between stages.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub model_bytes: f64,
}

/// Ingest combines this many summaries at a time.
pub const SUMMARY_FAN_IN: usize = 6;

/// The memory that shuffling a data set takes, and how uneven its example blocks and pages can be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShuffleSizes {
    /// The memory to scatter the largest chunk.
    pub scattering_bytes: u64,
    /// The memory to assemble an example block or a page of the usual size.
    pub assembling_bytes: u64,
    /// The memory to assemble the largest that there can be.
    pub most_assembling_bytes: u64,
    /// The memory to put the classes in order.
    pub ordering_bytes: u64,
    /// See [`rotamax_ingest::Numbered::most_page_bytes`].
    pub most_page_bytes: u64,
    /// See [`rotamax_ingest::Numbered::row_spread`].
    pub row_spread: u64,
}

/// Sizes that do not follow from a data set's shape, and are known once its files have been parsed.
/// A job's disk is reserved by its shape, unless these show that it needs more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measured {
    /// The size of the catalogue and the data set's statistics together.
    pub catalogue_bytes: u64,
    /// The size of every chunk, and of the summaries that may be on the disks at one time.
    pub parsed_bytes: u64,
    /// How many chunks there are.
    pub chunks: u64,
    /// The size of the term shards' counts and ranks. They are kept until ingest ends.
    pub rank_bytes: u64,
    /// The size of the catalogue's header and the statistics. Every node stores about this much
    /// during ingest.
    pub header_bytes: u64,
    /// The size of the largest chunk.
    pub largest_chunk_bytes: u64,
    /// What bounds the memory of the steps that follow the numbering of the features.
    #[serde(default)]
    pub shuffle: ShuffleSizes,
    /// See [`rotamax_features::ReadingNeeds::terms_per_kib`]. It is known once the features are chosen.
    #[serde(default)]
    pub terms_per_kib: Option<u64>,
    /// How many columns are rescaled.
    pub scaled_columns: u32,
    /// What decides which trials a job on the data has.
    #[serde(default)]
    pub traits: rotamax_algorithm::DataTraits,
    /// The part of `parsed_bytes` that is for summaries.
    #[serde(default)]
    pub summary_bytes: u64,
    /// The memory at which the chunks were ended.
    #[serde(default)]
    pub chunk_limit_bytes: u64,
    /// See [`rotamax_features::CatalogueHeader::has_short_values`].
    #[serde(default)]
    pub has_short_values: bool,
    /// The size of all the example blocks, once they have been stored.
    #[serde(default)]
    pub stored_bytes: Option<u64>,
}

/// The shards give the keys of at most one term for this many entries of the term lists.
pub const ENTRIES_FOR_A_KEY: u64 = 16;

/// The most that the shards make of all of a data set's `entries`. A reply has two bits beside its rank, and
/// there are fewer ranks than entries.
fn all_rank_bytes(entries: u64) -> u64 {
    let bits = u64::from(u64::BITS - entries.leading_zeros()) + 2 + 64 / ENTRIES_FOR_A_KEY;
    rank_bytes(entries).min(entries * bits / 8)
}

impl Measured {
    /// Works out what follows from the parsed pieces. The other fields are left at 0.
    pub fn of_pieces<'a>(pieces: impl Iterator<Item = &'a Parsed> + Clone) -> Self {
        let chunks = || pieces.clone().flat_map(|parsed| &parsed.chunks);
        let chunk_bytes = || chunks().map(|it| it.rows.file_bytes() + it.term_list.file_bytes());
        // The figure does not depend on how many parts a summary is cut into.
        let summaries = pieces.clone().map(|Parsed { summary, .. }| {
            Object { bytes: Object::total_bytes(&summary.parts), ..summary.parts[0] }.file_bytes()
        });
        // A merged summary is no larger than those that it merges, which can then be removed.
        let copies = pieces.clone().take(2).count() as u64;
        let summary_bytes = copies * summaries.sum::<u64>();
        Self {
            parsed_bytes: chunk_bytes().sum::<u64>() + summary_bytes,
            summary_bytes,
            chunks: chunks().count() as u64,
            largest_chunk_bytes: chunk_bytes().max().unwrap_or(0),
            rank_bytes: all_rank_bytes(chunks().map(|chunk| chunk.entries).sum())
                + RowSetSketch::bytes_for(pieces.clone().map(|parsed| parsed.rows).sum()),
            ..Self::default()
        }
    }

    /// About how many entries the term lists have, going by the size of their ranks.
    pub fn listed_entries(&self) -> u64 {
        let fits = |&entries: &u64| all_rank_bytes(entries) <= self.rank_bytes;
        (0..56).rfold(0, |entries, bit| Some(entries | 1 << bit).filter(fits).unwrap_or(entries))
    }

    /// Adds the sizes of the catalogue's header, of all its pages, and of the statistics.
    #[must_use]
    pub fn with_catalogue(self, header_bytes: u64, page_bytes: u64, stats_bytes: u64) -> Self {
        let header_bytes = header_bytes + stats_bytes;
        Self { header_bytes, catalogue_bytes: header_bytes + page_bytes, ..self }
    }
}
