//! Passes the names of a parent model's columns on to a warm start whose own data has none.
//!
//! Such a child takes its parent's weights by index, so the parent's names are usually true of it
//! too. But data of another width may have gained or lost a column anywhere, or may count from 1.
//! The child then takes no names. It only keeps them, to refuse a table that has any of them.
//!
//! A matrix says how wide it is, but a file does not. So for a file we compare how often each index
//! is used, and ask whether moved columns explain that better than columns that stayed in place.

use std::sync::OnceLock;

use rotamax_base::{Error, Result};
use serde::Deserialize;

use super::{
    Catalogue, CatalogueHeader,
    header::Inherited,
    matching::LEAST_EXPECTED_ROWS,
    pages::{PageReader, index_named},
};
use rotamax_sources::{Names, NumberedTable, ParentOptions, ReadOptions};

/// Each number of gained columns that is tried takes one pass over all the columns.
const MOST_GAINED_COLUMNS: usize = 64;

/// The models for which a validation table's columns are at the right indices. Python has to place them
/// before the job has read its files, so the table's file has this, as JSON, in the place of names.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TableFit {
    /// The least and the most columns of a model with names for which they are, if there is any.
    with_names: Option<(u64, u64)>,
    /// The same for a model without names.
    without_names: Option<(u64, u64)>,
    /// If the rows were a matrix, its columns. A model with names of its own must have as many.
    columns: Option<usize>,
}

impl TableFit {
    /// Reads what a file of rows has for names. Returns `None` if they are real ones.
    pub(super) fn of(names: &Names) -> Option<Self> {
        serde_json::from_str(names.iter().next()?).ok()
    }

    /// Refuses the table unless it suits this model, whose highest index is `width - 1`.
    pub(super) fn check(self, model: &CatalogueHeader, width: u64) -> Result<()> {
        let widths = if model.has_index_names() { self.with_names } else { self.without_names };
        let has_own_names =
            model.has_index_names() && matches!(model.inherited, Inherited::Nothing);
        let fits = widths.is_some_and(|(least, most)| (least..=most).contains(&width))
            && !(has_own_names && self.columns.is_some_and(|it| it != model.index_names.len()));
        fits.then_some(()).ok_or_else(misplaced_columns)
    }
}

fn misplaced_columns() -> Error {
    Error::bad_input(
        "the table's columns may not be those that the model was trained on; evaluate the model on \
         a matrix or a file in the order of training",
    )
}

/// For each column that a parent has a name for, the share of a data set's rows that use its index.
pub struct IndexShares {
    pages: PageReader,
    rows: f64,
    shares: Vec<f32>,
    /// Whether the data set also uses a higher index.
    is_wider: bool,
}

impl IndexShares {
    /// Starts to count for the catalogue that has `header`, which is `parent` or its child's.
    pub fn new(header: &CatalogueHeader, parent: &CatalogueHeader) -> Self {
        let (rows, columns) = (header.stats().all_rows() as f64, parent.stored_names().len());
        Self { pages: PageReader::default(), rows, shares: vec![0.0; columns], is_wider: false }
    }

    /// The memory that one of these takes.
    pub fn memory_bytes(parent: &CatalogueHeader) -> u64 {
        (size_of::<f32>() * parent.stored_names().len()) as u64
    }

    /// Takes that catalogue's next page, or several of them end to end.
    pub fn with_page(mut self, header: &CatalogueHeader, page: &[u8]) -> Result<Self> {
        self.pages.read(header, page, |run, _, name| {
            match self.shares.get_mut(index_named(name) as usize) {
                _ if header.is_absence(run) => {}
                Some(share) => *share = (header.contents.runs[run].rows as f64 / self.rows) as f32,
                None => self.is_wider = true,
            }
        })?;
        Ok(self)
    }

    fn at(&self, index: usize) -> f64 {
        self.shares.get(index).map_or(0.0, |&share| share.into())
    }

    /// Whether this file may have lost or gained a column since `parent` was trained.
    fn may_have_moved(&self, parent: &Self) -> bool {
        let last = self.shares.len() - 1;
        let may_have_lost = self.at(last) == 0.0;
        // Gained columns push the last ones out, which shows only if those are common. A file that
        // counts from 1 has in effect gained an empty first column.
        let is_rare = |&index: &usize| parent.at(index) * self.rows < LEAST_EXPECTED_ROWS;
        let rare_at_end = (0..=last).rev().take_while(is_rare).take(MOST_GAINED_COLUMNS).count();
        let most_gained = rare_at_end.max(usize::from(self.at(0) == 0.0)) as isize;
        self.is_wider
            || (may_have_lost && self.fits_better_moved(parent, 1))
            || (1..=most_gained).any(|gained| self.fits_better_moved(parent, -gained))
    }

    /// Whether the columns from some index to the end are much more like the parent's at `offset`
    /// from them than like those at their own indices. One step finds the loss of several columns too,
    /// because the last one that differs from its neighbour has then left its place as well.
    fn fits_better_moved(&self, parent: &Self, offset: isize) -> bool {
        // Chance gives so large a difference in any of the columns only a few times in a hundred.
        let least_difference = 5.0 + 1.4 * f64::from(self.shares.len().ilog2());
        // The square of the number of standard errors between two shares, or 0 if it may be chance.
        let difference = |ours: f64, theirs: f64| {
            let mean = (ours + theirs) / 2.0;
            let variance = mean * (1.0 - mean) * (1.0 / self.rows + 1.0 / parent.rows);
            let squared = (ours - theirs) * (ours - theirs);
            if squared > least_difference * variance { squared / variance } else { 0.0 }
        };
        let (mut in_place, mut moved) = (0.0, 0.0);
        (0..self.shares.len()).rev().any(|index| {
            let (same, neighbour) =
                (parent.at(index), parent.at(index.wrapping_add_signed(offset)));
            // Between two columns that were alike, a move leaves no trace.
            if difference(same, neighbour) > 0.0 {
                in_place += difference(self.at(index), same);
                moved += difference(self.at(index), neighbour);
            }
            in_place > 2.0 * moved
        })
    }
}

