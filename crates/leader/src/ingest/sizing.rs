//! Finds out how large a job's data can be, when the nodes have too little disk or memory to count it
//! properly.
//!
//! The pieces are parsed and measured, and nothing is saved. Terms are then counted once for each chunk
//! that has them, so the result is an upper bound. A piece that is too large to parse is judged by the
//! lengths of its rows. The bound serves to tell the user how much disk and memory would be enough, and
//! to notice files that have grown since the job was admitted.

use rotamax_algorithm::{RowSample, RowSetSketch, Sampler, Shape};
use rotamax_base::Result;
use rotamax_features::Pages;
use rotamax_ingest::{
    PieceSize, SHORT_NAME_BYTES, Scatterer, SummarySketch, rank_bytes, term_list_bytes,
};
use rotamax_planner::{SPREADS_OF_EXCESS, STATS_MEMORY_FACTOR, assembling_bytes};
use rotamax_sources::ReadOptions;
use rotamax_wire::{Measured, ShuffleSizes};

use super::{Context, advice::TooLarge, parsing::Parsing};
use crate::cluster::Cluster;

/// The most that a class takes in the statistics, and a bin or a rescaled column in the header.
const ENTRY_BYTES: u64 = 32;
/// What the header takes for the options and for the frequencies of the terms.
const FIXED_HEADER_BYTES: u64 = 4 << 10;
/// What the numbering of the features takes beside the statistics.
const NUMBERING_BYTES: u64 = 256 << 10;
/// What a feature takes while its page is assembled, beside its name.
const PAGE_ENTRY_BYTES: u64 = 16;

/// What measuring a job's files has found.
pub(crate) struct LargestSize {
    /// The largest shape and sizes that the data can have. They leave out any piece that the nodes
    /// could not even read through.
    pub shape: Shape,
    pub measured: Measured,
    /// Whether no piece is left out.
    pub is_whole: bool,
    /// The most that one row takes of a chunk.
    pub row_bytes: u64,
    /// What counting its rows needs, if no member has that much memory.
    pub too_large: Option<TooLarge>,
}

/// One reading of a job's files that saves nothing.
pub(super) struct Sizing {
    parsing: Parsing,
    /// Whether it has gone over to the features that the text calls for. It does so at most once.
    has_chosen_features: bool,
    /// The neediest step that had too little memory in an earlier reading.
    too_large: Option<TooLarge>,
}

impl Sizing {
    /// Prepares to read the same pieces as `parsing`, with the same options. An admitted job keeps
    /// to those, because its sizes are only compared with the ones that it had.
    pub fn new(cluster: &Cluster, parsing: &Parsing, is_admitted: bool) -> Self {
        let too_large = parsing.too_large().cloned();
        let parsing = parsing.restarted_with(cluster, parsing.options().clone()).keeping_nothing();
        Self { parsing, has_chosen_features: is_admitted, too_large }
    }

    /// The pieces that it has measured.
    pub fn parsing(&self) -> &Parsing {
        &self.parsing
    }

    pub fn parsing_mut(&mut self) -> &mut Parsing {
        &mut self.parsing
    }

    /// Collects the steps that have ended, and starts others.
    pub fn advance(&mut self, cx: &mut Context) -> Result<()> {
        self.parsing.collect(cx)?;
        if let Some(options) = self.other_options().filter(|_| !self.has_chosen_features) {
            self.too_large = self.neediest_step();
            self.parsing = self.parsing.restarted_with(cx.cluster, options).keeping_nothing();
            self.has_chosen_features = true;
        }
        self.parsing.parse_all(cx)
    }

    /// The options that the largest piece calls for, once all are measured. The whole data gets
    /// features that are like them or fewer.
    fn other_options(&self) -> Option<ReadOptions> {
        let parsing = Some(&self.parsing).filter(|parsing| parsing.has_tried_all())?;
        parsing.outputs().max_by_key(|parsed| parsed.rows)?.limits.as_ref()?.read_again.clone()
    }

    fn neediest_step(&self) -> Option<TooLarge> {
        let steps = self.too_large.iter().chain(self.parsing.too_large());
        steps.max_by_key(|step| step.bytes).cloned()
    }

