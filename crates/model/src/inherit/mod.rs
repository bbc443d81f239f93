//! Makes a warm start's first weights from those of a parent model, matching classes by label and
//! features by name.

mod absences;
mod changes;
mod column_range;
mod encoders;
mod numbers;
mod vectors;

use rotamax_algorithm::{
    Calibration, ClassBlock, ClassChange, Config, DataStats, DropReason, GapRule, InheritedColumns,
    LANES, Novelty, ParentBlock, RowChanges, RowFate, Schedule, Shape,
};
use rotamax_base::{Error, Result};
use rotamax_features::{Catalogue, CatalogueHeader, NO_MATCH};

pub use self::encoders::EncoderCheck;
use self::{changes::ColumnChanges, numbers::NumberChanges, vectors::VectorChanges};
use crate::Weights;

/// The correspondence between a parent model's classes and features and those of the new job, its
/// *child*. A warm start uses it in two steps:
///
/// 1. Describe each of the parent's blocks with [`Self::parent_block`], and give the list to
///    [`Schedule::with_novelty`]. Add its [`Self::columns`] to the schedule, and to the model's catalogue.
/// 2. For each of the child's blocks, [`Schedule::parent_block`] names the block to give to
///    [`Self::inherit`]. If it names none, the classes are new: use [`Schedule::initial_block`].
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// For each of the parent's classes, the child's class with the same label.
    child_classes: Vec<Option<u32>>,
    /// For each of the parent's features, the child's feature or `NO_MATCH`.
    child_features: Vec<u32>,
    columns: ColumnChanges,
    numbers: NumberChanges,
    vectors: VectorChanges,
    row_changes: Option<RowChanges>,
    /// How many rows the parent has learnt.
    parent_rows: u64,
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
        let columns = ColumnChanges::new(child, parent);
        let numbers = NumberChanges::new(child, parent);
        let vectors = VectorChanges::new(child, parent);
        let row_changes = row_changes(child, parent, &child_classes);
        Ok(Self {
            child_classes,
            child_features: Vec::new(),
            columns,
            numbers,
            vectors,
            row_changes,
            parent_rows: parent.stats().all_rows(),
        })
    }

    /// Fails if the child's rows are so few that they may be either all the data or further rows, and the options
    /// do not say which.
    pub fn check_new_rows(&self, config: &Config, stats: &DataStats) -> Result<()> {
        let (rows, parent_rows) = (stats.shape.rows, self.parent_rows);
        if config.new_rows.is_none() && rows < parent_rows.div_ceil(2) {
            return Err(Error::bad_input(format!(
                "the data has {rows} rows, under half of the {parent_rows} that the parent has learnt. \
                 If they are further rows, pass --new-rows add, and the model keeps all the parent's \
                 classes and features. If they are all the data, pass --new-rows replace. In a job \
                 file or in Python, that is new_rows = \"add\" or \"replace\""
            )));
        }
        Ok(())
    }

    /// Returns the [`Schedule::novelty`] of the child's rows, after [`Self::check_new_rows`].
    pub fn novelty(
        &self,
        (config, stats): (&Config, &DataStats),
        parent_schedule_and_epoch: (&[u8], u32),
    ) -> Result<Novelty> {
        self.check_new_rows(config, stats)?;
        Schedule::novelty((config, stats), self.row_changes.as_ref(), parent_schedule_and_epoch)
    }

    /// Adds the result of a [`rotamax_features::FeatureMatcher`], which [`Self::inherit`] needs.
    #[must_use]
    pub fn with_features(self, child_features: Vec<u32>) -> Self {
        Self { child_features, ..self }
    }

    /// Describes the parent's block that has these classes and is stored in this many bytes.
    pub fn parent_block(
        &self,
        classes: &[u32],
        bytes: u64,
        (calibration, vector_weights, gaps): &(Calibration, Vec<f32>, Vec<GapRule>),
    ) -> ParentBlock {
        let classes = classes.iter().filter_map(|&class| self.child_class(class));
        ParentBlock {
            classes: classes.collect(),
            bytes,
            calibration: *calibration,
            vector_weights: self.vectors.weights_in_child(vector_weights),
            gaps: self.vectors.gaps_in_child(gaps, calibration.odds_compression),
            factors_of_texts: GapRule::factors_of_texts(gaps),
            has_other_parts: self.vectors.has_other_parts,
            had_few_rows: self.vectors.had_few_rows,
            keeps_blend: self.vectors.keeps_blend,
            has_new_sparse_part: self.vectors.has_new_sparse_part,
        }
    }

    /// Whether [`Self::columns`] may find any, for a child with these `stats`.
    pub fn may_give_columns(&self, stats: &DataStats) -> bool {
        self.columns.may_give_columns(stats)
    }

    /// The columns and the limits that the child takes from its parent, if its recipe has limits. The
    /// schedule must not have them yet, and `stats` are those of its data.
    pub fn columns(&self, schedule: &Schedule, stats: &DataStats) -> InheritedColumns {
        if schedule.starts_afresh() {
            return InheritedColumns::default();
        }
        self.columns.inherited(&self.child_features, schedule, stats)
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
        let (mut rows, mut shift) = (Vec::new(), [0.0; LANES]);
        let mut intercepts = Vec::from_iter(lanes.iter().map(|&lane| parent.intercepts()[lane]));
        let mut of_numbers = Vec::new();
        parent.each_row(|row| {
            if self.numbers.has(row.feature) {
                let weight = |lane| lanes.get(lane).map_or(0.0, |&from| row.weights[from]);
                return of_numbers.push((row.feature, std::array::from_fn(weight)));
            }
            let feature = self.child_features[row.feature as usize];
            let stand_in = self.columns.stand_in(schedule, row.feature, feature);
            if (feature != NO_MATCH || stand_in.is_some()) && row.lanes & wanted != 0 {
                let mut weights = [0.0; LANES];
                weights.iter_mut().zip(&lanes).for_each(|(to, &from)| *to = row.weights[from]);
                self.vectors.convert((row.feature, feature), &mut weights, &mut shift);
                match stand_in {
                    None => rows.push((feature, weights)),
                    Some(value) => {
                        intercepts.iter_mut().zip(weights).for_each(|(to, it)| *to += it * value);
                    }
                }
            }
        })?;
        self.numbers.convert(&of_numbers, &mut rows);
        Ok(schedule.inherited_block(class_block, parent.calibration(), &intercepts, rows))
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
            + self.row_changes.as_ref().map_or(0, |it| size_of_val(&it.classes[..]))
            + self.columns.memory_bytes()
            + self.numbers.memory_bytes()
    }

    /// Returns a bound on [`Self::memory_bytes`] for a parent of this shape, before anything is
    /// made.
    pub fn most_memory_bytes(parent: Shape) -> u64 {
        (8 + size_of::<ClassChange>() as u64) * u64::from(parent.classes)
            + 4 * u64::from(parent.features)
    }

    fn child_class(&self, parent_class: u32) -> Option<u32> {
        self.child_classes.get(parent_class as usize).copied().flatten()
    }
}

