//! Reads the files of `--label-map` and `--exclude`.

use std::{io::Read, path::Path};

use encoding_rs_io::DecodeReaderBytes;
use rotamax_base::{Error, Result, address};

use super::{
    access::any_file,
    store::{OpenFile, name_of},
    table::{Record, separators_in, without_quotes},
};
use crate::LabelMap;

/// Returns the file's name, and each line that is not blank with its number. No label has a line break.
fn read_lines(path: &Path) -> Result<(String, Vec<(usize, String)>)> {
    let (name, mut text) = (name_of(path)?, String::new());
    address::check_supported(&name)?;
    let mut file = DecodeReaderBytes::new(OpenFile::open(&name, &any_file)?.stream_from(0));
    file.read_to_string(&mut text).map_err(|error| match error.kind() {
        std::io::ErrorKind::InvalidData => {
            Error::bad_input("it is not text; save it as CSV in UTF-8").at(&name)
        }
        _ => super::read_error(error).at(&name),
    })?;
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|it| it.split('\r'));
    let lines = (1..).zip(lines.map(str::to_owned)).filter(|it| !it.1.trim().is_empty());
    Ok((name, lines.collect()))
}

fn unquoted(cell: &[u8]) -> String {
    String::from_utf8_lossy(&without_quotes(cell.trim_ascii())).into_owned()
}

/// Reads a file that has a label on each line. It may be in quotes, as in CSV.
pub fn read_label_list(path: &Path) -> Result<Vec<String>> {
    Ok(read_lines(path)?.1.iter().map(|(_, line)| unquoted(line.trim().as_bytes())).collect())
}

/// Returns each cell that a line of a list would have as a row of a table, whatever its separator.
pub fn possible_cells(line: &str) -> impl Iterator<Item = String> {
    separators_in(line.as_bytes()).flat_map(|it| cells_of(line, it).unwrap_or_default())
}

/// Splits a line as a table's. The empty cells at its end are dropped.
fn cells_of(line: &str, separator: u8) -> Result<Vec<String>> {
    let open = || {
        Error::bad_input("a quote is not closed; close it, and put no space before one that opens")
    };
    let record = Record::of_header(separator, line.as_bytes()).ok_or_else(open)?;
    let cell = |field: &[u8]| match field.first().is_some_and(u8::is_ascii_whitespace) {
        // To a table's reader, a quote after a space is a part of the text.
        true => Some(unquoted(field)).filter(|it| !it.starts_with('"')).ok_or_else(open),
        false => Ok(String::from_utf8_lossy(field.trim_ascii()).into_owned()),
    };
    let mut cells = record.fields().map(cell).collect::<Result<Vec<_>>>()?;
    while cells.pop_if(|it| it.is_empty()).is_some() {}
    Ok(cells)
}

/// Where a label map's file has its labels.
struct Columns {
    separator: u8,
    old: usize,
    new: usize,
    /// How many cells a line may have.
    width: usize,
}

impl Columns {
    /// Returns `None` unless the line names the columns `old` and `new`.
    fn of_header(line: &str) -> Option<Self> {
        separators_in(line.as_bytes()).find_map(|separator| {
            let names = cells_of(line, separator).ok()?;
            let place = |name: &str| names.iter().position(|it| it.eq_ignore_ascii_case(name));
            Some(Self { separator, old: place("old")?, new: place("new")?, width: names.len() })
        })
    }

    /// The first separator that gives every line two cells, or else the comma.
    fn without_header(lines: &[(usize, String)]) -> Self {
        let suits = |&separator: &u8| {
            lines
                .iter()
                .all(|it| cells_of(&it.1, separator).is_ok_and(|it| [0, 2].contains(&it.len())))
        };
        let separator = [b'\t', b',', b';'].into_iter().find(suits).unwrap_or(b',');
        Self { separator, old: 0, new: 1, width: 2 }
    }

    fn pair_in(&self, line: &str) -> Result<Option<(String, String)>> {
        let cells = cells_of(line, self.separator)?;
        if cells.len() > self.width
            || (cells.len() == 1 && !line.contains(char::from(self.separator)))
        {
            return Err(Error::bad_input(
                "a label map needs the two columns old,new with a comma between them. Put a label that has \
                 a comma in quotes, and name any further column in the header",
            ));
        }
        let cell = |place: usize| cells.get(place).cloned().unwrap_or_default();
        Ok(Some((cell(self.old), cell(self.new))).filter(|it| !it.0.is_empty() || !it.1.is_empty()))
    }
}

/// Reads a CSV file whose rows have an old label and its new name. Under a header that names the columns `old` and
/// `new`, it may have others too.
pub fn read_label_map(path: &Path) -> Result<LabelMap> {
    let (name, lines) = read_lines(path)?;
    // A spreadsheet may start with empty rows, or name its separator.
    let is_above = |line: &str| {
        line.starts_with("sep=") || line.trim_matches([',', ';', '\t', ' ']).is_empty()
    };
    let lines = &lines[lines.iter().take_while(|it| is_above(&it.1)).count()..];
    let (columns, rows) = match lines.first().and_then(|it| Columns::of_header(&it.1)) {
        Some(columns) => (columns, &lines[1..]),
        None => (Columns::without_header(lines), lines),
    };
    let pair = |(number, line): &(usize, String)| {
        columns.pair_in(line).map_err(|it| it.at(format_args!("{name}:{number}"))).transpose()
    };
    let pairs = rows.iter().filter_map(pair).collect::<Result<Vec<_>>>()?;
    LabelMap::new(pairs)
        .and_then(|map| map.check_spelling().map(|()| map))
        .map_err(|it| it.at(&name))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<(String, String)>> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("map.csv");
        std::fs::write(&path, text).unwrap();
        read_label_map(&path).map(|it| it.lines())
    }

    #[test]
    fn a_map_is_read_as_people_and_spreadsheets_write_it() {
        for text in [
            "Cups,Mugs",
            "old, new\nCups, \"Mugs\"\n",
            "old;new\r\nCups;Mugs\r\n;\r\n",
            "sep=;\nCups;Mugs\n",
            "Old\tNew\nCups\tMugs\n",
            "old,new,\nCups,Mugs,\n",
            "note,new,old\n\"merged, in May\",Mugs,Cups\n",
        ] {
            assert_eq!(read(text), Ok(vec![("Cups".into(), "Mugs".into())]), "{text}");
        }
        assert_eq!(read("old;new\na, b;c").unwrap(), [("a, b".into(), "c".into())]);
    }

    #[test]
    fn a_line_that_has_two_readings_is_refused_by_its_number() {
        for (text, cause) in [
            ("old,new\nCups,\"Mugs, small\nWoks,Pans\n", "map.csv:2: a quote"),
            ("old,new,note\nCups, \"Mugs, small\"\n", "map.csv:2: a quote"),
            ("old,new,\nCups,Mugs, small\n", "map.csv:2: a label map needs"),
            ("old,new\nCups,\"Mu\tgs\"\n", "has a tab"),
        ] {
            let message = read(text).unwrap_err().message;
            assert!(message.contains(cause), "{text}: {message}");
        }
    }
}
