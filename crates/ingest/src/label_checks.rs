//! Labels that may be no classes: a header's first name, a mark for a missing value, or a label that
//! is joined to a word. Only all the labels of a data set together can show that.

use std::collections::BTreeSet;

use rotamax_base::{Error, Result};
use rotamax_sources::{
    Clue, FirstLine, Place, ReadOptions, before_separator, is_number_label, joined_label,
    one_too_many,
};

use crate::{Summary, suspects::Suspect};

impl Summary {
    /// Fails if a label may be no class. The summary must cover the whole data set.
    pub(crate) fn check_labels(&self, options: &ReadOptions) -> Result<()> {
        let problem = self.marked_label(options).or_else(|| self.joined_label());
        match problem.or_else(|| self.header()) {
            Some((error, place)) => Err(error.at(self.lines.locate(place))),
            None => Ok(()),
        }
    }

    /// Among numbers a mark is a missing label, and among codes like it a class. Among other words it
    /// may be either.
    fn marked_label(&self, options: &ReadOptions) -> Option<(Error, &Place)> {
        if self.has_missing_labels(options) {
            let (label, mark) = self.marks.iter().min_by_key(|(_, mark)| &mark.place)?;
            let reason = format!(
                "the row has no label, because `{label}` among numbers is a missing value, \
                 unless you pass --missing-label ''"
            );
            // If bad rows may be skipped, the data is read again without those.
            return (options.bad_row_limit() == 0).then(|| (one_too_many(&reason, 0), &mark.place));
        }
        let marks = self.marks.iter().filter(|(label, _)| {
            options.missing_labels.is_empty() && options.is_unsettled_mark(label)
        });
        let doubtful = marks.filter(|(label, mark)| !mark.has_nulls && !self.are_codes_like(label));
        let (label, mark) = doubtful.min_by_key(|(_, mark)| &mark.place)?;
        let problem = format!(
            "the label `{label}` may be a class, or stand for a missing label; pass --missing-label \
             '{label}' and --max-bad-rows to skip such rows, or --missing-label '' if every label is \
             a class"
        );
        Some((Error::bad_input(problem), &mark.place))
    }

    /// Whether all the labels have the form of ISO's codes for countries, or for languages, of which
    /// this mark is one.
    fn are_codes_like(&self, mark: &str) -> bool {
        let is_code: fn(&str) -> bool = match mark {
            "NA" => |it| it.len() == 2 && it.bytes().all(|byte| byte.is_ascii_uppercase()),
            "nan" => |it| {
                let language = it.split(['-', '_']).next().unwrap_or_default();
                matches!(language.len(), 2 | 3)
                    && language.bytes().all(|it| it.is_ascii_lowercase())
            },
            _ => return false,
        };
        self.labels.keys().all(is_code)
    }

    /// A separator in fastText's labels ends them if each has one, or if what precedes it is a label.
    fn joined_label(&self) -> Option<(Error, &Place)> {
        let place = self.evidence.first(Clue::SeparatorInLabel)?;
        let starts = || self.labels.keys().map(before_separator);
        let is_joined = starts().all(|start| start.is_some())
            || starts().flatten().any(|start| self.labels.get(start).is_some());
        is_joined.then(|| (joined_label(), place))
    }

    /// A warning of a first line that has passed for a row only because of its text.
    pub(crate) fn header_warning(&self) -> Option<String> {
        let first_lines = self
            .suspects
            .iter()
            .filter(|(label, it)| it.first_line.is_some() && !is_number_label(label));
        let (label, rarest) = first_lines.min_by_key(|(_, it)| (it.rows, &it.place))?;
        let is_rarest =
            self.labels.iter().filter(|(_, total)| total.rows <= rarest.rows).count() == 1;
        is_rarest.then(|| {
            format!(
                "{}: this line is read as a row, though no other has the label `{label}`; if it is a \
                 header, name its columns with --label-column and --text-column",
                self.lines.locate(&rarest.place)
            )
        })
    }

    /// Finds a label that is only on first lines, and that stands out from all the other labels.
    fn header(&self) -> Option<(Error, &Place)> {
        let first_lines = || self.suspects.iter().filter(|(_, it)| it.first_line.is_some());
        let names = BTreeSet::from_iter(first_lines().map(|(label, _)| &**label));
        names.first()?;
        let others = || self.labels.iter().filter(|(label, _)| !names.contains(label));
        let fewest_rows = others().map(|(_, total)| total.rows).min()?;
        let are_numbers = others().all(|(label, _)| is_number_label(label));
        let is_written_otherwise = |label: &str| {
            let mut kinds = [char::is_uppercase, char::is_whitespace].into_iter();
            kinds.any(|kind| label.contains(kind) && !others().any(|(it, _)| it.contains(kind)))
        };
        let reason = |label: &str, it: &Suspect| match it.first_line {
            Some(line) if self.may_be_names(label, line) && fewest_rows > it.rows => {
                Some("every other label has more rows")
            }
            _ if it.rows > 1 && it.content_hash.is_some() => Some("several files start with it"),
            _ if are_numbers && !is_number_label(label) => Some("the other labels are numbers"),
            Some(FirstLine::OfTable) => Some("its fields are those of a table"),
            Some(FirstLine::OneWord) if !self.evidence.has(Clue::OneWordText) => {
                Some("no other text is one word")
            }
            _ if fewest_rows > it.rows && is_written_otherwise(label) => {
                Some("no other label has its capitals or spaces")
            }
            _ => None,
        };
        let headers = first_lines().filter_map(|(label, it)| Some((&it.place, reason(label, it)?)));
        let (place, reason) = headers.min()?;
        let problem = format!(
            "this line's label is only on first lines, and {reason}, so it looks like a header; name \
             its columns with --label-column and --text-column, or insist that it is a row with \
             --format tsv"
        );
        Some((Error::bad_input(problem), place))
    }

    /// Whether a first line may have the names of two columns. Any row may come first, so a few ordinary
    /// words may not, if other rows are as short. A number is a name only beside another single word, as in
    /// the header `0<TAB>1` that pandas writes.
    fn may_be_names(&self, label: &str, line: FirstLine) -> bool {
        match line {
            FirstLine::Sentence => false,
            FirstLine::Ordinary if self.evidence.has(Clue::ShortText) => false,
            FirstLine::Ordinary | FirstLine::WithOneName => !is_number_label(label),
            FirstLine::OneWord | FirstLine::OfTable => true,
        }
    }
}
