//! The third step of ingest: the features get their numbers, from the shards' histograms alone.
//!
//! Features are numbered by how many rows have them, then by group, and then by the hash of their
//! key. Each shard has ranked its own terms in that order, and an earlier shard has lower hashes.
//! So merging the histograms says which numbers each run of a shard's ranks gets, and the result
//! depends on the rows alone: not on how they were cut into chunks, or the terms into shards.

use std::{cmp::Reverse, ops::Range};

use rotamax_algorithm::{
    BlankRows, ClassStats, Copies, CopyKind, DataStats, Limit, RowSetSketch, Shape, VectorBasis,
};
use rotamax_base::{Error, Result};
use rotamax_kernel::prefetch;
use serde::{Deserialize, Serialize};

use super::{
    chunk::NUMBERED,
    copies::CopyCounts,
    shard::{EqualTerms, Indices, ShardSummary},
    summary::RowNorms,
};
use crate::{
    Bounds, ReadReport, Summary,
    columns::{ColumnFacts, ColumnSearch, KeptIndex, Rescaling},
    dense::{self, TrendFeature},
    kept_ranks::{AllKeptRanks, Feature, KeptRanks, RankFinder},
    parent::Parent,
    term_table::{TableHead, TermTable, runs_and_keys},
    vectors::VectorSummary,
};
use rotamax_features::{
    CatalogueHeader, Contents, FeatureGroups, FeatureRun, Featuriser, Pages, TermCounts,
    frequency_steps, push_run,
};
use rotamax_sources::{CellTypes, Clue, ReadOptions, TermRule};

/// The shards' indices are read for about this many features at a time.
const INDICES_AT_ONCE: usize = 1 << 18;

/// The information that a [`crate::Scatterer`] needs to turn a chunk's labels and terms into
/// classes and features.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Numbering {
    pub(crate) stats: DataStats,
    pub(crate) groups: Option<FeatureGroups>,
    pub(crate) term_rule: TermRule,
    /// The [`TermTable`] has this many of the first features.
    pub(crate) table_terms: u32,
    /// Each [`Limit::absence`], with the index of its column, which is its name. The feature `text is present`
    /// has 0, whose name is empty.
    pub(crate) absences: Vec<(u32, u64)>,
    /// The sample weight of a label's name.
    pub(crate) name_weight: f32,
    #[serde(with = "crate::packed_ranks")]
    kept: AllKeptRanks,
}

impl Numbering {
    /// What training needs to know about the data.
    pub fn stats(&self) -> &DataStats {
        &self.stats
    }

    /// The stored form.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a numbering is plain data")
    }

    /// About the size that the stored form would have if it were not packed, given the size that it has.
    pub fn unpacked_bytes(&self, stored_bytes: usize) -> u64 {
        stored_bytes as u64 + crate::packed_ranks::SAVED_BYTES * self.kept.runs.len() as u64
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let is_sound = |it: &Self| {
            let groups = it.groups.as_ref().map_or(1, FeatureGroups::len);
            it.groups.as_ref().is_none_or(FeatureGroups::is_sound)
                && it.stats.columns.iter().all(|column| column.is_sound(it.stats.shape.features))
                && Limit::are_sound(&it.stats.limits, it.stats.shape.features)
                && it.absences.iter().all(|&(feature, _)| feature < it.stats.shape.features)
                && it.stats.has_sound_vectors()
                && it.stats.classes.len() == it.stats.shape.classes as usize
                && it.kept.runs.iter().all(|(_, ranks)| {
                    let end = ranks.first.number.checked_add(ranks.count);
                    end.is_some_and(|end| end <= it.stats.shape.features)
                        && usize::from(ranks.first.group) < groups
                })
        };
        let numbering = postcard::from_bytes(bytes).ok().filter(is_sound);
        numbering.ok_or_else(|| Error::damaged("the numbering of the features is damaged"))
    }

    /// Takes out what the numbering says of each shard's ranks.
    pub(crate) fn take_shards(&mut self) -> Vec<RankFinder> {
        let shards = std::mem::take(&mut self.kept).by_shard();
        shards.into_iter().map(RankFinder::new).collect()
    }
}

/// All that has been counted in a data set, from which its features are numbered.
pub struct Counts {
    summary: Summary,
    shards: Vec<ShardSummary>,
    options: ReadOptions,
    parent: Option<Parent>,
}

/// The state of ingest once the features have their numbers. Features that may be out of scale must
/// still be found by their indices, which only the shards have. So while there are
/// [`wanted_shards`](Self::wanted_shards), call [`add_indices`](Self::add_indices), and then call
/// [`finish`](Self::finish).
pub struct NumberedFeatures {
    counts: Counts,
    groups: Option<FeatureGroups>,
    chosen: Chosen,
    search: ColumnSearch,
    /// Each shard's kept ranks, once the search has needed them.
    kept_by_shard: Vec<Vec<KeptRanks>>,
    /// The first shard whose indices have not been added in this pass of the search.
    next_shard: usize,
    /// Whether a pass must still find the parent's columns.
    seeks_parents_columns: bool,
}

