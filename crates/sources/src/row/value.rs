//! What a cell means where it is compared with others: as a split's value, a group, a segment, a branch or a
//! previous answer. Only ids stay as they were written.

use super::{RowId, cell::standard_label};

/// What R, pandas, Python, SQL databases and spreadsheets write for a missing value.
const MARKS: [&str; 10] =
    ["NA", "N/A", "n/a", "#N/A", "<NA>", "NaT", "None", "NULL", "null", "\\N"];

/// Whether a program may have written this label for a missing one. It may also be a class: `NA` is
/// Namibia's code, and `nan` is that of Min Nan.
pub fn is_missing_mark(label: &str) -> bool {
    MARKS.contains(&label) || label.strip_prefix('-').unwrap_or(label).eq_ignore_ascii_case("nan")
}

/// Returns the standard spelling of a cell, such as `101` for `101.0`, or nothing if it is missing. A mark such as
/// `NaN` or `NA` is missing too, because one file has it where another has a null, unless `is_value` knows better.
pub fn standard_value(cell: &str, is_value: impl FnOnce(&str) -> bool) -> String {
    let mut value = standard_label(cell);
    if is_missing_mark(&value) && !is_value(&value) {
        value.clear();
    }
    value
}

impl RowId {
    /// The cell's [`standard_value`].
    pub fn value(&self, is_value: impl FnOnce(&str) -> bool) -> String {
        match self {
            Self::Signed(Some(number)) => number.to_string(),
            _ => standard_value(&String::from_utf8_lossy(&self.to_bytes()), is_value),
        }
    }

    /// The name of the cell's segment. As in a category column, `NA` may be Namibia, and only `NaN` is missing.
    pub fn segment(&self) -> String {
        self.value(|mark| !mark.trim_start_matches('-').eq_ignore_ascii_case("nan"))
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
            (RowId::Signed(Some(101)), &["101", "101.0", " 101", "1.01e+02"][..]),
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
