//! Makes a warm start's first weights from those of a parent model, matching classes by label and
//! features by name.

use rotamax_algorithm::{
    Calibration, ClassBlock, Column, DataStats, LANES, Limit, ParentBlock, Schedule, Shape,
};
use rotamax_base::{Error, Result};
use rotamax_data::{Catalogue, CatalogueHeader, NO_MATCH};

use crate::Weights;

/// A child's limit is like its parent's unless it is this many times as wide.
const LIKE_WIDTH: f32 = 8.0;
/// Without such a limit, or with a `C` of its own, a child does not inherit a column if the whole of the
/// parent's range is under this share of a usual value for it. The column's weights are then over 100 times
/// as large as others.
const LEAST_INHERITED_WIDTH: f64 = 1.0 / 8.0;
/// Ingest gives a dense column that is narrower than this a limit, if it has this many rows. So if the
/// child's limit for one is far wider, it has large values there, and the column is not inherited. If it has
/// none, the column may just as well be constant, so it is inherited with the parent's limit as it is.
const LEAST_UNLIMITED_WIDTH: f64 = 1.0;
const LEAST_LIMITED_ROWS: u64 = 32;
/// A column that either does not clamp is not inherited if its size has grown by the first factor,
/// or its centre has moved by the second times its size. journal/bugs/changed-column-wrecks-a-warm-start.md
/// has the measurements.
const MOST_GROWTH: f64 = 64.0;
const MOST_SHIFT: f64 = 16.0;
/// If the child has values enough of a column and yet no limit for it, they may be of the usual size. The
/// parent's limit is then widened to this many times that.
const USUAL_REACH: f64 = 4.0;

/// The correspondence between a parent model's classes and features and those of the new job, its
/// *child*. A warm start uses it in two steps:
///
/// 1. Describe each of the parent's blocks with [`Self::parent_block`], and give the list to
///    [`Schedule::new`]. Add its [`Self::limits`] to the schedule, and to the model's catalogue.
/// 2. For each of the child's blocks, [`Schedule::parent_block`] names the block to give to
///    [`Self::inherit`]. If it names none, the classes are new: use [`Schedule::initial_block`].
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// For each of the parent's classes, the child's class with the same label.
    child_classes: Vec<Option<u32>>,
    /// For each of the parent's features, the child's feature or `NO_MATCH`.
    child_features: Vec<u32>,
    /// The limits of the parent model, and those of the child's data.
    parent_limits: Vec<Limit>,
    child_limits: Vec<Limit>,
    parent_columns: Vec<Column>,
    child_columns: Vec<Column>,
    /// The size of a usual value in the child's example blocks, and in the parent's.
    usual_value: f64,
    parent_usual_value: f64,
    child_rows: u64,
    /// How many of the child's features, from the commonest, are in every row, and how many are in
    /// [`LEAST_LIMITED_ROWS`].
    full_features: u32,
    measured_features: u32,
}

impl Inheritance {
    /// Matches two catalogues. Fails if they have no label in common, or no feature.
    pub fn new(child: &Catalogue, parent: &Catalogue) -> Result<Self> {
        let classes = Self::of_classes(child.header(), parent.header())?;
        Ok(classes.with_features(child.match_features(parent)?))
    }

    /// Matches only the classes, which is enough for [`Self::parent_block`].
    pub fn of_classes(child: &CatalogueHeader, parent: &CatalogueHeader) -> Result<Self> {
        let child_classes = child.match_classes(parent);
        if child_classes.iter().all(Option::is_none) {
            return Err(Error::bad_input("the parent model has none of the data's labels"));
        }
        let (stats, parent) = (child.stats(), parent.stats());
        Ok(Self {
            child_classes,
            child_features: Vec::new(),
            parent_limits: parent.limits.clone(),
            parent_columns: parent.columns.clone(),
            child_columns: stats.columns.clone(),
            child_limits: stats.limits.clone(),
            usual_value: usual_value(stats),
            parent_usual_value: usual_value(parent),
            child_rows: stats.shape.rows,
            full_features: child.features_in(stats.shape.rows),
            measured_features: child.features_in(LEAST_LIMITED_ROWS),
        })
    }

    /// Adds the result of a [`rotamax_data::FeatureMatcher`], which [`Self::inherit`] needs.
    #[must_use]
    pub fn with_features(self, child_features: Vec<u32>) -> Self {
        Self { child_features, ..self }
    }

    /// Describes the parent's block that has these classes and is stored in this many bytes.
    pub fn parent_block(
        &self,
        classes: &[u32],
        bytes: u64,
        calibration: Calibration,
    ) -> ParentBlock {
        let classes = classes.iter().filter_map(|&class| self.child_class(class));
        ParentBlock { classes: classes.collect(), bytes, calibration }
    }

    /// Whether the parent clamps any column.
    pub fn has_parent_limits(&self) -> bool {
        !self.parent_limits.is_empty()
    }