/// Returns `None` unless both headers have sketches.
fn row_changes(
    child: &CatalogueHeader,
    parent: &CatalogueHeader,
    child_classes: &[Option<u32>],
) -> Option<RowChanges> {
    let mut has_lost_rows = false;
    let change = |(class, &child_class): (usize, &Option<u32>)| {
        let (old, parent_rows) = (parent.sketches.get(class)?, parent.stats().classes[class].rows);
        let (differing_rows, differs_by_more_than_growth) = match child_class.map(|it| it as usize)
        {
            Some(class) => {
                let (&new, rows) = (child.sketches.get(class)?, child.stats().classes[class].rows);
                (old.differing_rows(new), rows < parent_rows + old.least_differing_rows(new))
            }
            None => (parent_rows as f64, parent_rows > 0),
        };
        has_lost_rows |= differs_by_more_than_growth;
        Some(ClassChange { child_class, parent_rows, differing_rows })
    };
    let classes: Vec<_> = child_classes.iter().enumerate().map(change).collect::<Option<_>>()?;

    let key = |header: &CatalogueHeader, class: u32| {
        header.stats().classes[class as usize].label_key as u32
    };
    let mut by_key =
        Vec::from_iter((0..child_classes.len() as u32).map(|it| (key(parent, it), it)));
    by_key.sort_unstable();
    let class_of = |label: u32| {
        let place = by_key.partition_point(|&(key, _)| key < label);
        by_key.get(place).map(|&(_, class)| class as usize)
    };
    let renamed =
        |label| class_of(label).and_then(|it| child_classes[it]).map_or(label, |it| key(child, it));
    let (mut sampled, mut relabelled, mut gone) = (0, 0, 0);
    for (_, fate) in parent.row_sample.fates(&child.row_sample, renamed) {
        has_lost_rows |= fate != RowFate::Kept;
        sampled += 1;
        relabelled += u32::from(fate == RowFate::Relabelled);
        gone += u32::from(fate == RowFate::Gone);
    }
    // The sketches of all rows cover their labels, so to them a renamed class has lost its rows.
    let has_same_labels = (0..)
        .zip(child_classes)
        .all(|(old, new)| new.is_none_or(|new| key(parent, old) == key(child, new)));
    has_lost_rows |= has_same_labels && parent.row_set.has_rows_missing_from(&child.row_set);
    let would_show_a_loss = parent.row_sample.can_show_any_loss_in(&child.row_sample)
        || (has_same_labels && parent.row_set.can_show_any_loss_in(&child.row_set));
    let doubt = (!would_show_a_loss).then_some(DropReason::UnprovenRows);
    let loss = has_lost_rows.then_some(DropReason::LostRows).or(doubt);
    let [relabelled, gone] = [relabelled, gone].map(|it| f64::from(it) / f64::from(sampled.max(1)));
    let groups = child.contents.groups.as_ref().zip(parent.contents.groups.as_ref());
    let has_other_bins =
        groups.is_some_and(|(new, old)| new.has_other_bins(&child.options, (old, &parent.options)));
    let of_absences = absences::novelty(child, parent);
    Some(RowChanges { classes, relabelled, gone, loss, of_absences, has_other_bins })
}