/// The result of the third step of ingest.
pub struct Numbered {
    /// The catalogue, without the names of its features.
    pub header: CatalogueHeader,
    /// An upper bound on the size of the catalogue's pages.
    pub page_bytes: u64,
    /// An upper bound on the size of any one page.
    pub most_page_bytes: u64,
    /// The root of the sum of the squares of the rows' lengths, in non-zeros. The rows are dealt at
    /// random, so what some example blocks get has a standard deviation of at most half of this.
    pub row_spread: u64,
    /// See [`rotamax_features::ReadingNeeds::terms_per_kib`].
    pub terms_per_kib: u64,
    /// The input of the next step, which scatters the rows.
    pub numbering: Numbering,
    /// The stored [`TermTable`]. It is empty if the rows have numbered features.
    pub term_table: Vec<u8>,
    /// The most memory that reading that table takes.
    pub term_table_memory_bytes: u64,
    /// The warnings and the bad rows, which the user should see.
    pub report: ReadReport,
}

/// One entry of one shard's histogram. The full job has millions, so it is kept small.
struct Candidate<'a> {
    /// The number of rows that have each of the features.
    feature_rows: u64,
    terms: &'a EqualTerms,
    shard: u32,
    first_rank: u32,
    /// The number of bins if the entry is a number column, and otherwise 0.
    bins: u32,
    /// A copy of [`EqualTerms::group`], for sorting.
    listed_group: u16,
}

impl<'a> Candidate<'a> {
    fn new(shard: u32, first_rank: u32, terms: &'a EqualTerms, bins: u32) -> Self {
        let feature_rows = match bins {
            0 | 1 => terms.rows,
            _ => terms.rows.saturating_mul(2) / u64::from(bins),
        };
        Self {
            feature_rows: feature_rows.max(1),
            terms,
            shard,
            first_rank,
            bins,
            listed_group: terms.group,
        }
    }

    /// The number of non-zeros that one of the terms gives. A number is shared between two bins, so
    /// it gives two for each row.
    fn nonzeros(&self) -> u64 {
        self.own_rows().saturating_mul(self.bins.clamp(1, 2).into())
    }

    /// The number of rows that have one of the terms, without a parent's.
    fn own_rows(&self) -> u64 {
        self.terms.rows.saturating_sub(self.terms.earlier_rows)
    }

    /// The group under which the catalogue lists the terms, which is 0 for numbered features.
    fn group(&self) -> u16 {
        if self.terms.group == NUMBERED { 0 } else { self.terms.group }
    }
}

/// The features that have been given numbers so far.
#[derive(Default)]
struct Chosen {
    features: u32,
    nonzeros: u64,
    page_bytes: u64,
    /// Features with consecutive numbers, and the most that their names take together.
    names: Vec<(Range<u32>, u64)>,
    runs: Vec<FeatureRun>,
    trends: Vec<TrendFeature>,
    kept: AllKeptRanks,
    /// How many terms `--max-features` has dropped, and how many rows the commonest of them has.
    over_the_limit: Option<(u64, u64)>,
}

impl Chosen {
    /// Terms that are in equally many rows may lie on several pages, and any of those may have all
    /// their long names.
    fn most_page_bytes(&self) -> u64 {
        let pages = Pages::new(self.features);
        let mut page_bytes = vec![0_u64; pages.count() as usize];
        for (features, bytes) in &self.names {
            for page in pages.page_of(features.start)..=pages.page_of(features.end - 1) {
                page_bytes[page as usize] = page_bytes[page as usize].saturating_add(*bytes);
            }
        }
        page_bytes.into_iter().max().unwrap_or(0)
    }
}