impl CatalogueHeader {
    /// Adds the options that concern a job's parent. A data set's header has none of them, because
    /// jobs with other parents may share it.
    pub fn start_from(&mut self, parent: &Self, options: ParentOptions) {
        let ParentOptions { same_indices, matrix_width, .. } = options;
        self.options.same_indices = same_indices;
        self.options.had_numbered_columns |= parent.options.had_numbered_columns;
        if self.lacks_names_of(parent) {
            self.options.matrix_width = matrix_width;
        }
    }

    /// Refuses a data set that is another job's [`NumberedTable`], if Python would have read that table in
    /// another way for this parent. Its `is_numbered_as` and `names_to_keep` have the same rules.
    pub fn check_numbered_table(&self, parent: &Self, options: ParentOptions) -> Result<()> {
        if options.numbered_table != Some(NumberedTable::ReadAsGiven) || parent.is_text() {
            return Ok(());
        }
        let (own, parents) = (&self.index_names, &parent.index_names);
        let indices_among = |names: &Names, width: u64| {
            let is_index = |name: &&str| {
                name.parse::<u64>().is_ok_and(|index| index < width && index.to_string() == *name)
            };
            names.iter().filter(is_index).count()
        };
        let width = if !own.is_empty() { own.len() as u64 } else { options.matrix_width };
        let shared = indices_among(parents, width);
        let is_as_wide_with_other_names = parents.len() as u64 == width && shared == 0;
        let would_differ = match (own.len(), parents.len()) {
            (columns, 0) => columns > 0,
            // The columns were 0, 1, 2... in order.
            (0, names) => {
                shared == names
                    || (is_as_wide_with_other_names && parent.options.had_numbered_columns)
            }
            (columns, _) => is_as_wide_with_other_names && indices_among(own, width) == columns,
        };
        if would_differ {
            return Err(Error::bad_input(
                "the stored table's columns were called by numbers, which this parent would read in \
                 another way; submit the table again",
            ));
        }
        Ok(())
    }

    /// Whether this is the header of numbered features without names, and `parent` has some for it.
    pub fn lacks_names_of(&self, parent: &Self) -> bool {
        !self.is_text() && self.stored_names().is_empty() && !parent.stored_names().is_empty()
    }

    /// Turns the header of a data set that [lacks](Self::lacks_names_of) its parent's names into that
    /// of its model. The shares are its own and the parent's.
    pub fn inherit_names(&mut self, parent: &Self, [own, parents]: [IndexShares; 2]) {
        let names: Names = parent.stored_names().clone();
        let is_as_wide = match self.options.matrix_width {
            0 if self.options.same_indices => !own.is_wider,
            0 => !own.may_have_moved(&parents),
            width => width == names.len() as u64,
        };
        // Names of its own turn off the check that rare columns have not been renumbered. So a matrix
        // gets those only if the user has turned it off already, or if no column is rare.
        let is_certain = self.options.matrix_width > 0
            && (self.options.same_indices || own.shares.iter().all(|&share| share >= 0.5));
        if parent.has_index_names() && is_as_wide {
            self.inherited = if is_certain { Inherited::Nothing } else { Inherited::Names };
            self.index_names = names;
        } else {
            self.inherited = Inherited::Order(names);
        }
    }

    /// Refuses rows that were taken by position from a table with these columns, unless a warm start
    /// has those names there. A queued job from before [`TableFit`] has such a validation table.
    pub(super) fn check_positions(&self, columns: &Names) -> Result<()> {
        let names = &self.index_names;
        let is_in_place = match self.inherited {
            Inherited::Nothing => true,
            Inherited::Names => columns.iter().take(names.len()).eq(names.iter()),
            Inherited::Order(_) => false,
        };
        is_in_place.then_some(()).ok_or_else(misplaced_columns)
    }
}

impl Catalogue {
    /// Does [`CatalogueHeader::start_from`] and, if this data set has no names for its columns,
    /// [`CatalogueHeader::inherit_names`].
    pub fn start_from(&mut self, parent: &Self, options: &ReadOptions) -> Result<()> {
        self.header.start_from(&parent.header, options.for_parent());
        self.index_by_name = OnceLock::new();
        if self.header.lacks_names_of(&parent.header) {
            let shares = |of: &Self| {
                IndexShares::new(&of.header, &parent.header).with_page(&of.header, &of.pages)
            };
            self.header.inherit_names(&parent.header, [shares(self)?, shares(parent)?]);
        }
        Ok(())
    }

    /// Takes from `model` all that decides how its columns are matched to a parent's.
    pub fn name_as(&mut self, model: &Self) {
        self.header.options.same_indices = model.options().same_indices;
        self.header.index_names.clone_from(&model.header.index_names);
        self.header.inherited.clone_from(&model.header.inherited);
        self.index_by_name = OnceLock::new();
    }

    /// Whether its [`index_names`](Self::index_names) are its parent's. They then do not say how wide
    /// its own data was.
    pub fn has_inherited_names(&self) -> bool {
        matches!(self.header.inherited, Inherited::Names)
    }

    /// If it could not take the names of its parent's columns, those names in their order.
    pub fn parents_columns(&self) -> impl Iterator<Item = &str> {
        self.header.stored_names().iter().filter(|_| !self.has_index_names())
    }
}
