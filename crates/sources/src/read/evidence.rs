//! Settles whether bytes that two dialects allow have been read in the right one.
//!
//! A reader takes each row in its usual meaning, and notes a [`Clue`] if the row has another, or if it
//! rules a dialect out. The first place of each clue is kept for the whole data set, so the verdict
//! does not depend on how the rows are cut into files and pieces.

use std::collections::BTreeMap;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{
    place::{LineCounts, Place},
    table_doubts::{Doubt, DoubtFinding, TableDoubts},
};
use crate::{Piece, ReadOptions};

/// Something that one row shows about the program which wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Clue {
    /// In CSV, lines that are each a whole row were read as one quoted value.
    RowsAsOneValue,
    /// In CSV, a quoted value has a line that is no row.
    ValueOfLines,
    /// Only quoting explains a field, as it holds a separator or an escaped quote, or is a quoted name.
    NeededQuotes,

    /// Between tabs, lines that could be one quoted value were read as rows.
    ValueAsRows,
    /// Between tabs, a quoted value has a line that is no row.
    ValueOfLinesBetweenTabs,
    /// Between tabs, a line has a quote that no CSV library writes.
    BareQuote,
    /// A text kept quotes that a program which quotes every text would have added.
    NeedlessQuotes,
    /// A text is not in quotes.
    UnquotedText,
    /// Between tabs, a line that Spark could have written kept its quotes and backslashes.
    KeptEscapes,
    /// The same in raw text whose label has none, so that they change only its punctuation.
    KeptEscapesInText,

    /// A record was read with backslashes as escapes.
    BackslashesEscape,
    /// That record could also go on in the next line, by RFC 4180.
    BackslashMayNotEscape,
    /// A record was read by RFC 4180, and means something else if backslashes are escapes.
    BackslashesMayEscape,
    /// A value has a doubled quote.
    DoubledQuote,

    /// A number such as `24,5` can only have a decimal comma.
    DecimalComma,
    /// A number such as `1,250` was read with a decimal comma.
    CommaMayGroup,
    /// A number such as `1.250` was read with a decimal point.
    PointMayGroup,
    /// The same in a table with semicolons, which suggest decimal commas.
    PointMayGroupBySemicolons,
    /// In such a table, a number such as `24.5` can only have a decimal point.
    DecimalPoint,

    /// A label of fastText has a comma, a semicolon or a no-break space in it.
    SeparatorInLabel,
    /// A text that is not on a first line is one word, as a column's name usually is.
    OneWordText,
    /// In a query, a first line of labelled text has a label that the model lacks.
    UnknownFirstLabel,
    /// The same, if the line is taken for a header only where its text of one word stands out.
    UnknownFirstLabelOfWord,
    /// In a query, another line has such a label.
    UnknownLaterLabel,
    /// In a query, a line has one of the model's labels.
    KnownLabel,
    /// The job's own label map has renamed a row's label.
    RenamedLabel,

    /// A quoted value that is read has kept two backslashes, which is how Spark writes one.
    DoubledBackslash,
    /// A quoted value has a backslash that escapes nothing, which Spark would have doubled.
    LoneBackslash,
    /// One of the lines of a [`Clue::RowsAsOneValue`] has the label of the row that took it in.
    OwnLabelInValue,
    /// A text that is not on a first line has no more words than a column's name may.
    ShortText,
    /// A row was left out for its label, which is not empty.
    SkippedLabel,
}

/// A set of clues.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Clues(u32);

