//! Judges how each numbered column has changed between a parent model's rows and its child's.
//!
//! A column that stays in the parent's range keeps the parent's scale. One that the parent never saw
//! vary takes the child's. One that has moved or grown too far is learnt afresh.

use rotamax_algorithm::{
    Column, ColumnSummary, DataStats, InheritedColumns, Limit, MutedColumns, Pace, Schedule,
    SeenSpread, nearest_power_of_two,
};
use rotamax_features::{CatalogueHeader, NO_MATCH};
use rotamax_ingest::rows_per_sampled_row;

use super::column_range::{ColumnRange, LEAST_FULL_SIZE};

/// A child's limit is like its parent's unless it is this many times as wide.
const LIKE_WIDTH: f32 = 8.0;
/// Without such a limit, or with a `C` of its own, a child does not inherit a column if the whole of the
/// parent's range is under this share of a usual value for it. The column's weights are then over 100 times
/// as large as others.
const LEAST_INHERITED_WIDTH: f64 = 1.0 / 8.0;
/// Ingest gives a dense column that is narrower than this a limit, if it has this many rows. So if the
/// child has left the parent's range and has no like limit, it has large values, and the column is not inherited.
const LEAST_UNLIMITED_WIDTH: f64 = 1.0;
const LEAST_LIMITED_ROWS: u64 = 32;
/// A column that either does not clamp is not inherited if its size has grown by the first factor,
/// or its centre has moved by the second times its size. journal/bugs/changed-column-wrecks-a-warm-start.md
/// has the measurements.
const MOST_GROWTH: f64 = 64.0;
const MOST_SHIFT: f64 = 4.0;
/// The same move counts for a column that both clamp, unless its size has fallen by more than this. One
/// narrow week may lie anywhere in the parent's range.
const MOST_NARROWING: f64 = 4.0;
/// If the child has values enough of a column and yet no limit for it, they may be of the usual size. The
/// parent's limit is then widened to this many times that.
const USUAL_REACH: f64 = 4.0;
/// Ingest sums up no column that has fewer values than this.
const LEAST_SUMMED_UP_ROWS: u64 = 16;
/// A parent records no spread for a sparse column, or if it is of release 0.3.0 or before. If more columns
/// than this have become tiny at once, it has probably not seen their true size.
const MOST_NARROW_COLUMNS: usize = 4;
/// A job keeps its data's factor for a column unless another is this many times as large or as small.
const LEAST_CHANGE_OF_FACTOR: f32 = 4.0;
/// Nor does it change a factor by more than this, which keeps the ratio within an `f32`.
const MOST_CHANGE_OF_FACTOR: f64 = (1_u64 << 60) as f64;

/// What the catalogues of a parent and of its child say about their columns.
#[derive(Clone, Debug)]
pub(super) struct ColumnChanges {
    /// The limits of the parent model, and those of the child's data.
    parent_limits: Vec<Limit>,
    child_limits: Vec<Limit>,
    parent_columns: Vec<Column>,
    child_columns: Vec<Column>,
    parent_spreads: Vec<SeenSpread>,
    /// The size of a usual value in the child's example blocks, and in the parent's.
    usual_value: f64,
    parent_usual_value: f64,
    /// See [`DataStats::typical_norm`]. It is the child's.
    typical_norm: f64,
    child_rows: u64,
    /// Whether ingest has given the child the parent's own columns and limits, because its rows are added.
    has_parents_columns: bool,
    /// How many of the child's features, from the commonest, are in every row, in
    /// [`LEAST_LIMITED_ROWS`] and in [`LEAST_SUMMED_UP_ROWS`].
    full_features: u32,
    measured_features: u32,
    summed_up_features: u32,
    /// How many of the parent's features are in every one of its rows.
    parent_full_features: u32,
    /// How many of them its ingest saw enough of to have scaled them up, had they been tiny.
    parent_measured_features: u32,
}