impl Counts {
    /// Gathers the results of the first two steps. `summary` must cover every row of the data set
    /// exactly once. `shard_summaries` has the second last section of each shard's result, in
    /// order.
    pub fn new<'a>(
        mut summary: Summary,
        shard_summaries: impl IntoIterator<Item = &'a [u8]>,
        options: &ReadOptions,
    ) -> Result<Self> {
        let shards = shard_summaries.into_iter().map(ShardSummary::from_bytes);
        let parent = Parent::take(&mut summary)?;
        Ok(Self {
            summary,
            shards: shards.collect::<Result<_>>()?,
            options: options.clone(),
            parent,
        })
    }

    /// The approximate memory that numbering the features takes, including these counts.
    pub fn memory_bytes(&self) -> u64 {
        let histograms: usize = self.shards.iter().map(|it| 128 * it.histogram.len()).sum();
        let keys: usize = self.shards.iter().map(|it| 40 * it.first_keys.len()).sum();
        let row_sets: usize = self.shards.iter().map(|it| it.row_set.memory_bytes()).sum();
        let terms = self.shards.iter().map(ShardSummary::kept_terms);
        let kept_terms: usize = terms.clone().sum();
        let at_once = kept_terms.min(INDICES_AT_ONCE + terms.max().unwrap_or(0));
        let search = ColumnSearch::memory_bytes(&self.summary, kept_terms);
        let indices = if search == 0 { 0 } else { 22 * at_once };
        let (labels, summary_bytes) = (self.summary.labels.len(), self.summary.memory_bytes());
        crate::numbering_memory_bytes(labels as u64, (summary_bytes + row_sets) as u64)
            + (histograms + keys + indices + search) as u64
    }

    /// Whether the data exceeds any of the bounds that the user has declared.
    pub fn exceed(&self, bounds: &Bounds) -> bool {
        let least_rows = self.least_rows();
        let histograms = self.shards.iter().flat_map(|shard| &shard.histogram);
        let common = histograms.filter(|terms| terms.rows >= least_rows);
        let common_terms: u64 = common.map(|terms| u64::from(terms.terms)).sum();
        let kept = common_terms.min(self.options.most_terms(self.is_text()));
        bounds.are_exceeded_by(&self.summary, kept)
    }

    fn is_text(&self) -> bool {
        self.summary.text_rows > 0
    }

    /// How many rows the terms were counted in, with a parent's.
    fn all_rows(&self) -> u64 {
        let earlier = self.parent.as_ref().map_or(0, |it| it.header.stats().all_rows());
        self.summary.rows().saturating_add(earlier)
    }

    fn copies(&self) -> CopyCounts {
        CopyCounts::sum(self.shards.iter().map(|shard| &shard.copies))
    }

    /// How many rows must have a term, with their copies. A `--min-count` that the user gives is of rows
    /// before they were all repeated. The default is not, because repeated rows would then give a worse model.
    /// If the user has said what copies are, the shards have counted accordingly.
    fn least_rows(&self) -> u64 {
        match self.options.min_count {
            Some(given @ 2..) if self.options.copies.is_none() => {
                given.saturating_mul(self.copies().of_every_row())
            }
            _ => self.options.least_rows(self.is_text()),
        }
    }

    fn row_set(&self) -> RowSetSketch {
        let mut all = RowSetSketch::default();
        if self.parent.is_none() && self.copies().distinct_rows() >= RowSetSketch::FEWEST_ROWS {
            self.shards.iter().for_each(|shard| all.append(&shard.row_set));
        }
        all
    }

    /// Chooses the features and numbers them. It fails if nothing could be learnt from the data.
    pub fn number_features(mut self) -> Result<NumberedFeatures> {
        self.summary.check_bad_rows(&self.options)?;
        self.summary.check_vector_lengths(&self.options)?;
        self.check_trainable()?;
        let disagreeing = self.summary.row_sample.share_with_further_label();
        let guess =
            || self.copies().are_evidence(disagreeing, self.summary.labels.chance_of_disagreeing());
        if !self.options.copies.map_or_else(guess, |kind| kind == CopyKind::Recurring) {
            self.summary.by_class.count_copies_once();
        }
        let Self { summary, options, .. } = &self;
        let rows_per_class = summary.rows() / summary.labels.len() as u64;
        let groups = match &self.parent {
            Some(parent) => parent.header.contents.groups.clone(),
            None => self.is_text().then(|| {
                FeatureGroups::new(options, &summary.numbers, &summary.by_class, rows_per_class)
                    .with_factors_of_joined(&summary.factors_of_joined)
            }),
        };
        let chosen = self.choose(groups.as_ref())?;
        self.check_chosen(&chosen)?;

        let search = ColumnSearch::new(summary);
        let seeks_parents_columns = self.parent.as_ref().is_some_and(Parent::has_columns);
        Ok(NumberedFeatures {
            counts: self,
            groups,
            chosen,
            search,
            kept_by_shard: Vec::new(),
            next_shard: 0,
            seeks_parents_columns,
        })
    }

    /// The entries of all the histograms, in the order in which they get their numbers.
    fn candidates(&self, groups: Option<&FeatureGroups>) -> Result<Vec<Candidate<'_>>> {
        let entries = self.shards.iter().map(|shard| shard.histogram.len()).sum();
        let (mut candidates, least_rows) = (Vec::with_capacity(entries), self.least_rows());
        for (shard, summary) in (0..).zip(&self.shards) {
            let mut first_rank = 0_u32;
            for terms in &summary.histogram {
                let bins = match groups {
                    Some(groups) if usize::from(terms.group) < groups.len() => {
                        groups.bins(terms.group)
                    }
                    None if terms.group == NUMBERED => 0,
                    _ => {
                        return Err(Error::damaged(
                            "the terms were counted with other reading options than this job has",
                        ));
                    }
                };
                if bins > 0 || terms.earlier_rows > 0 || terms.rows >= least_rows {
                    candidates.push(Candidate::new(shard, first_rank, terms, bins));
                }
                first_rank = first_rank.saturating_add(terms.terms);
            }
        }
        // The sort is stable, so the shards stay in order.
        let key = |it: &Candidate| (Reverse(it.feature_rows), it.listed_group);
        match self.parent.is_some() || self.options.label_names.is_some() {
            true => candidates.sort_by_key(|it| (key(it), it.terms.earlier_rows)),
            false => candidates.sort_by_key(key),
        }
        Ok(candidates)
    }

    /// Keeps every number column, and as many of the terms as `--max-features` allows.
    fn choose(&self, groups: Option<&FeatureGroups>) -> Result<Chosen> {
        let mut chosen = Chosen::default();
        chosen.kept.shards = self.shards.len();
        let mut terms_left = self.options.most_terms(self.is_text());
        // A row that has only vectors is no document.
        let of_vectors = if self.summary.vectors.is_empty() {
            0
        } else {
            self.summary.blank_rows.values().sum()
        };
        let documents = self.all_rows().saturating_sub(of_vectors);
        let candidates = self.candidates(groups)?;
        for (place, candidate) in candidates.iter().enumerate() {
            candidates.get(place + 16).inspect(|ahead| prefetch(ahead.terms, 1));
            let Candidate { feature_rows: rows, shard, first_rank, terms, bins, .. } = *candidate;
            let group = candidate.group();
            let count = if bins > 0 { 1 } else { terms_left.min(terms.terms.into()) as u32 };
            terms_left -= if bins > 0 { 0 } else { u64::from(count) };
            if count < terms.terms {
                chosen.over_the_limit.get_or_insert((0, rows)).0 += u64::from(terms.terms - count);
            }
            if count == 0 {
                continue;
            }
            if first_rank.saturating_add(count) > self.shards[shard as usize].replied_ranks {
                return Err(Error::bad_input(
                    "far more of the commonest terms have similar hashes than chance can explain; \
                     raise --max-features",
                ));
            }
            let factor = match chosen.runs.last().filter(|it| (it.group, it.rows) == (group, rows))
            {
                Some(same) => same.factor,
                None => groups.map_or(1.0, |it| it.term_factor(group, rows, documents)),
            };
            let first = Feature { number: chosen.features, group, factor };
            chosen.kept.runs.push((shard, KeptRanks { first_rank, count, first }));
            let trends = u32::from(groups.is_some_and(|it| it.has_trend(group)));
            let bins = bins + trends;
            let features = count.max(bins);
            chosen.features = (chosen.features.checked_add(features).filter(|&it| it < u32::MAX))
                .ok_or_else(|| {
                Error::bad_input(
                    "the data has over 4 billion features; keep fewer with --min-count",
                )
            })?;
            chosen.trends.extend((trends > 0).then_some(TrendFeature {
                group,
                feature: chosen.features - 1,
                rows: candidate.own_rows(),
            }));
            push_run(&mut chosen.runs, FeatureRun { features, group, rows, factor });
            let nonzeros = candidate.nonzeros().saturating_mul(count.into());
            let nonzeros = nonzeros.saturating_add(candidate.own_rows() * u64::from(trends));
            chosen.nonzeros = chosen.nonzeros.saturating_add(nonzeros);
            chosen.page_bytes =
                chosen.page_bytes.saturating_add(terms.page_bytes) + u64::from(bins);
            chosen.names.push((
                first.number..chosen.features,
                terms.page_bytes.saturating_add(bins.into()),
            ));
        }
        Ok(chosen)
    }

    /// The features of the vector columns, which have these `bases`.
    fn vector_runs(&self, bases: &[VectorBasis]) -> Vec<FeatureRun> {
        let featuriser = Featuriser::new(&self.options);
        let columns = featuriser.vector_inputs().iter().zip(&self.summary.vectors).zip(bases);
        let runs = self.parent.as_ref().map_or(&[][..], |it| &it.header.contents.runs);
        let earlier = |group| runs.iter().rfind(|it| it.group == group).map_or(0, |it| it.rows);
        Vec::from_iter(columns.map(|((input, column), basis)| FeatureRun {
            features: basis.features(),
            group: input.groups.start as u16,
            rows: column.rows() + earlier(input.groups.start as u16),
            factor: 1.0,
        }))
    }

    fn distinct_terms(&self) -> u64 {
        self.shards.iter().map(|shard| shard.distinct_terms).fold(0, u64::saturating_add)
    }

    /// Estimates how often a new row's term will be unknown, by leaving out each training row in
    /// turn, with its repeats. Without them, a term is known only if it is still common enough to be kept.
    fn term_counts(
        &self,
        chosen: &Chosen,
        groups: Option<&FeatureGroups>,
        stats: &DataStats,
    ) -> TermCounts {
        if let Some(parent) = &self.parent {
            return parent.term_counts(self.all_rows());
        }
        let mut counts = TermCounts { distinct: self.distinct_terms(), ..TermCounts::default() };
        for (&group, &rows) in self.shards.iter().flat_map(|shard| &shard.occurrences) {
            let group = if group == NUMBERED { 0 } else { group };
            let (all, unseen) = counts.occurrences.entry(group).or_default();
            *all = all.saturating_add(rows);
            *unseen = *all;
        }
        let limit = chosen.over_the_limit.map_or(0, |(_, rows)| rows);
        let copies = stats.copies.repeats.max(1).into();
        let mut rows_to_be_known = self.least_rows().max(limit).saturating_add(copies);
        if self.options.copies == Some(CopyKind::Artefacts) {
            // `--min-count` is then of distinct rows, and a term needs one more than that.
            let mean_copies = stats.shape.rows as f64 / stats.distinct_rows() as f64;
            let rows = (self.least_rows() as f64 + 0.5) * mean_copies;
            rows_to_be_known = rows_to_be_known.max(rows.ceil() as u64);
        }
        for run in &chosen.runs {
            let Some((_, unseen)) = counts.occurrences.get_mut(&run.group) else { continue };
            if groups.is_some_and(|groups| groups.bins(run.group) > 0) {
                *unseen = 0;
            } else if run.rows >= rows_to_be_known {
                *unseen = unseen.saturating_sub(run.rows.saturating_mul(run.features.into()));
            }
        }
        for ((run, column), basis) in
            self.vector_runs(&stats.vectors).iter().zip(&self.summary.vectors).zip(&stats.vectors)
        {
            counts.occurrences.insert(run.group, (run.rows, column.unusual_rows(basis)));
        }
        counts
    }

    /// Tells the user how many terms `--max-features` has dropped, if it has dropped any.
    fn limit_warning(&self, chosen: &Chosen) -> Option<String> {
        let (dropped, rows) = chosen.over_the_limit?;
        let (limit, distinct) = (self.options.most_terms(true), self.distinct_terms());
        Some(format!(
            "--max-features kept the {limit} commonest of the data's {distinct} distinct terms. It \
             dropped {dropped} that --min-count would have kept, each in at most {rows} rows"
        ))
    }

    /// Refuses data from which no model could be trained, and options that do not apply to its
    /// kind.
    fn check_trainable(&self) -> Result<()> {
        let Self { summary, options, .. } = self;
        // A line of CSV has no spaces, so it reads as one label, or as a list of them.
        let only_labels = self.distinct_terms() == 0 && !self.is_text();
        let problem = match summary.labels.keys().next() {
            None => "the data has no rows".to_owned(),
            Some(_) if self.is_text() && summary.numeric_rows > 0 => {
                "some files hold raw text and others numbered features; train on one kind".into()
            }
            Some(only) if summary.labels.len() == 1 => {
                format!(
                    "every row has the label `{only}`, and a classifier needs at least two classes"
                )
            }
            Some(_) if only_labels && options.first_label => {
                "no row has a feature, so the file may be CSV; to read a table, name its columns"
                    .into()
            }
            Some(_) if self.is_text() && options.same_indices && !options.remembered => {
                "--same-indices applies to numbered features, not to text or tables".to_owned()
            }
            Some(_) if !self.is_text() && options.max_features.is_some() => {
                "--max-features applies to text and categories, not to numbered features".to_owned()
            }
            Some(_) if self.parent.is_some() => return Ok(()),
            Some(_) => return self.check_no_column_is_empty(),
        };
        Err(Error::bad_input(problem))
    }

    fn check_no_column_is_empty(&self) -> Result<()> {
        let featuriser = Featuriser::new(&self.options);
        let vectors = || featuriser.vector_inputs().iter().zip(&self.summary.vectors);
        let is_filled = |group: usize| {
            self.shards.iter().any(|shard| shard.occurrences.contains_key(&(group as u16)))
                || vectors().any(|(input, column)| input.groups.start == group && column.rows() > 0)
        };
        let has_columns = self.options.has_feature_columns() || self.summary.has_tables;
        match featuriser.inputs().iter().find(|input| !input.groups.clone().any(is_filled)) {
            Some(empty) if self.is_text() => Err(Error::bad_input(match has_columns {
                true => format!("the column `{}` is empty in every row", empty.name),
                false => "the text is empty in every row, so there is nothing to learn from".into(),
            })),
            _ => Ok(()),
        }
    }

    /// Refuses data that has no feature left, or a matrix whose columns' names are missing or
    /// repeated.
    fn check_chosen(&self, chosen: &Chosen) -> Result<()> {
        let names = &self.summary.index_names;
        let mut sorted_names = Vec::from_iter(names.iter());
        sorted_names.sort_unstable();
        let repeated = sorted_names.windows(2).find(|pair| pair[0] == pair[1]);
        let highest_index = self.summary.highest_index;
        let problem = if chosen.features == 0 && self.distinct_terms() > 0 {
            let least_rows = self.least_rows();
            format!(
                "no feature is in {least_rows} rows or more, so none is left; lower --min-count"
            )
        } else if (1..=highest_index).contains(&(names.len() as u64)) {
            format!("feature {highest_index} has no name, but others do; name every column")
        } else if let Some(pair) = repeated {
            format!("two features are called `{}`; rename one of them", pair[0])
        } else {
            return Ok(());
        };
        Err(Error::bad_input(problem))
    }
}