impl Clues {
    const ALL: [Clue; 31] = [
        Clue::RowsAsOneValue,
        Clue::ValueOfLines,
        Clue::NeededQuotes,
        Clue::ValueAsRows,
        Clue::ValueOfLinesBetweenTabs,
        Clue::BareQuote,
        Clue::NeedlessQuotes,
        Clue::UnquotedText,
        Clue::KeptEscapes,
        Clue::KeptEscapesInText,
        Clue::BackslashesEscape,
        Clue::BackslashMayNotEscape,
        Clue::BackslashesMayEscape,
        Clue::DoubledQuote,
        Clue::DecimalComma,
        Clue::CommaMayGroup,
        Clue::PointMayGroup,
        Clue::PointMayGroupBySemicolons,
        Clue::DecimalPoint,
        Clue::SeparatorInLabel,
        Clue::OneWordText,
        Clue::UnknownFirstLabel,
        Clue::UnknownFirstLabelOfWord,
        Clue::UnknownLaterLabel,
        Clue::KnownLabel,
        Clue::RenamedLabel,
        Clue::DoubledBackslash,
        Clue::LoneBackslash,
        Clue::OwnLabelInValue,
        Clue::ShortText,
        Clue::SkippedLabel,
    ];

    pub fn of(clue: Clue) -> Self {
        Self(1 << clue as u32)
    }

    pub fn add(&mut self, clue: Clue) {
        self.add_all(Self::of(clue));
    }

    pub fn add_if(&mut self, is_shown: bool, clue: Clue) {
        self.0 |= u32::from(is_shown) << clue as u32;
    }

    pub fn add_all(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn has(self, clue: Clue) -> bool {
        self.0 & Self::of(clue).0 != 0
    }

    pub fn has_all(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }
}

/// What some rows have shown of the programs that wrote them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The first place of each clue.
    clues: BTreeMap<Clue, Place>,
    doubts: TableDoubts,
}

const ROWS_OR_VALUE: &str = "a quote opens in this row and takes in lines that are whole rows";

impl Evidence {
    /// Notes the clues of a row that comes after all those so far.
    pub(crate) fn add(&mut self, clues: Clues, place: &Place) {
        for clue in Clues::ALL.into_iter().filter(|&clue| clues.has(clue)) {
            self.clues.entry(clue).or_insert_with(|| place.clone());
        }
    }

    /// Ends the evidence of one piece, and adds what its decoder has found.
    pub(super) fn end_piece(&mut self, piece: &Piece, mut findings: Vec<(Doubt, DoubtFinding)>) {
        let of_backslashes = match self.has(Clue::DoubledQuote) || self.has(Clue::LoneBackslash) {
            true => Some(DoubtFinding::Settled),
            false => self.first(Clue::DoubledBackslash).cloned().map(DoubtFinding::raised_at),
        };
        findings.extend(of_backslashes.map(|it| (Doubt::DoubledBackslash, it)));
        self.doubts = TableDoubts::of(piece, findings);
    }

