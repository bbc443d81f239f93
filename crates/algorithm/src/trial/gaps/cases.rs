//! Scores held-out rows as they are, and with random sets of their columns taken out. Each of those is a *case*.

use std::ops::Range;

use rotamax_base::Result;
use rotamax_kernel::{hash_words, mix, scale_hash};

use super::super::{batch::Batch, fold::Fold, losses, sample::SampledRow};
use crate::{ClassBlock, DataStats, MissingTexts};

/// There are at most this many cases, with this many scores together.
const MOST_CASES: usize = 1 << 14;
const MOST_SCORES: usize = 1 << 20;

/// There are at most about this many triples of a case, a column that it lacks and a class.
const MOST_WORK: usize = 1 << 22;

/// A row gives at most this many cases beside its own.
const MOST_DRAWS: usize = 16;

/// One row in this many is kept out of the fit of the classes' shifts, to check them on.
const ROWS_PER_CHECKED_ROW: u64 = 3;

/// The memory that the cases of this many `rows` and `classes` take, with their fit.
pub(in crate::trial) fn memory_bytes(rows: u64, classes: u32) -> u64 {
    let cases = (rows * (1 + MOST_DRAWS as u64)).min(MOST_CASES as u64);
    4 * (cases * u64::from(classes)).min(MOST_SCORES as u64) + 112 * cases
}

/// The columns that a row may lack: those of a table, or else its texts.
pub(super) struct Columns<'a> {
    stats: &'a DataStats,
    /// Each run of features, in order, with its column. The texts are followed by the number columns beside them.
    runs: Vec<(Range<u32>, usize)>,
    /// The columns that can get an allowance.
    tried: Vec<u16>,
}

impl<'a> Columns<'a> {
    pub fn of(stats: &'a DataStats) -> Self {
        let (table, texts) = (&stats.table, &stats.text_columns);
        let columns = table.iter().map(|it| &it.features).chain(&texts.features).enumerate();
        let runs = columns.flat_map(|(at, runs)| runs.iter().map(move |it| (it.clone(), at)));
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|it| it.0.start);
        // A number column with one bin only says whether it is missing.
        let of_table = (0..).zip(table).filter(|it| it.1.bins.len() != 1).map(|it| it.0);
        Self { stats, runs, tried: of_table.chain(0..texts.claims.len() as u16).collect() }
    }

    pub fn count(&self) -> usize {
        self.stats.table.len() + self.stats.text_columns.claims.len()
    }

    pub fn of_feature(&self, feature: u32) -> Option<usize> {
        let (run, column) = self.runs.get(self.runs.partition_point(|it| it.0.end <= feature))?;
        run.contains(&feature).then_some(*column)
    }

    /// The columns that the draw with this `key` takes out of a row. Half of the draws take one, and the rest any number.
    fn draw(&self, key: u64) -> Vec<u16> {
        let mut columns = self.tried.clone();
        let count = if key & 1 == 0 { 0 } else { scale_hash(key, columns.len() as u64) };
        columns.sort_by_cached_key(|&it| mix(key.wrapping_add(it.into())));
        columns.truncate(1 + count as usize);
        columns
    }

    /// Makes a row into what a query without the `taken` columns would be. Returns all the columns that it then
    /// lacks, or `None` if it is blank.
    fn take_out(&self, taken: &[u16], nonzeros: &mut Vec<(u32, f32)>) -> Option<Vec<u16>> {
        let (texts, mut has) = (&self.stats.text_columns, vec![false; self.count()]);
        has.resize(has.len().max(texts.features.len()), false);
        nonzeros.retain(|&(feature, _)| {
            let Some(column) = self.of_feature(feature) else { return true };
            has[column] = !taken.contains(&(column as u16));
            has[column]
        });
        if let Some(first) = self.stats.blank_rows.feature {
            if nonzeros.is_empty() {
                return None;
            }
            let (has_texts, has_numbers) = has.split_at(texts.claims.len());
            let claims = has_texts.iter().zip(&texts.claims).map(|(has, &it)| (!has).then_some(it));
            let numbers = has_numbers.iter().filter(|&&it| it).count();
            let missing = MissingTexts::new(claims, numbers, false);
            nonzeros.iter_mut().for_each(|it| it.1 *= missing.factor());
            nonzeros.extend(missing.nonzeros(first));
        }
        Some(self.tried.iter().copied().filter(|&it| !has[usize::from(it)]).collect())
    }
}