impl NumberedFeatures {
    /// The shards whose indices are needed next, if any are.
    pub fn wanted_shards(&self) -> Option<Range<usize>> {
        let mut terms = 0;
        let has_room = |shard: &&ShardSummary| {
            let before = terms;
            terms += shard.kept_terms();
            before < INDICES_AT_ONCE
        };
        let count = self.counts.shards[self.next_shard..].iter().take_while(has_room).count();
        self.is_searching().then_some(self.next_shard..self.next_shard + count)
    }

    fn is_searching(&self) -> bool {
        self.search.is_searching() || self.seeks_parents_columns
    }

    /// Takes the last section of the result of the first shard that is wanted.
    pub fn add_indices(&mut self, section: &[u8]) -> Result<()> {
        if self.kept_by_shard.is_empty() {
            self.kept_by_shard = self.chosen.kept.by_shard();
        }
        let (shard, kept) =
            (&self.counts.shards[self.next_shard], &self.kept_by_shard[self.next_shard]);
        let (indices, largest) = postcard::from_bytes(section)
            .ok()
            .filter(|it: &Indices| [it.0.len(), it.1.len()] == [shard.kept_terms(); 2])
            .ok_or_else(|| Error::damaged("a shard's indices are damaged"))?;
        // `--max-features` does not apply to numbered features, so each entry is kept whole, or is among the last.
        for (ranks, terms) in kept.iter().zip(&shard.histogram) {
            for (rank, feature) in (ranks.first_rank as usize..).zip(ranks.features()) {
                let (index, largest) = (indices[rank], largest[rank]);
                let rows = terms.rows.saturating_sub(terms.earlier_rows);
                let kept = KeptIndex { index, feature, rows, largest };
                self.counts.parent.iter_mut().for_each(|parent| parent.find(kept));
                if rows > 0 {
                    self.search.add(kept);
                }
            }
        }
        self.next_shard = (self.next_shard + 1) % self.counts.shards.len();
        if self.next_shard == 0 {
            self.search.end_pass(&self.counts.summary);
            self.seeks_parents_columns = false;
        }
        Ok(())
    }

