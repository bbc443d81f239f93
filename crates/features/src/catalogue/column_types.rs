//! Checks a query's cells against the types that the model's columns held in training.
//!
//! A cell's meaning follows from its own type alone, so the check can refuse a row, but never changes
//! an answer. That is why the fingerprint does not cover the recorded types.

use rotamax_base::{Error, Result};
use rotamax_sources::{CellTypes, ColumnKind, FeatureColumn, RawRow, Terms};

use super::Catalogue;

impl Catalogue {
    /// Refuses a row that has a cell of another type than its column had in training.
    pub(super) fn check_types(&self, row: &RawRow) -> Result<()> {
        let Some(Terms { types, .. }) = &row.text else { return Ok(()) };
        // Nearly every row has only types that training had. This fold compiles to vector code.
        let trained = &self.header.column_types;
        let is_usual =
            |so_far, (found, &it): (&CellTypes, _)| so_far & found.without(it).is_empty();
        if !trained.is_empty() && types.iter().zip(trained).fold(true, is_usual) {
            return Ok(());
        }
        types.iter().enumerate().try_for_each(|(input, &found)| self.check_input(input, found))
    }

    /// Does that check for a whole column of a table, for a caller that knows its type.
    pub fn check_column_type(&self, name: &str, found: CellTypes) -> Result<()> {
        let columns = self.featuriser.columns().all().iter().enumerate();
        let mut named = columns.filter(|(_, column)| self.is_text() && column.name == name);
        named.try_for_each(|(input, _)| self.check_input(input, found))
    }

    #[inline]
    fn check_input(&self, input: usize, found: CellTypes) -> Result<()> {
        let column = &self.featuriser.columns().all()[input];
        match self.header.column_types.get(input) {
            Some(&trained) if !suits(found, trained, column.kind) => {
                Err(another_type(column, found, trained))
            }
            None if is_ambiguous_without_record(found, column.kind) => Err(unknown_type(column)),
            _ => Ok(()),
        }
    }
}

/// Whether a cell of the type `found` can be compared with a column's training values.
#[inline]
fn suits(found: CellTypes, trained: CellTypes, kind: ColumnKind) -> bool {
    if found.is_empty() || (found | trained).meets(CellTypes::TEXT) {
        return true;
    }
    if found.meets(CellTypes::STORED_PERIOD) && trained == CellTypes::INTEGER {
        // A year is a number too, but those integers may have been ordinals, which count from 1970.
        return false;
    }
    if found.meets(CellTypes::NUMBERS) {
        let may_be_ordinal = kind == ColumnKind::Number && trained.meets(CellTypes::LONG_PERIODS);
        return trained.meets(CellTypes::NUMBERS) || may_be_ordinal;
    }
    trained.meets(found.without(CellTypes::STORED_PERIOD))
}

/// Whether a model that recorded no types may have learnt this cell in either of two forms. Earlier
/// releases gave some models a stored period's date, and others its ordinal.
#[inline]
fn is_ambiguous_without_record(found: CellTypes, kind: ColumnKind) -> bool {
    let is_ordinal_either_way = kind == ColumnKind::Number && found.meets(CellTypes::LONG_PERIODS);
    found.meets(CellTypes::STORED_PERIOD) && !is_ordinal_either_way
}

fn another_type(column: &FeatureColumn, found: CellTypes, trained: CellTypes) -> Error {
    let found = match found.meets(CellTypes::STORED_PERIOD) {
        true => "pandas' periods".to_owned(),
        false => found.to_string(),
    };
    Error::bad_input(format!(
        "the column `{}` has {found} here, but the model was trained on {trained} in it; convert \
         the column to that type",
        column.name
    ))
}

fn unknown_type(column: &FeatureColumn) -> Error {
    Error::bad_input(format!(
        "the column `{}` has pandas' periods, and rotamax 0.3.0 or earlier, which read the model's \
         data, did not record whether that had periods or their ordinals; convert the column to \
         what the model was trained on, with `.astype(str)` or `.astype(\"int64\")`, or train again",
        column.name
    ))
}
