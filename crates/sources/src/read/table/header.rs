//! Reads a table's header, and finds the columns that the options name in it.
//!
//! Spaces around a name in a header usually mean nothing, as in `label, text`. But a data frame may
//! have both `a` and ` a`, so a name that is spelt exactly as it is wanted comes first. A line break
//! in a name counts as a space, so that the header can be put on one line.

use rotamax_base::{Error, Result};

use super::record::{Record, names_in, open_header, separator_of, split_header};
use crate::{
    ReadOptions,
    read::{
        ReadError,
        lines::{Lines, without_ending},
    },
    support::file_name::extension,
};

pub(in crate::read) const LONGEST_HEADER_BYTES: usize = 1 << 20;

/// The names of a table's columns.
pub(super) struct Header {
    /// Each name with the spaces around it.
    names: Vec<Vec<u8>>,
    /// The names that the options have, each as it is given and as a header would have it.
    wanted: Vec<(String, String)>,
}

impl Header {
    /// Takes the header's lines, and also returns a record that is set up to read the rows. `ask` is
    /// shown the header before it is split.
    pub fn read(
        file_name: &str,
        lines: &mut Lines,
        options: &ReadOptions,
        ask: impl FnOnce(&[u8]) -> Result<()>,
    ) -> Result<(Record, Self)> {
        let mut next = || {
            let line = lines.next(LONGEST_HEADER_BYTES).map_err(ReadError::into_error)?;
            Ok(line.map(<[u8]>::to_vec))
        };
        let mut line = next()?.unwrap_or_default();
        // Otherwise a quote that was opened by mistake could take rows into the header.
        if options.column_names().any(|name| name.contains('\n')) {
            join_lines(file_name, &mut line, next)?;
        }
        ask(&line)?;
        Self::of_line(file_name, &line, options)
    }

    /// Like [`Self::read`], for a header that is on one line.
    pub fn of_line(file_name: &str, line: &[u8], options: &ReadOptions) -> Result<(Record, Self)> {
        let wanted = options.column_names().map(|name| (name.to_owned(), on_one_line(name)));
        let wanted = Vec::from_iter(wanted);
        // Programs do not quote a tab unless it is their separator.
        let has_tab_in_name = |record: &Record| {
            let is_there =
                |name: &str| (0..record.len()).any(|it| record.field(it) == name.as_bytes());
            wanted.iter().any(|(_, name)| name.contains('\t') && is_there(name))
        };
        let other = extension(file_name) != "tsv" && wanted.iter().any(|it| it.0.contains('\t'));
        let other = other.then(|| split_header(separator_besides_tab(line), line).ok()).flatten();
        let record = match other.filter(has_tab_in_name) {
            Some(record) => record,
            None => split_header(separator_of(file_name, line), line)?,
        };
        let names = names_in(&record).map(<[u8]>::to_vec).collect();
        Ok((record, Self { names, wanted }))
    }

    /// The names, without the spaces around them.
    pub fn names(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.names.iter().map(|name| name.trim_ascii())
    }

    /// The number of the field that holds the column of this name, if one does.
    pub fn find(&self, name: &str) -> Result<Option<usize>> {
        let spelt = on_one_line(name);
        if let Some((other, _)) = self.wanted.iter().find(|it| it.1 == spelt && it.0 != name) {
            return Err(Error::bad_input(format!(
                "a header cannot tell the columns {name:?} and {other:?} apart; rename one of them"
            )));
        }
        let fields = |is_it: &dyn Fn(&[u8]) -> bool| {
            Vec::from_iter((0..self.names.len()).filter(|&field| is_it(&self.names[field])).take(2))
        };
        let mut found = fields(&|it| it == spelt.as_bytes());
        if found.is_empty() {
            let is_wanted = |it: &[u8]| self.wanted.iter().any(|(_, name)| name.as_bytes() == it);
            found = fields(&|it| it.trim_ascii() == spelt.as_bytes() && !is_wanted(it));
        }
        match found[..] {
            [_, _] => Err(Error::bad_input(format!(
                "the header has two columns called `{name}`; rename one of them"
            ))),
            _ => Ok(found.first().copied()),
        }
    }
}

/// A name as a header on one line has it. Python's `Table.write_csv` follows the same rule.
pub(super) fn on_one_line(name: &str) -> String {
    name.replace("\r\n", " ").replace(['\r', '\n', '\0'], " ")
}

/// The separator of a table with this header line, if that is not a tab.
pub(super) fn separator_besides_tab(header: &[u8]) -> u8 {
    if header.contains(&b';') && !header.contains(&b',') { b';' } else { b',' }
}

/// While `line` ends inside quotes, adds a space and the `next` line. It adds none unless the file is
/// called a table, because the first line alone decides whether any other file is one.
pub(super) fn join_lines(
    file_name: &str,
    line: &mut Vec<u8>,
    mut next: impl FnMut() -> Result<Option<Vec<u8>>>,
) -> Result<()> {
    if extension(file_name) != "csv" || split_header(separator_of(file_name, line), line).is_ok() {
        return Ok(());
    }
    let mut quotes = memchr::memchr_iter(b'"', line).count();
    while quotes % 2 == 1 {
        let more = next()?.ok_or_else(open_header)?;
        quotes += memchr::memchr_iter(b'"', &more).count();
        line.push(b' ');
        line.extend(without_ending(&more));
        if line.len() >= LONGEST_HEADER_BYTES {
            return Err(open_header());
        }
    }
    Ok(())
}