    /// Makes all the passes and finishes, for a caller that has every shard's result at hand.
    /// `indices_of` gives the last section of the result of the shard with that number.
    pub fn finish_with<B: AsRef<[u8]>>(
        mut self,
        indices_of: impl Fn(usize) -> Result<B>,
    ) -> Result<Numbered> {
        while self.is_searching() {
            self.add_indices(indices_of(self.next_shard)?.as_ref())?;
        }
        self.finish()
    }

    /// Makes the catalogue's header. Call it once no shard is wanted.
    pub fn finish(self) -> Result<Numbered> {
        let Self { counts, groups, mut chosen, search, .. } = self;
        let Counts { summary, options, parent, .. } = &counts;
        let map = options.own_label_map.as_ref().unwrap_or(&options.label_map);
        if !summary.evidence.has(Clue::RenamedLabel) && !map.is_empty() {
            let skipped = options.skip_labels.iter().map(String::as_str);
            map.check_renames(Vec::from_iter(summary.labels.keys().chain(skipped)).into_iter())?;
        }
        options.check_skipped_labels(|name| summary.labels.keys().any(|it| it == name))?;
        let mut labels = Vec::from_iter(summary.labels.iter());
        labels.sort_by_cached_key(|(label, _)| label_order(label));
        let classes = labels.iter().map(|(it, sum)| ClassStats::new(it, sum.rows, sum.weight()));
        let mut classes = Vec::from_iter(classes);
        let names: u64 = summary.name_rows.values().sum();
        let name_weight = summary.weights.of_a_name(summary.rows().saturating_sub(names));
        for class in &mut classes {
            // The summary has counted each name with a weight of 1.
            let names = summary.name_rows.get(&class.label_key).map_or(0.0, |&it| it as f64);
            class.weight = class.weight - names + names * f64::from(name_weight);
        }
        check_label_keys(&classes)?;
        // A sketch of only some of a model's rows would mislead its children.
        let sketches = labels.iter().map(|it| it.1.sketch).filter(|_| parent.is_none()).collect();
        let (mut rescaling, ColumnFacts { summaries, mut seen_spreads, dense }) = search.finish();
        let mut vectors: Option<Vec<_>> =
            summary.vectors.iter().map(VectorSummary::basis).collect();
        let mut earlier_rows = Vec::new();
        if let Some(parent) = parent {
            rescaling = groups.is_none().then(|| parent.rescaling(summary.rows()));
            seen_spreads = parent.seen_spreads(seen_spreads);
            vectors = Some(parent.header.stats().vectors.clone());
            earlier_rows = parent.rows_of(labels.iter().map(|it| it.0), options);
        }
        let Rescaling {
            columns,
            norms,
            filled_nonzeros,
            muted,
            limits,
            unclamped_ratios,
            warning,
            absences,
        } = rescaling.map(|it| it.number_absences(chosen.features)).unwrap_or_else(|| {
            // Most rows of text and of tables are scaled to much the same length.
            Rescaling::none(groups.as_ref().map_or(summary.row_norms(), |groups| {
                let norm = groups.typical_norm().into();
                RowNorms { typical: norm, long: groups.long_norm().into(), mean: norm }
            }))
        });
        let nonzeros = chosen.nonzeros.saturating_add(filled_nonzeros);
        let is_uncounted =
            |group| groups.as_ref().is_some_and(|it| it.is_characters(group) || it.bins(group) > 0);
        let counted = chosen.runs.iter().filter(|run| !is_uncounted(run.group));
        let vectors = vectors
            .filter(|bases| bases.iter().all(VectorBasis::is_sound))
            .ok_or_else(|| Error::damaged("the sample of the vectors is damaged"))?;
        let texts = Vec::from_iter(groups.iter().flat_map(|it| it.texts()).map(|it| it.start));
        let blank = (0..).zip(classes.iter().map(|it| summary.blank_rows.get(&it.label_key)));
        let blank_rows = BlankRows {
            feature: texts.first().map(|_| chosen.features),
            count: summary.blank_rows.values().sum(),
            by_class: blank.filter_map(|(class, rows)| Some((class, *rows?))).collect(),
        };
        let shape = Shape::new(
            summary.rows(),
            nonzeros,
            chosen.features + absences.len() as u32 + texts.len() as u32,
            classes.len() as u32,
        )
        .with_vectors(vectors.iter().map(VectorBasis::features).sum(), vectors.len() as u32);
        let copy_counts = counts.copies();
        let [repeats, fewest_repeats] = copy_counts.repeats_given(options.copies);
        let copies = Copies {
            repeats,
            fewest_repeats,
            recurrence: match options.copies {
                Some(_) => Default::default(),
                None => summary.recurrence.recurrence(&copy_counts, shape),
            },
            distinct_rows: copy_counts.distinct_rows(),
            vectors: summary.vectors.iter().map(|it| [it.rows(), it.distinct()]).collect(),
            former_weights: [0.0; 2],
            weights: summary.weights.histogram(summary.rows().saturating_sub(names), names),
        };
        let mut stats = DataStats {
            shape,
            typical_norm: norms.typical,
            long_norm: norms.long,
            mean_norm_ratio: norms.mean / norms.typical,
            row_length: counted.map(|run| run.rows as f64 * f64::from(run.features)).sum::<f64>()
                / counts.all_rows() as f64,
            has_bins: groups.as_ref().is_some_and(FeatureGroups::has_bins),
            classes,
            columns,
            muted,
            limits,
            unclamped_ratios,
            summaries,
            seen_spreads,
            vectors,
            copies,
            former_collinearity: 0.0,
            whitening: Default::default(),
            blank_rows,
            table: groups.as_ref().map_or_else(Vec::new, |it| {
                it.table(chosen.runs.iter().map(|it| (it.group, it.features)))
            }),
            text_columns: groups
                .as_ref()
                .map(|it| it.text_columns(chosen.runs.iter().map(|it| (it.group, it.features))))
                .unwrap_or_default(),
            number_features: groups.as_ref().map_or_else(Vec::new, |it| {
                it.number_features(chosen.runs.iter().map(|it| (it.group, it.features)))
            }),
            tried: Default::default(),
            earlier_rows,
            copy_kind: options.copies,
            frequency_steps: frequency_steps(&chosen.runs),
        };
        match &groups {
            Some(groups) => dense::whiten_trends(&mut stats, summary, groups, &chosen.trends),
            None => dense::whiten_numbered(&mut stats, summary, &dense),
        }

        // The names of a vector's features and of the text's presence are empty, and take a byte. An absence's takes up to nine.
        let added_bytes =
            u64::from(stats.shape.vector_features) + 9 * absences.len() as u64 + texts.len() as u64;
        chosen.runs.extend(absences.iter().map(|absence| FeatureRun::of_absence(absence.rows)));
        chosen.runs.extend(texts.iter().copied().map(FeatureRun::of_text_presence));
        let indices = absences.iter().map(|it| it.index).chain(texts.iter().map(|_| 0));
        let absences = (chosen.features..).zip(indices).collect();
        chosen.runs.extend(counts.vector_runs(&stats.vectors));
        (chosen.features, chosen.page_bytes) =
            (stats.shape.features, chosen.page_bytes + added_bytes);
        let (most_page_bytes, row_spread) =
            (chosen.most_page_bytes() + added_bytes, summary.squared_lengths.isqrt());
        let terms_per_kib = rotamax_features::ReadingNeeds::terms_per_kib(options);
        let mut report = summary.report(options);
        report.chosen_features = options.features_were_chosen.then(|| options.text_feature_flags());
        report.warnings.extend(summary.labels.look_alike_warning());
        report.warnings.extend(summary.check_label_names(options, counts.parent.is_some())?);
        report.warnings.extend(counts.limit_warning(&chosen).into_iter().chain(warning));
        let contents = Contents {
            stats: stats.clone(),
            labels: labels.into_iter().map(|(label, _)| label.to_owned()).collect(),
            term_counts: counts.term_counts(&chosen, groups.as_ref(), &stats),
            groups: groups.clone(),
            runs: chosen.runs,
        };
        let has_number_labels = counts.summary.has_number_labels(options);
        let mut options = options.for_model(counts.is_text());
        // See `CatalogueHeader::start_from`.
        (options.same_indices, options.matrix_width) = (false, 0);
        options.vector_lengths = stats.vectors.iter().map(|it| it.length() as u32).collect();
        options.nan_is_missing = has_number_labels;
        options.had_header =
            summary.has_tables && counts.is_text() && !options.has_feature_columns();
        options.had_values = summary.lists.is_some_and(|it| it.values);
        let had_indices = summary.lists.is_some_and(|it| it.indices);
        options.indexed_width =
            if had_indices { summary.highest_index.saturating_add(1) } else { 0 };
        let row_set = counts.row_set();
        let (runs, keys) = runs_and_keys(&chosen.kept, |shard| &counts.shards[shard].first_keys);
        let row_sample =
            if counts.parent.is_none() { counts.summary.row_sample } else { Default::default() };
        let (index_names, inherited) = (counts.summary.index_names, Default::default());
        let mut column_types = counts.summary.column_types;
        if let Some(parent) = &counts.parent {
            CellTypes::merge_columns(&mut column_types, &parent.header.column_types);
        }
        let header = CatalogueHeader {
            options,
            index_names,
            inherited,
            contents,
            column_types,
            sketches,
            row_sample,
            row_set,
            has_earlier_blocks: false,
            hash_of_rows: Some(counts.summary.hash_of_rows),
        };
        let (rule, features) = (header.options.term_rule(), stats.shape.features);
        let term_table = groups.clone().map_or_else(Vec::new, |groups| {
            TermTable::to_bytes(&TableHead { groups, rule, features, runs }, &keys)
        });
        let numbering = Numbering {
            stats,
            groups,
            term_rule: rule,
            table_terms: keys.len() as u32,
            absences,
            name_weight,
            kept: chosen.kept,
        };
        Ok(Numbered {
            header,
            page_bytes: chosen.page_bytes,
            most_page_bytes,
            row_spread,
            terms_per_kib,
            numbering,
            term_table_memory_bytes: TermTable::memory_bytes(term_table.len(), keys.len()),
            term_table,
            report,
        })
    }
}

/// The sort key of a label, which puts integers first and in numeric order. The sort is stable and
/// starts from byte order, which therefore breaks ties.
fn label_order(label: &str) -> (bool, i128) {
    label.parse().map_or((true, 0), |number| (false, number))
}

/// Fails if two labels have the same hash, because a chunk's rows name their labels by that hash.
fn check_label_keys(classes: &[ClassStats]) -> Result<()> {
    let mut keys = Vec::from_iter(classes.iter().map(|class| class.label_key));
    keys.sort_unstable();
    match keys.is_sorted_by(|a, b| a < b) {
        true => Ok(()),
        false => Err(Error::bad_input("two different labels have the same hash; rename one")),
    }
}
