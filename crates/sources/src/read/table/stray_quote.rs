//! Judges whether a record of several lines is really several rows.
//!
//! A quote that is opened by mistake and closed by a later inch mark makes a valid record of all
//! the rows between them. Lists of prices and pieces of code may have the right number of commas
//! too. What tells rows from those is above all that they have labels.

use rotamax_base::Result;

use super::record::Record;
use crate::row::{
    HiddenRows,
    cell::{Cell, is_number_label},
};

/// This many lines that have a field for each column are suspect, even if they read as prose.
const FEWEST_LINES_OF_A_TABLE: usize = 8;
/// This many are suspect if they do not read as prose, or if an inch mark closes them.
const FEWEST_LINES_OF_A_LIST: usize = 3;
/// Prose is unlikely to have this many lines that all have a field for each column.
const MOST_FULL_LINES_OF_PROSE: usize = 64;
/// The fields of this many lines are looked at.
const SAMPLED_LINES: usize = 16;
/// A longer field is not kept to be looked up among the labels.
const LONGEST_SAMPLED_LABEL_BYTES: usize = 256;

/// Counts the further lines of a record that could be rows of their own.
pub(super) struct RowLikeLines {
    separator: u8,
    columns: usize,
    lines: usize,
    /// The lines that have a field for each column, and those of them that do not read as prose.
    full: usize,
    row_like: usize,
    /// The quotes in all the record's lines.
    quotes: usize,
}

impl RowLikeLines {
    /// `quotes` is the number of them in the record's first line.
    pub fn new(separator: u8, columns: usize, quotes: usize) -> Self {
        Self { separator, columns, lines: 0, full: 0, row_like: 0, quotes }
    }

    /// A line is like a row if it has a field for each column, and is not prose.
    pub fn add(&mut self, line: &[u8]) {
        let is_full = memchr::memchr_iter(self.separator, line).count() + 1 == self.columns;
        self.quotes += memchr::memchr_iter(b'"', line).count();
        self.full += usize::from(is_full);
        self.row_like += usize::from(is_full && !is_prose(line, self.separator));
        self.lines += usize::from(!line.is_empty());
    }

    /// The number of the lines that are not blank.
    pub fn lines(&self) -> usize {
        self.lines
    }

    /// Whether most of the lines are like rows.
    pub fn may_be_rows(&self) -> bool {
        2 * self.row_like > self.lines
            || (self.full > MOST_FULL_LINES_OF_PROSE && self.full == self.lines)
    }

    /// Fails if `record`, whose further lines these are, itself shows that they may be rows. If only
    /// the labels of the data set or of the model can show that, it returns those to look for.
    /// `label` is the number of the label's field.
    ///
    /// A refusal is no bad row, because skipping the first line would make rows of a true value's
    /// others.
    pub fn judge(&self, record: &Record, label: Option<usize>) -> Result<Option<HiddenRows>> {
        let quoted = (0..record.len()).find(|&field| record.field(field).contains(&b'\n'));
        let Some(quoted) = quoted.filter(|_| 2 * self.full > self.lines) else { return Ok(None) };
        let has_inch_mark = ends_in_inches(record.field(quoted), self.separator);
        let fewest = match (has_inch_mark, self.may_be_rows()) {
            // Further quotes in the right places show a writer that knows the rules.
            _ if self.quotes > 2 => FEWEST_LINES_OF_A_TABLE,
            (true, true) => 1,
            (false, false) => FEWEST_LINES_OF_A_TABLE,
            _ => FEWEST_LINES_OF_A_LIST,
        };
        if self.full < fewest {
            return Ok(None);
        }
        let refusal = || Err(HiddenRows::refusal(self.lines));
        // The closing line ends in the record's own later fields, so those are no evidence. If the
        // lines were rows, the opening one would have such fields too.
        let later_fields = self.columns - 1 - quoted;
        let opening = record.field(quoted).split(|&it| it == b'\n').next().unwrap_or_default();
        let from_end = || opening.rsplit(|&it| it == self.separator).map(<[u8]>::trim_ascii);
        let is_pair = self.lines == 1 && later_fields > 0;
        if (self.full < FEWEST_LINES_OF_A_TABLE && from_end().count() <= later_fields)
            || (is_pair && label.is_none_or(|it| it > quoted) && is_prose(opening, self.separator))
        {
            return Ok(None);
        }
        let column = |field| {
            fields_of_further_lines(record, quoted, field).map(move |further| {
                match is_pair && field > quoted {
                    true => from_end().nth(self.columns - 1 - field).unwrap_or_default(),
                    false => further,
                }
            })
        };
        let own = |field| match record.field(field) {
            // The quote is at the start of this field, which ends at the first separator.
            all if field == quoted => all.split(|&it| it == self.separator).next().unwrap_or(all),
            all => all.trim_ascii(),
        };

        let Some(label) = label.filter(|&field| !own(field).is_empty()) else {
            // Without labels, the evidence is that the other columns go on as in this row.
            let others = || (0..record.len()).filter(|&field| field != quoted);
            let goes_on = |field| {
                let kind = Kind::of(own(field));
                column(field).take(SAMPLED_LINES).all(|it| Kind::of(it) == kind)
            };
            let has_ids = others().any(|field| Kind::of(own(field)) != Kind::Words);
            let are_rows = self.may_be_rows() && (has_inch_mark || has_ids);
            let is_refused = are_rows && others().next().is_some() && others().any(goes_on);
            return if is_refused { refusal() } else { Ok(None) };
        };

        let with_own_label = column(label).filter(|&it| it == own(label)).count();
        let is_long = self.full > MOST_FULL_LINES_OF_PROSE;
        if with_own_label >= if is_long { 1 } else { FEWEST_LINES_OF_A_TABLE } {
            return refusal();
        }
        let labels = Vec::from_iter(column(label).take(SAMPLED_LINES).map(label_of));
        let is_number = is_number_label(&label_of(own(label)));
        let is_alike = |it: &&String| !it.is_empty() && is_number_label(it) == is_number;
        let is_most = |count: usize| 2 * count > labels.len();
        // In sorted data the lines may be all the rows that a class has.
        let is_repeated = |it: &&String| labels.iter().filter(|other| other == it).count() > 1;
        let repeated = labels.iter().filter(is_alike).filter(is_repeated).count();
        if has_inch_mark && self.may_be_rows() && is_most(repeated) {
            return refusal();
        }
        let are_alike = is_most(labels.iter().filter(is_alike).count());
        Ok(Some(HiddenRows { are_alike, has_inch_mark, lines: self.lines, labels }))
    }
}