impl ColumnChanges {
    pub fn new(child: &CatalogueHeader, parent: &CatalogueHeader) -> Self {
        let parent_full_features = parent.features_in(parent.stats().all_rows());
        let least_rows = LEAST_LIMITED_ROWS * rows_per_sampled_row(parent.stats().shape);
        let parent_measured_features = parent.features_in(least_rows);
        let (stats, parent) = (child.stats(), parent.stats());
        Self {
            parent_limits: parent.limits.clone(),
            parent_columns: parent.columns.clone(),
            parent_spreads: parent.seen_spreads.clone(),
            child_columns: stats.columns.clone(),
            child_limits: stats.limits.clone(),
            usual_value: usual_value(stats),
            parent_usual_value: usual_value(parent),
            typical_norm: stats.typical_norm,
            child_rows: stats.shape.rows,
            has_parents_columns: !stats.earlier_rows.is_empty(),
            full_features: child.features_in(stats.shape.rows),
            measured_features: child.features_in(LEAST_LIMITED_ROWS),
            summed_up_features: child.features_in(LEAST_SUMMED_UP_ROWS),
            parent_full_features,
            parent_measured_features,
        }
    }

    /// The memory that its lists take.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Limit>() * (self.parent_limits.len() + self.child_limits.len())
            + size_of::<Column>() * (self.parent_columns.len() + self.child_columns.len())
            + size_of_val(&self.parent_spreads[..])
    }

    /// Whether [`Self::inherited`] may find any, for a child with these `stats`.
    pub fn may_give_columns(&self, stats: &DataStats) -> bool {
        !self.has_parents_columns && (!self.parent_limits.is_empty() || !stats.summaries.is_empty())
    }

    /// See [`super::Inheritance::columns`]. `child_features` has the child's feature for each of the parent's.
    pub fn inherited(
        &self,
        child_features: &[u32],
        schedule: &Schedule,
        stats: &DataStats,
    ) -> InheritedColumns {
        let mut inherited = InheritedColumns::default();
        if !self.may_give_columns(stats) {
            return inherited;
        }
        let shared = (0..).zip(child_features).filter(|&(_, &feature)| feature != NO_MATCH);
        let is_wanted = |&(old, &feature): &(u32, &u32)| {
            find(&stats.summaries, feature, |it| it.feature).is_some()
                || find(&self.parent_limits, old, |it| it.feature).is_some()
        };
        let mut shared = Vec::from_iter(shared.filter(is_wanted).map(|(old, &new)| (old, new)));
        shared.sort_unstable_by_key(|&(_, feature)| feature);
        let shrinkage = self.shrinkage(&shared, stats);
        let mut without_zero = self.child_limits.iter().filter(|it| it.excludes_zero()).count();
        let is_newly_tiny = |pair| self.is_newly_tiny(pair, stats, shrinkage);
        let are_many = shared.iter().filter(|&&it| is_newly_tiny(it)).count() > MOST_NARROW_COLUMNS;
        for &(parent_feature, feature) in &shared {
            let seen =
                find(&self.parent_spreads, parent_feature, |it| it.feature).map(|it| it.spread);
            let has_no_scale = match seen {
                Some(seen) => f64::from(seen) < LEAST_FULL_SIZE * self.parent_usual_value,
                None => are_many || parent_feature >= self.parent_measured_features,
            };
            if has_no_scale && is_newly_tiny((parent_feature, feature)) {
                continue;
            }
            let summary = find(&stats.summaries, feature, |it| it.feature);
            let limit =
                match self.continued(schedule, (parent_feature, feature), summary, shrinkage) {
                    Some((column, pace, limit)) => {
                        inherited.columns.push(column);
                        inherited.paces.push(pace);
                        let seen = seen.unwrap_or(self.parent_range(parent_feature).size() as f32);
                        let own = find(&stats.seen_spreads, feature, |it| it.feature);
                        let spread = own.map_or(seen, |own| own.spread.max(seen));
                        inherited.seen_spreads.push(SeenSpread { feature, spread });
                        limit
                    }
                    None => self.limit_of_changed(schedule, parent_feature, feature),
                };
            let Some(mut limit) = limit else { continue };
            let own = find(&self.child_limits, feature, |limit| limit.feature);
            if limit.excludes_zero() && own.is_none() {
                without_zero += 1;
                // Training does not clamp the zero of a row that lacks the column, so predictions must not.
                if without_zero > Limit::most_without_zero(stats.row_length)
                    || feature >= self.full_features
                {
                    (limit.low, limit.high) = (limit.low.min(0.0), limit.high.max(0.0));
                }
            }
            let old = find(&self.parent_limits, parent_feature, |limit| limit.feature);
            let of_parent = old.and_then(|it| it.missing).filter(|_| limit.excludes_zero());
            limit.missing = own.and_then(|it| it.missing).or(of_parent);
            limit.absence = own.and_then(|it| it.absence);
            inherited.limits.push(limit);
        }
        inherited
    }

    /// If every one of the `shared` columns has shrunk, the user has changed the units of whole rows. This
    /// returns the factor by which they have, and otherwise 1.
    fn shrinkage(&self, shared: &[(u32, u32)], stats: &DataStats) -> f64 {
        let ratio = |&(parent_feature, feature): &(u32, u32)| {
            let summary = find(&stats.summaries, feature, |it| it.feature)?;
            Some(f64::from(summary.spread) / self.parent_range(parent_feature).size())
        };
        let ratios = Vec::from_iter(shared.iter().filter_map(ratio));
        let largest = ratios.iter().copied().fold(0.0, f64::max);
        if ratios.len() > 1 && largest > 0.0 { largest.min(1.0) } else { 1.0 }
    }

    /// Whether the child has found a column tiny that the parent has neither scaled nor limited. This week
    /// is narrow, or else the parent never saw the column vary. A muted column does not count,
    /// because the child has nothing to learn from it.
    fn is_newly_tiny(
        &self,
        (parent_feature, feature): (u32, u32),
        stats: &DataStats,
        shrinkage: f64,
    ) -> bool {
        let tiny = LEAST_FULL_SIZE * self.parent_usual_value * shrinkage;
        let is_muted = |muted: &MutedColumns| find(&muted.ratios, feature, |it| it.0).is_some();
        find(&self.parent_limits, parent_feature, |it| it.feature).is_none()
            && !stats.muted.as_ref().is_some_and(is_muted)
            && find(&self.parent_columns, parent_feature, |it| it.feature)
                .is_none_or(|it| it.factor == 1.0)
            && find(&self.child_limits, feature, |it| it.feature).is_some()
            && find(&stats.summaries, feature, |it| it.feature)
                .is_some_and(|it| f64::from(it.spread) < tiny)
    }

    fn parent_range(&self, parent_feature: u32) -> ColumnRange {
        let column = find(&self.parent_columns, parent_feature, |column| column.feature);
        let limit = find(&self.parent_limits, parent_feature, |limit| limit.feature);
        ColumnRange::of_model(column, limit, self.parent_usual_value)
    }

    /// If the child's values of a column lie in the parent's range, this gives the column the units and
    /// the limit that suit both, and its pace. It returns `None` if they do not, or if
    /// there is nothing to change.
    fn continued(
        &self,
        schedule: &Schedule,
        (parent_feature, feature): (u32, u32),
        summary: Option<ColumnSummary>,
        shrinkage: f64,
    ) -> Option<(Column, Pace, Option<Limit>)> {
        let (old, usual) = (self.parent_range(parent_feature), self.usual_value);
        let own = find(&self.child_columns, feature, |it| it.feature).unwrap_or(unchanged(feature));
        let own_limit = find(&self.child_limits, feature, |limit| limit.feature);
        let old_limit = find(&self.parent_limits, parent_feature, |limit| limit.feature);
        let is_limited = own_limit.is_some() || old_limit.is_some();
        // A few values show nothing. They are clamped, so they cannot be far from the parent's.
        let few = ColumnSummary { feature, centre: old.centre(), spread: 0.0, effect: 0.0 };
        let summary = summary.or((feature >= self.summed_up_features).then_some(few))?;
        let is_too_penalised = !schedule.has_room_for_tiny_columns()
            && old_limit.is_some_and(|it| {
                self.has_left_limit(schedule, schedule.column(feature).unwrap_or(own), it, false)
            });
        if is_too_penalised || !(is_limited || summary.centre != 0.0) || usual <= 0.0 {
            return None;
        }
        if schedule.has_room_for_tiny_columns()
            && self.has_clamped_column_moved(parent_feature, feature)
        {
            return None;
        }
        let range = old.continued(summary, shrinkage)?;

        let may_move = own.centre == 0.0 && feature < self.full_features;
        let centre = if may_move { summary.centre } else { own.centre };
        let offset = f64::from(summary.centre) - f64::from(centre);
        let spread = f64::from(summary.spread);
        let spread = (spread * spread + offset * offset).sqrt();
        // The step was chosen for the rows as they are stored, so they must get hardly any longer.
        let most = if is_limited { LEAST_FULL_SIZE * usual / spread } else { 0.0 };
        let factor =
            changed_factor(own.factor, (usual / range.size()).min(most.max(own.factor.into())));
        let ratio = range.trust(summary);
        // A column learns in proportion to the square of its size, and must not forget faster than that.
        let fullness = spread * f64::from(factor) / (LEAST_FULL_SIZE * usual);
        let share = fullness * f64::from(ratio);
        let pace = Pace { ratio, penalty_share: (share * share).min(1.0) as f32 };
        let is_needed = is_limited || factor != own.factor || fullness < 1.0;
        let limit = is_limited.then(|| range.limit(feature, own_limit));
        let column = Column { feature, centre, factor };
        (is_needed && (factor * ratio).is_normal()).then_some((column, pace, limit))
    }

    /// The limit of a column that has left the parent's range, or may have. It is the parent's if the
    /// weights are inherited, and the child's data gives none.
    fn limit_of_changed(
        &self,
        schedule: &Schedule,
        parent_feature: u32,
        feature: u32,
    ) -> Option<Limit> {
        let Limit { mut low, mut high, .. } =
            find(&self.parent_limits, parent_feature, |it| it.feature)?;
        if find(&self.child_limits, feature, |limit| limit.feature).is_some()
            || self.stand_in(schedule, parent_feature, feature).is_some()
        {
            return None;
        }
        if feature < self.measured_features {
            let own = find(&self.child_columns, feature, |column| column.feature);
            let Column { centre, factor, .. } = own.unwrap_or(unchanged(feature));
            let reach = (USUAL_REACH * self.usual_value / f64::from(factor)) as f32;
            low = low.min(centre - reach).max(f32::MIN);
            high = high.max(centre + reach).min(f32::MAX);
        }
        Some(Limit { feature, low, high, missing: None, absence: None })
    }

    /// If a feature's weights would wreck the child, or it lacks a column that the parent has centred,
    /// this returns the value at which they go into the intercepts instead.
    pub fn stand_in(&self, schedule: &Schedule, parent_feature: u32, feature: u32) -> Option<f32> {
        if self.has_parents_columns || schedule.has_inherited_column(feature) {
            return None;
        }
        let old = find(&self.parent_columns, parent_feature, |column| column.feature);
        let old = old.unwrap_or(unchanged(parent_feature));
        if feature == NO_MATCH {
            // The parent knows what a zero means if some of its own rows had one, as with a flag.
            let knows_zero = || {
                parent_feature >= self.parent_full_features
                    && self.parent_range(parent_feature).contains(0.0)
            };
            return (old.centre != 0.0 && !knows_zero()).then_some(old.centre);
        }
        let own = schedule.column(feature).unwrap_or(unchanged(feature));
        let is_unsound = match find(&self.parent_limits, parent_feature, |limit| limit.feature) {
            Some(limit) => {
                let is_limited = find(&self.child_limits, feature, |it| it.feature).is_some();
                self.has_left_limit(schedule, own, limit, old.centre != 0.0)
                    || (!is_limited && self.has_grown_or_moved(own, old))
                    || (schedule.has_room_for_tiny_columns()
                        && self.has_clamped_column_moved(parent_feature, feature))
            }
            None => self.has_grown_or_moved(own, old),
        };
        is_unsound.then_some(old.centre)
    }

    /// Whether the parent's limit, `old`, is too narrow for the child's column, or lies elsewhere. The
    /// weights are sound only within it.
    fn has_left_limit(
        &self,
        schedule: &Schedule,
        column: Column,
        old: Limit,
        is_dense: bool,
    ) -> bool {
        let width = old.high - old.low;
        let own = find(&self.child_limits, column.feature, |limit| limit.feature);
        let is_alike = own.is_some_and(|own| own.high - own.low < LIKE_WIDTH * width);
        let has_moved = own.is_some_and(|own| own.low > old.high || own.high < old.low);
        // The exact recipe keeps its data's units, so it comes here with a constant column too.
        let is_in_place = column.centre == 0.0 || (old.low..=old.high).contains(&column.centre);
        let may_be_constant =
            schedule.layout().exact && own.is_none() && column.factor >= 1.0 && is_in_place;
        let least_width = if is_alike && schedule.has_room_for_tiny_columns() {
            0.0
        } else if !is_alike && !may_be_constant && is_dense && self.child_rows >= LEAST_LIMITED_ROWS
        {
            LEAST_UNLIMITED_WIDTH
        } else {
            LEAST_INHERITED_WIDTH
        };
        let seen_width = f64::from(width) * f64::from(column.factor);
        has_moved || seen_width < least_width * self.usual_value
    }

    /// Whether the child's column is far larger than the parent's, or lies far from it.
    fn has_grown_or_moved(&self, own: Column, old: Column) -> bool {
        // These are the sizes that count as usual in the column, in the user's units.
        let own_size = self.usual_value / f64::from(own.factor);
        let old_size = self.parent_usual_value / f64::from(old.factor);
        let shift = (f64::from(own.centre) - f64::from(old.centre)).abs();
        // A column that is not centred may be anywhere, unless a typical row is too short to have it there.
        let stored = find(&self.child_columns, own.feature, |column| column.feature);
        let old_value = f64::from(old.centre) * stored.map_or(1.0, |it| f64::from(it.factor));
        let is_placed = own.centre != 0.0 || old_value * old_value > 2.0 * self.typical_norm;
        (own.factor < 1.0 && own_size > MOST_GROWTH * old_size)
            || (is_placed && shift > MOST_SHIFT * old_size)
    }

    /// Whether a column that both clamp has moved as a whole, as an unclamped one must to be left out.
    fn has_clamped_column_moved(&self, parent_feature: u32, feature: u32) -> bool {
        let limit = find(&self.child_limits, feature, |it| it.feature);
        let column = find(&self.child_columns, feature, |it| it.feature);
        if limit.is_none()
            || column.is_none_or(|it| it.centre == 0.0)
            || find(&self.parent_limits, parent_feature, |it| it.feature).is_none()
        {
            return false;
        }
        let own = ColumnRange::of_model(column, limit, self.usual_value);
        let old = self.parent_range(parent_feature);
        let shift = (f64::from(own.centre()) - f64::from(old.centre())).abs();
        shift > MOST_SHIFT * old.size() && MOST_NARROWING * own.size() >= old.size()
    }
}

/// The power of two that is nearest to `wanted`, or the data's `own` factor if that is near enough.
fn changed_factor(own: f32, wanted: f64) -> f32 {
    let change =
        (wanted / f64::from(own)).clamp(1.0 / MOST_CHANGE_OF_FACTOR, MOST_CHANGE_OF_FACTOR);
    let change = nearest_power_of_two(change);
    if change.max(1.0 / change) < LEAST_CHANGE_OF_FACTOR { own } else { own * change }
}

/// A column that is neither centred nor scaled.
fn unchanged(feature: u32) -> Column {
    Column { feature, centre: 0.0, factor: 1.0 }
}

/// The size of a usual value in a data set's example blocks.
fn usual_value(stats: &DataStats) -> f64 {
    let row_nonzeros = (stats.shape.nonzeros as f64 / stats.shape.rows as f64).max(1.0);
    (stats.typical_norm / row_nonzeros).sqrt()
}

/// The entry for `feature` in a list that is in order of feature.
fn find<T: Copy>(list: &[T], feature: u32, feature_of: impl FnMut(&T) -> u32) -> Option<T> {
    list.binary_search_by_key(&feature, feature_of).ok().map(|place| list[place])
}
