//! Finds out how large a job's data can be, when the disks have no space to count it properly.
//!
//! The pieces are parsed and measured, and nothing is saved. Labels and terms are then counted once
//! for each piece that has them, so the result is an upper bound. It serves to tell the user how much
//! disk would be enough, and to notice files that have grown since the job was admitted.

use rotamax_algorithm::Shape;
use rotamax_base::Result;
use rotamax_data::{ReadOptions, listed_terms};
use rotamax_wire::{Measured, PieceLimits};

use super::{Context, parsing::Parsing};
use crate::cluster::Cluster;

/// The most that a class takes in the statistics, and a bin or a rescaled column in the header.
const ENTRY_BYTES: u64 = 32;
/// What the header takes for the options and for the frequencies of the terms.
const FIXED_HEADER_BYTES: u64 = 4 << 10;

/// One reading of a job's files that saves nothing.
pub(super) struct Sizing {
    parsing: Parsing,
    /// Whether it has gone over to the features that the text calls for. It does so at most once.
    has_chosen_features: bool,
}

impl Sizing {
    /// Prepares to read the same pieces as `parsing`, with the same options. An admitted job keeps
    /// to those, because its sizes are only compared with the ones that it had.
    pub fn new(cluster: &Cluster, parsing: &Parsing, is_admitted: bool) -> Self {
        let parsing = parsing.restarted_with(cluster, parsing.options().clone()).keeping_nothing();
        Self { parsing, has_chosen_features: is_admitted }
    }

    /// The pieces that it has measured.
    pub fn parsing(&self) -> &Parsing {
        &self.parsing
    }

    /// Collects the steps that have ended, and starts others.
    pub fn advance(&mut self, cx: &mut Context) -> Result<()> {
        self.parsing.collect(cx)?;
        if let Some(options) = self.other_options().filter(|_| !self.has_chosen_features) {
            self.parsing = self.parsing.restarted_with(cx.cluster, options).keeping_nothing();
            self.has_chosen_features = true;
        }
        self.parsing.parse_all(cx)
    }

    /// The options that the largest piece calls for, once all are measured. The whole data gets
    /// features that are like them or fewer.
    fn other_options(&self) -> Option<ReadOptions> {
        let parsing = Some(&self.parsing).filter(|parsing| parsing.is_complete())?;
        parsing.outputs().max_by_key(|parsed| parsed.rows)?.limits.as_ref()?.read_again.clone()
    }

    /// The largest shape and sizes that the data can have, once every piece has been measured.
    pub fn largest_size(&self) -> Option<(Shape, Measured)> {
        let parsing = Some(&self.parsing).filter(|parsing| parsing.is_complete())?;
        let limits = || parsing.outputs().filter_map(|parsed| parsed.limits.as_deref());
        let sum = |part: fn(&PieceLimits) -> u64| limits().map(part).sum::<u64>();
        let rows = parsing.outputs().map(|parsed| parsed.rows).sum::<u64>().max(2);
        let bins = limits().map(|piece| piece.bins).max().unwrap_or(0);
        let terms = listed_terms(parsing.chunks().map(|chunk| chunk.term_list.bytes).sum());
        let [features, classes] = [(terms + bins).max(1), sum(|it| it.classes).clamp(2, rows)]
            .map(|count| u32::try_from(count).unwrap_or(u32::MAX));
        let shape = Shape::new(rows, sum(|it| it.nonzeros).max(1), features, classes);

        let stats_bytes = ENTRY_BYTES * u64::from(classes);
        let header_bytes =
            FIXED_HEADER_BYTES + stats_bytes + sum(|it| it.name_bytes) + ENTRY_BYTES * bins;
        // A chunk has the name of each of its terms.
        let page_bytes = parsing.chunks().map(|chunk| chunk.rows.bytes).sum();
        Some((shape, parsing.measured().with_catalogue(header_bytes, page_bytes, stats_bytes)))
    }
}