    /// Adds the evidence of other rows. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        self.doubts.merge(other.doubts);
        for (clue, place) in other.clues {
            if self.clues.get(&clue).is_none_or(|ours| place < *ours) {
                self.clues.insert(clue, place);
            }
        }
    }

    /// The first row that gave this clue.
    pub fn first(&self, clue: Clue) -> Option<&Place> {
        self.clues.get(&clue)
    }

    /// Whether any row gave this clue.
    pub fn has(&self, clue: Clue) -> bool {
        self.clues.contains_key(&clue)
    }

    /// Fails if a row has two meanings, and the others do not show that it was given the right one. The
    /// evidence must cover the whole data set.
    pub fn check(&self, options: &ReadOptions, lines: &LineCounts) -> Result<()> {
        let mut doubts =
            self.clues.iter().filter_map(|(&clue, at)| Some((at, self.doubt(clue, options)?)));
        match doubts.next() {
            Some((place, doubt)) => Err(Error::bad_input(doubt).at(lines.locate(place))),
            None => self.doubts.check(lines),
        }
    }

    /// Why the row that gave `clue` may have been misread, if it may.
    fn doubt(&self, clue: Clue, options: &ReadOptions) -> Option<String> {
        let has = |clue| self.has(clue);
        let between_tabs = "pass --format tsv if each line is a row, or --format quoted-tsv if a \
                            CSV library has quoted the values";
        let backslashes = "pass --format spark-csv if a backslash escapes a quote, or --format \
                           multiline-csv if it is an ordinary character (with tabs, spark-tsv or \
                           quoted-tsv)";
        let decimals = "pass --format decimal-comma-csv if commas mark the fractions, or --format \
                        decimal-point-csv if points do";
        Some(match clue {
            // Where values span lines, some of those lines have a row's commas by chance.
            Clue::RowsAsOneValue if has(Clue::ValueOfLines) => return None,
            Clue::RowsAsOneValue | Clue::OwnLabelInValue => {
                format!(
                    "{ROWS_OR_VALUE}; if that is a mistake, put the value in quotes and write each \
                 quote in it as \"\", and if the lines are one value, pass --format multiline-csv"
                )
            }
            Clue::ValueAsRows if !has(Clue::BareQuote) => {
                format!("{ROWS_OR_VALUE}; {between_tabs}")
            }
            Clue::ValueOfLinesBetweenTabs if has(Clue::BareQuote) => format!(
                "a quote opens in this row and closes on a later line, but other rows' quotes are \
                 ordinary characters; {between_tabs}"
            ),
            Clue::NeedlessQuotes if !has(Clue::UnquotedText) && options.reads_punctuation() => {
                "every text is in quotes, which may or may not be part of it; pass --format \
                 quoted-tsv to remove them, or --format tsv to keep them"
                    .to_owned()
            }
            Clue::KeptEscapesInText if !options.reads_punctuation() => return None,
            Clue::KeptEscapes | Clue::KeptEscapesInText if !has(Clue::BareQuote) => {
                "this row's quotes and backslashes may be Spark's, or part of its values; pass \
                 --format spark-tsv to remove them, or --format tsv to keep them"
                    .to_owned()
            }
            Clue::BackslashesMayEscape if has(Clue::BackslashesEscape) => format!(
                "this row's backslashes have two meanings, as other rows use them as escapes; \
                 {backslashes}"
            ),
            Clue::BackslashMayNotEscape if has(Clue::DoubledQuote) => format!(
                "this row's backslash has two meanings, as other rows double their quotes; \
                 {backslashes}"
            ),
            Clue::CommaMayGroup if !has(Clue::DecimalComma) => format!(
                "a number in this row has a decimal comma, or else one between thousands; {decimals}"
            ),
            Clue::PointMayGroup if has(Clue::DecimalComma) => format!(
                "other numbers have decimal commas, so a point in this row may stand between \
                 thousands; {decimals}"
            ),
            Clue::PointMayGroupBySemicolons if !has(Clue::DecimalPoint) => format!(
                "a number in this row has a decimal point, or else one between thousands, as is \
                 usual with semicolons; {decimals}"
            ),
            Clue::UnknownFirstLabelOfWord if has(Clue::OneWordText) => return None,
            Clue::UnknownFirstLabel | Clue::UnknownFirstLabelOfWord
                if has(Clue::KnownLabel) && !has(Clue::UnknownLaterLabel) =>
            {
                "the model has the label of every line but the first, so that may be a header; if \
                 it is, remove it, and if it is a row, pass --format tsv"
                    .to_owned()
            }
            _ => return None,
        })
    }

    /// Adds advice to the error of a bad row, if an earlier row may have been ended too soon.
    pub fn explain(&self, mut error: Error) -> Error {
        if self.has(Clue::BackslashesMayEscape) {
            error.message +=
                "; if a backslash escapes a quote in this file, pass --format spark-csv";
        }
        error
    }

    /// The traits of the dialect that only its rows could show.
    pub fn traits(&self) -> impl Iterator<Item = &'static str> {
        let traits = [
            (Clue::BackslashesEscape, "backslashes before quotes"),
            (Clue::DecimalComma, "decimal commas"),
        ];
        traits.into_iter().filter(|&(clue, _)| self.has(clue)).map(|(_, name)| name)
    }

    /// The approximate memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.clues.values().map(|place| place.file.len() + 64).sum::<usize>()
            + self.doubts.memory_bytes()
    }
}