    /// The limits that the child takes from its parent, if its recipe has limits. They are for the columns
    /// whose weights it inherits, and for which its own data gives none.
    pub fn limits(&self, schedule: &Schedule) -> Vec<Limit> {
        // A model may have only a few limits that exclude zero, so these are all from one source.
        let excludes_zero = self.child_limits.iter().any(|it| it.low > 0.0 || it.high < 0.0);
        let inherit = |old: &Limit| {
            let feature = self.child_features[old.feature as usize];
            if feature == NO_MATCH
                || find(&self.child_limits, feature, |limit| limit.feature).is_some()
                || self.stand_in(schedule, old.feature, feature).is_some()
            {
                return None;
            }
            let (mut low, mut high) = (old.low, old.high);
            let own = find(&self.child_columns, feature, |column| column.feature);
            let Column { centre, factor, .. } = own.unwrap_or(unchanged(feature));
            let is_narrow =
                f64::from((high - low) * factor) < LEAST_UNLIMITED_WIDTH * self.usual_value;
            if feature < self.measured_features && !is_narrow {
                let reach = (USUAL_REACH * self.usual_value / f64::from(factor)) as f32;
                low = low.min(centre - reach).max(f32::MIN);
                high = high.max(centre + reach).min(f32::MAX);
            }
            // Training does not clamp the zero of a row that lacks the column, so predictions must not.
            if excludes_zero || feature >= self.full_features {
                (low, high) = (low.min(0.0), high.max(0.0));
            }
            Some(Limit { feature, low, high })
        };
        self.parent_limits.iter().filter_map(inherit).collect()
    }

    /// Makes the child's block at epoch 0. Features that the parent lacks start with no weights.
    pub fn inherit(
        &self,
        schedule: &Schedule,
        class_block: u32,
        parent: &impl Weights,
    ) -> Result<ClassBlock> {
        let mismatch = || Error::damaged("a class block is not the parent model's");
        let parent_lane = |&class: &u32| {
            parent.classes().iter().position(|&old| self.child_class(old) == Some(class))
        };
        let lanes: Option<Vec<_>> =
            schedule.classes_of(class_block).iter().map(parent_lane).collect();
        let lanes = lanes.ok_or_else(mismatch)?;
        if parent.features() as usize != self.child_features.len() {
            return Err(mismatch());
        }
        let wanted = lanes.iter().fold(0_u64, |wanted, lane| wanted | 1 << lane);
        let mut rows = Vec::new();
        let mut intercepts = Vec::from_iter(lanes.iter().map(|&lane| parent.intercepts()[lane]));
        parent.each_row(|row| {
            let feature = self.child_features[row.feature as usize];
            let stand_in = self.stand_in(schedule, row.feature, feature);
            if (feature != NO_MATCH || stand_in.is_some()) && row.lanes & wanted != 0 {
                let mut weights = [0.0; LANES];
                weights.iter_mut().zip(&lanes).for_each(|(to, &from)| *to = row.weights[from]);
                match stand_in {
                    None => rows.push((feature, weights)),
                    Some(value) => {
                        intercepts.iter_mut().zip(weights).for_each(|(to, it)| *to += it * value);
                    }
                }
            }
        })?;
        Ok(schedule.inherited_block(class_block, parent.calibration(), &intercepts, rows))
    }

    /// If a feature's weights would wreck the child, or it lacks a column that the parent has centred,
    /// this returns the value at which they go into the intercepts instead.
    fn stand_in(&self, schedule: &Schedule, parent_feature: u32, feature: u32) -> Option<f32> {
        if schedule.is_early() {
            return None;
        }
        let old = find(&self.parent_columns, parent_feature, |column| column.feature);
        let old = old.unwrap_or(unchanged(parent_feature));
        if feature == NO_MATCH {
            return (old.centre != 0.0).then_some(old.centre);
        }
        let own = schedule.column(feature).unwrap_or(unchanged(feature));
        let is_unsound = match find(&self.parent_limits, parent_feature, |limit| limit.feature) {
            Some(limit) => {
                let is_limited = find(&self.child_limits, feature, |it| it.feature).is_some();
                self.has_left_limit(schedule, own, limit, old.centre != 0.0)
                    || (!is_limited && self.has_grown_or_moved(own, old))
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
        let is_in_place = column.centre == 0.0 || (old.low..=old.high).contains(&column.centre);
        let may_be_constant = own.is_none() && column.factor >= 1.0 && is_in_place;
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

    /// Whether the child has had to scale down or centre a column that is nothing like the parent's.
    fn has_grown_or_moved(&self, own: Column, old: Column) -> bool {
        // These are the sizes that count as usual in the column, in the user's units.
        let own_size = self.usual_value / f64::from(own.factor);
        let old_size = self.parent_usual_value / f64::from(old.factor);
        let shift = (f64::from(own.centre) - f64::from(old.centre)).abs();
        (own.factor < 1.0 && own_size > MOST_GROWTH * old_size)
            || (own.centre != 0.0 && shift > MOST_SHIFT * old_size)
    }

    /// Returns the most memory that [`Self::inherit`] uses for a parent block with this many rows.
    /// It counts the result, but not the parent block itself.
    pub fn working_bytes(parent_rows: u32) -> u64 {
        // A row of the result takes at most 73 bytes, and is copied once.
        u64::from(parent_rows) * (size_of::<(u32, [f32; LANES])>() as u64 + 2 * 73) + 4096
    }

    /// Returns the memory that the correspondence takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.child_classes[..])
            + size_of_val(&self.child_features[..])
            + size_of::<Limit>() * (self.parent_limits.len() + self.child_limits.len())
            + size_of::<Column>() * (self.parent_columns.len() + self.child_columns.len())
    }

    /// Returns a bound on [`Self::memory_bytes`] for a parent of this shape, before anything is
    /// made.
    pub fn most_memory_bytes(parent: Shape) -> u64 {
        8 * u64::from(parent.classes) + 4 * u64::from(parent.features)
    }

    fn child_class(&self, parent_class: u32) -> Option<u32> {
        self.child_classes.get(parent_class as usize).copied().flatten()
    }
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