    /// What it has found, once every piece has been measured.
    pub fn largest_size(&self) -> Option<LargestSize> {
        let parsing = Some(&self.parsing).filter(|parsing| parsing.has_tried_all())?;
        let parsed = parsing.outputs().filter_map(|parsed| Some(&parsed.limits.as_ref()?.size));
        let unparsed = || parsing.unparsed_sizes().flatten();
        let pieces = Vec::from_iter(parsed.chain(unparsed()));
        let parts = |part: fn(&PieceSize) -> u64| pieces.iter().map(move |&piece| part(piece));
        let sum = |part| parts(part).fold(0, u64::saturating_add);
        let max = |part| parts(part).max().unwrap_or(0);
        let sketches = || pieces.iter().map(|piece| &piece.sketch);

        let (rows, bins) = (sum(|it| it.rows).max(2), max(|it| it.bins));
        let terms = sum(|it| it.listed_terms).min(max(|it| it.most_terms));
        let (labels, summary_bytes) = SummarySketch::merged(sketches());
        let [features, classes] = [(terms + bins).max(1), labels.clamp(2, rows)]
            .map(|count| u32::try_from(count).unwrap_or(u32::MAX));
        let shape = Shape::new(rows, sum(|it| it.nonzeros).max(1), features, classes);
        let vector_features = max(|it| it.vector_features.into());
        let shape =
            shape.with_vectors(vector_features as u32, max(|it| it.vector_columns.into()) as u32);

        let stats_bytes = ENTRY_BYTES * (u64::from(classes) + vector_features);
        let name_bytes = sum(|it| it.name_bytes).min(summary_bytes);
        let header_bytes = FIXED_HEADER_BYTES
            + stats_bytes
            + name_bytes
            + ENTRY_BYTES * bins
            + RowSample::bytes_for(rows)
            + RowSetSketch::bytes_for(rows);
        let (chunk_bytes, row_bytes) = (sum(|it| it.chunk_bytes), max(|it| it.row_bytes));
        let page_bytes = |features: u32| {
            let short_bytes = (SHORT_NAME_BYTES + 1) * u64::from(features);
            // A chunk has the name of each of its terms.
            (short_bytes + sum(|it| it.long_name_bytes)).min(chunk_bytes)
        };
        let page_features =
            features.div_ceil(Pages::new(features).count().max(1)).saturating_mul(2);
        let (page_features, row_spread) =
            (page_features.min(features), sum(|it| it.squared_lengths).isqrt());
        let most_page_bytes = page_bytes(page_features);

        // A chunk may be a row longer than its limit, which takes up to half of a node to scatter.
        let scattering = |bytes| Scatterer::memory_bytes(stats_bytes + NUMBERING_BYTES, bytes);
        let excess = Shape { rows: 0, nonzeros: SPREADS_OF_EXCESS * row_spread, ..shape };
        let block_bytes =
            shape.data_bytes() / u64::from(shape.example_blocks) + excess.data_bytes();
        let section_bytes = (block_bytes.min(shape.data_bytes()) * 9 / 8)
            .max(most_page_bytes + PAGE_ENTRY_BYTES * u64::from(page_features));
        let decoded_stats_bytes = STATS_MEMORY_FACTOR * stats_bytes;
        let assembling_bytes = assembling_bytes(stats_bytes, section_bytes);
        let (profile_bytes, sample_bytes) = Sampler::most_profile_and_section_bytes(shape);
        let shuffle = ShuffleSizes {
            scattering_bytes: scattering(chunk_bytes).min(2 * scattering(row_bytes)),
            assembling_bytes,
            most_assembling_bytes: assembling_bytes,
            ordering_bytes: Sampler::most_order_memory_bytes(shape)
                .max(decoded_stats_bytes + profile_bytes + 2 * sample_bytes),
            most_page_bytes,
            row_spread,
        };

        let mut measured = Measured { shuffle, ..parsing.measured() };
        measured.rank_bytes += unparsed().next().map_or(0, |_| RowSetSketch::bytes_for(rows));
        for piece in unparsed() {
            let list_bytes = term_list_bytes(piece.listed_terms);
            let summary_bytes = 2 * piece.sketch.summary_bytes();
            measured.parsed_bytes += piece.chunk_bytes + list_bytes + summary_bytes;
            measured.summary_bytes += summary_bytes;
            measured.chunks += piece.chunk_bytes.div_ceil(measured.chunk_limit_bytes.max(1));
            measured.rank_bytes += rank_bytes(piece.listed_terms);
        }
        Some(LargestSize {
            shape,
            measured: measured.with_catalogue(header_bytes, page_bytes(features), stats_bytes),
            is_whole: parsing.unparsed_sizes().all(|size| size.is_some()),
            row_bytes,
            too_large: self.neediest_step().map(|step| step.with_summaries(sketches())),
        })
    }
}
