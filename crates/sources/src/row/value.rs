//! What a cell means where it is compared with others: as a split's value, a group, a segment, a branch or a
//! previous answer. Only ids stay as they were written.

use std::borrow::Cow;

use super::{
    RowId,
    cell::{Cell, standard_label},
};
use crate::StoredType;

/// What R, pandas, Python, SQL databases and spreadsheets write for a missing value.
const MARKS: [&str; 10] =
    ["NA", "N/A", "n/a", "#N/A", "<NA>", "NaT", "None", "NULL", "null", "\\N"];

/// Whether a program may have written this label for a missing one. It may also be a class: `NA` is
/// Namibia's code, and `nan` is that of Min Nan.
pub fn is_missing_mark(label: &str) -> bool {
    MARKS.contains(&label) || label.strip_prefix('-').unwrap_or(label).eq_ignore_ascii_case("nan")
}

/// Returns the standard spelling of a cell, such as `101` for `101.0`, or nothing if it is missing. One file has a mark
/// such as `NaN` or `NA` where another has a null, and with decimal commas it has `101,0` for `101`. Either is kept
/// only if it `is_value`.
pub fn standard_value(cell: &str, is_value: impl FnOnce(&str) -> bool) -> String {
    let mut value = standard_label(cell);
    let whole = value.strip_suffix(",0").filter(|it| it.parse::<i128>().is_ok());
    if let Some(kept_bytes) = whole.map(str::len).or(is_missing_mark(&value).then_some(0))
        && !is_value(&value)
    {
        value.truncate(kept_bytes);
    }
    value
}

impl RowId {
    /// The cell as a CSV file would have it. That has only the significant digits of a large float, and an id has all.
    pub fn as_cell(&self) -> Cow<'_, str> {
        let (Self::Text(text) | Self::Typed(_, text)) = self else {
            return String::from_utf8_lossy(&self.to_bytes()).into_owned().into();
        };
        let text = String::from_utf8_lossy(text);
        let float = match self {
            Self::Typed(StoredType::Double, _) if text.len() > f64::DIGITS as usize => {
                text.parse().ok().map(Cell::Float)
            }
            Self::Typed(StoredType::Float, _) if text.len() > f32::DIGITS as usize => {
                text.parse().ok().map(Cell::of_f32)
            }
            _ => None,
        };
        float.map_or(text, |it| it.to_string().into())
    }

    /// The cell's [`standard_value`].
    pub fn value(&self, is_value: impl FnOnce(&str) -> bool) -> String {
        match self {
            Self::Signed(Some(number)) => number.to_string(),
            _ => standard_value(&self.as_cell(), is_value),
        }
    }

    /// The name of the cell's segment. As in a category column, `NA` may be Namibia, and only `NaN` is missing.
    pub fn segment(&self) -> String {
        self.value(|text| MARKS.contains(&text))
    }

    /// The name of the cell's group, which is empty if it is in none.
    pub(super) fn group_name(&self) -> Vec<u8> {
        match self {
            // Replacing the bytes would join many groups.
            Self::Text(text) if str::from_utf8(text).is_err() => text.trim_ascii().to_vec(),
            _ => self.value(|_| false).into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_value_or_of_a_gap_means_the_same() {
        let text = |it: &str| RowId::Text(it.into());
        for (typed, spellings) in [
            (RowId::Signed(Some(101)), &["101", "101.0", " 101", "1.01e+02", "101,0"][..]),
            (RowId::of_float(2_f64.powi(70), StoredType::Double), &["1.1805916207174113e+21"]),
            (RowId::of_float(123_456_792.0, StoredType::Float), &["123456790.0", "1.2345679e+08"]),
            (text("true"), &["True", "TRUE"]),
            (text("2020-01-01 09:30:00"), &["2020-01-01T09:30:00.000000Z"]),
            (RowId::Signed(None), &["", " ", "NaN", "nan", "NA", "NULL", "\\N"]),
        ] {
            for spelling in spellings {
                assert_eq!(text(spelling).value(|_| false), typed.value(|_| false), "{spelling}");
                assert_eq!(text(spelling).group_name(), typed.group_name(), "{spelling}");
            }
        }
        assert_eq!(["NA", "NaN", "7.0"].map(|it| text(it).segment()), ["NA", "", "7"]);
        assert_ne!(RowId::Text(vec![0xe9]).group_name(), RowId::Text(vec![0xe8]).group_name());
    }
}