/// One held-out row, with some gaps.
pub(super) struct Case {
    pub class: usize,
    /// The number of its fold.
    pub fold: usize,
    /// It is 1 on average.
    pub weight: f64,
    pub odds_compression: f32,
    /// The columns that it lacks.
    pub gaps: Vec<u16>,
    /// Whether it has no gaps but the row's own.
    pub is_real: bool,
    /// Whether it is one of those on which the classes' shifts are checked.
    pub is_checked: bool,
}

/// The cases of some folds.
pub(super) struct Cases {
    pub cases: Vec<Case>,
    /// Each case's score for each class.
    pub scores: Vec<f32>,
    pub classes: usize,
    pub columns: usize,
    pub folds: usize,
}

impl Cases {
    /// Scores cases with the model that `fit` makes for each of the `folds`.
    pub fn of<'a>(
        folds: &[Fold<'a>],
        columns: &Columns,
        mut fit: impl FnMut(usize, Fold<'a>) -> Result<Vec<ClassBlock>>,
    ) -> Result<Self> {
        let (classes, tried) = (columns.stats.shape.classes as usize, columns.tried.len());
        let mut all = Self {
            cases: vec![],
            scores: vec![],
            classes,
            columns: columns.count(),
            folds: folds.len(),
        };
        let most = MOST_CASES.min(MOST_SCORES.min(MOST_WORK / (1 + tried / 4)) / classes);
        for (number, &fold) in folds.iter().enumerate().filter(|_| tried > 0) {
            let (blocks, most) = (fit(number, fold)?, most / folds.len());
            let draws = (most / fold.held_out().count()).saturating_sub(1).max(3);
            let draws = draws.min(MOST_DRAWS).min(2 * tried - 1);
            let rows = fold.held_out().take(most / (1 + draws)).enumerate();
            let with_draws = |(place, row): (usize, &'a SampledRow<'a>)| {
                let key = move |draw: usize| hash_words(&[row.draw, place as u64, draw as u64]);
                let taken = (0..draws).map(move |draw| columns.draw(key(draw)));
                std::iter::once(Vec::new()).chain(taken).map(move |taken| (row, taken))
            };
            let mut drawn = rows.flat_map(with_draws).peekable();
            while drawn.peek().is_some() {
                all.add_batch(&mut drawn, (number, fold, columns), &blocks)?;
            }
        }
        let mean = all.cases.iter().map(|it| it.weight).sum::<f64>() / all.cases.len() as f64;
        all.cases.iter_mut().for_each(|it| it.weight /= mean);
        Ok(all)
    }

    /// Adds some of the `drawn` rows, each without the columns that come with it.
    fn add_batch<'a>(
        &mut self,
        drawn: impl Iterator<Item = (&'a SampledRow<'a>, Vec<u16>)>,
        (number, fold, columns): (usize, Fold, &Columns),
        blocks: &[ClassBlock],
    ) -> Result<()> {
        let (stats, first, mut batch) = (columns.stats, self.cases.len(), Batch::default());
        let limits = Batch::limits(stats, &stats.limits);
        for (row, taken) in drawn {
            let mut nonzeros = Batch::sparse_nonzeros(row, stats, &limits);
            let Some(gaps) = columns.take_out(&taken, &mut nonzeros) else { continue };
            let scale = batch.push((row, nonzeros), stats, &blocks[0]);
            self.cases.push(Case {
                class: row.row.class as usize,
                fold: number,
                weight: fold.weight_in_judging(row),
                odds_compression: scale.odds_compression,
                gaps,
                is_real: taken.is_empty(),
                is_checked: mix(row.draw ^ 1).is_multiple_of(ROWS_PER_CHECKED_ROW),
            });
            if batch.bytes() >= losses::BATCH_BYTES {
                break;
            }
        }
        self.scores.resize(self.cases.len() * self.classes, 0.0);
        for block in blocks {
            let of_cases = self.scores[first * self.classes..].chunks_mut(self.classes);
            for (to, scores) in of_cases.zip(batch.scores(block)?) {
                block.classes().iter().zip(scores).for_each(|(&class, it)| to[class as usize] = it);
            }
        }
        Ok(())
    }
}
