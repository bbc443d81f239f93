//! Reads the files of `--label-map` and `--exclude`.

use std::{io::Read, path::Path};

use encoding_rs_io::DecodeReaderBytes;
use rotamax_base::{Error, Result, address};

use super::{
    access::any_file,
    store::{OpenFile, name_of},
};
use crate::LabelMap;

fn open_text(path: &Path) -> Result<(String, impl Read)> {
    let name = name_of(path)?;
    address::check_supported(&name)?;
    let text = DecodeReaderBytes::new(OpenFile::open(&name, &any_file)?.stream_from(0));
    Ok((name, text))
}

/// Reads a file that has a label on each line. It may be in quotes, as in CSV.
pub fn read_label_list(path: &Path) -> Result<Vec<String>> {
    let ((name, mut file), mut text) = (open_text(path)?, String::new());
    file.read_to_string(&mut text).map_err(|error| super::read_error(error).at(name))?;
    let unquoted = |line: &str| match line.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(inside) => inside.replace("\"\"", "\""),
        None => line.to_owned(),
    };
    let lines = text.trim_start_matches('\u{feff}').split(['\n', '\r']).map(str::trim);
    Ok(lines.filter(|it| !it.is_empty()).map(unquoted).collect())
}

/// Reads a CSV file whose rows have an old label and its new name. It may have the header `old,new`.
pub fn read_label_map(path: &Path) -> Result<LabelMap> {
    let (name, text) = open_text(path)?;
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).trim(csv::Trim::All);
    let mut pairs = Vec::new();
    for record in reader.from_reader(text).records() {
        let record = record.map_err(|error| Error::bad_input(error).at(&name))?;
        let is = |cell: &str, word| cell.eq_ignore_ascii_case(word);
        match Vec::from_iter(&record)[..] {
            ref cells if cells.iter().all(|cell| cell.is_empty()) => {}
            [old, new] if is(old, "old") && is(new, "new") && pairs.is_empty() => {}
            [old, new] if !(is(old, "new") && is(new, "old")) => {
                pairs.push((old.into(), new.into()))
            }
            _ => {
                let line = record.position().map_or(1, csv::Position::line);
                let problem = "a label map needs the two columns old,new with a comma between them";
                return Err(Error::bad_input(problem).at(format_args!("{name}:{line}")));
            }
        }
    }
    LabelMap::new(pairs).map_err(|error| error.at(&name))
}