/// Prose and verse have commas too, but a space or the end of the line follows each of those.
fn is_prose(line: &[u8], separator: u8) -> bool {
    memchr::memchr_iter(separator, line).all(|at| line.get(at + 1).is_none_or(|&next| next == b' '))
}

/// What each further line of the field `quoted` would have in the column `field` if it were a row.
/// The last of them goes on with the record's later fields.
fn fields_of_further_lines(
    record: &Record,
    quoted: usize,
    field: usize,
) -> impl Iterator<Item = &[u8]> {
    let mut lines = record.field(quoted).split(|&byte| byte == b'\n').skip(1).peekable();
    let rows = std::iter::from_fn(move || {
        let line = lines.next()?;
        let later = if lines.peek().is_none() { quoted + 1..record.len() } else { 0..0 };
        let fields = line.split(|&byte| byte == record.separator());
        let mut fields = fields.chain(later.map(|later| record.field(later)));
        Some((!line.is_empty()).then(|| fields.nth(field).unwrap_or_default().trim_ascii()))
    });
    rows.flatten()
}

/// Whether a quote after this value could stand for inches or seconds, in a row that is more than
/// one number such as `1,299`.
fn ends_in_inches(value: &[u8], separator: u8) -> bool {
    let line = value.rsplit(|&byte| byte == b'\n').next().unwrap_or_default().trim_ascii();
    let is_numeric = |byte: &u8| byte.is_ascii_digit() || [separator, b'.'].contains(byte);
    if line.contains(&separator) && line.iter().all(is_numeric) {
        return false;
    }
    let end = String::from_utf8_lossy(&value[value.len().saturating_sub(4)..]);
    end.trim_end_matches(' ').chars().next_back().is_some_and(char::is_numeric)
}

/// The label that a field would be, which is empty if it can be none.
fn label_of(field: &[u8]) -> String {
    let mut label = String::new();
    if field.len() > LONGEST_SAMPLED_LABEL_BYTES
        || Cell::Text(field).write_label(&mut label).is_err()
    {
        label.clear();
    }
    label
}

/// A rough kind of value, which the rows of one column usually share.
#[derive(PartialEq)]
enum Kind {
    Words,
    Integer,
    Fraction,
    Code,
}

impl Kind {
    fn of(field: &[u8]) -> Self {
        let is_numeric = |byte: &u8| byte.is_ascii_digit() || b"+-.".contains(byte);
        match field {
            _ if !field.iter().any(u8::is_ascii_digit) || field.contains(&b' ') => Self::Words,
            _ if !field.iter().all(is_numeric) => Self::Code,
            _ if field.contains(&b'.') => Self::Fraction,
            _ => Self::Integer,
        }
    }
}
