//! Follows the quotes in a table's lines, to find where a record ends and how it escapes quotes.
//!
//! RFC 4180 doubles a quote within a value, and Spark puts a backslash before it. A [`Scan`] reads a
//! record in both ways, and takes the one under which it is valid. The reader and the cutter share
//! it, so they agree on every record. The `csv` crates cannot do this, because they accept a
//! misplaced quote without saying so.

use crate::read::evidence::{Clue, Clues};

/// How a quote is written within a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::read) enum Escape {
    /// `"12"" vinyl"`
    Doubled,
    /// `"12\" vinyl"`. Within quotes, a backslash is then written `\\`.
    Backslash,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    FieldStart,
    Unquoted,
    UnquotedBackslash,
    Quoted,
    QuotedBackslash,
    /// Just after a quote in a quoted field. It either closes the field or is the first of a pair.
    AfterQuote,
}

/// What one byte does to the value of its field.
pub(super) enum Effect {
    Keep,
    Drop,
    /// It takes the place of the backslash before it.
    Replace,
    EndField,
}

/// One way of reading a record, as far as its bytes have been given.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    separator: u8,
    escape: Escape,
    state: State,
    fields: usize,
    /// How many quotes have closed a value in the middle of its field.
    misplaced_quotes: usize,
    /// Whether a field that is not quoted holds a quote, as `5" nail` does.
    has_bare_quote: bool,
    has_doubled_quote: bool,
    has_escaping_backslash: bool,
    /// Whether a backslash within quotes stands before something that it cannot escape.
    has_lone_backslash: bool,
}

impl Reading {
    pub fn new(separator: u8, escape: Escape) -> Self {
        Self {
            separator,
            escape,
            state: State::FieldStart,
            fields: 1,
            misplaced_quotes: 0,
            has_bare_quote: false,
            has_doubled_quote: false,
            has_escaping_backslash: false,
            has_lone_backslash: false,
        }
    }

    /// A reading by RFC 4180 that starts inside a quoted value.
    pub fn within_quotes(separator: u8) -> Self {
        Self { state: State::Quoted, ..Self::new(separator, Escape::Doubled) }
    }

    /// Whether the bytes so far end inside quotes.
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Quoted | State::QuotedBackslash)
    }

    pub fn has_misplaced_quote(&self) -> bool {
        self.misplaced_quotes > 0
    }

    /// Whether a program that writes this dialect could have written the bytes so far.
    pub fn is_strict(&self) -> bool {
        let mixes_escapes = self.escape == Escape::Backslash && self.has_doubled_quote;
        !(self.has_misplaced_quote() || self.has_bare_quote || mixes_escapes)
    }

    /// What the quotes of a strict record show. `hides_separator` says that one is within them.
    pub fn clues(&self, hides_separator: bool) -> Clues {
        let (mut clues, has_escape) =
            (Clues::default(), self.has_doubled_quote || self.has_escaping_backslash);
        clues.add_if(hides_separator || has_escape, Clue::NeededQuotes);
        clues.add_if(self.has_doubled_quote, Clue::DoubledQuote);
        clues
    }

    /// How many bytes at the start of `bytes` are kept without changing the state.
    #[inline]
    pub fn ordinary_bytes(&self, bytes: &[u8]) -> usize {
        let found = match (self.state, self.escape) {
            (State::Quoted, Escape::Doubled) => memchr::memchr(b'"', bytes),
            (State::Unquoted, Escape::Doubled) => memchr::memchr2(b'"', self.separator, bytes),
            (State::Quoted | State::Unquoted, Escape::Backslash) => {
                memchr::memchr3(b'"', b'\\', self.separator, bytes)
            }
            _ => Some(0),
        };
        found.unwrap_or(bytes.len())
    }

    #[inline]
    pub fn step(&mut self, byte: u8) -> Effect {
        use State::{AfterQuote, FieldStart, Quoted, QuotedBackslash, Unquoted, UnquotedBackslash};
        let is_escape = byte == b'\\' && self.escape == Escape::Backslash;
        let (state, effect) = match (self.state, byte) {
            (QuotedBackslash, b'"' | b'\\') | (UnquotedBackslash, b'"') => {
                self.has_escaping_backslash = true;
                (if self.is_open() { Quoted } else { Unquoted }, Effect::Replace)
            }
            (Quoted, b'"') => (AfterQuote, Effect::Drop),
            (Quoted, _) if is_escape => (QuotedBackslash, Effect::Keep),
            (Quoted, _) => (Quoted, Effect::Keep),
            (QuotedBackslash, _) => {
                self.has_lone_backslash = true;
                (Quoted, Effect::Keep)
            }
            (FieldStart, b'"') => (Quoted, Effect::Drop),
            (AfterQuote, b'"') => {
                self.has_doubled_quote = true;
                (Quoted, Effect::Keep)
            }
            _ if byte == self.separator => {
                self.fields += 1;
                (FieldStart, Effect::EndField)
            }
            (AfterQuote, _) => {
                self.misplaced_quotes += usize::from(byte != b'\r');
                (Unquoted, Effect::Keep)
            }
            // Between tabs, text that is not quoted is taken as it is.
            _ if is_escape && self.separator != b'\t' => (UnquotedBackslash, Effect::Keep),
            _ => {
                self.has_bare_quote |= byte == b'"';
                (Unquoted, Effect::Keep)
            }
        };
        self.state = state;
        effect
    }

    pub fn feed(&mut self, mut bytes: &[u8]) {
        while let Some((&byte, rest)) = bytes[self.ordinary_bytes(bytes)..].split_first() {
            self.step(byte);
            bytes = rest;
        }
    }
}

/// How many fields a record must have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::read) enum Width {
    Columns(usize),
    /// A label and a text, or a text alone.
    RawText,
    Unknown,
}

/// What the end of a line means for its record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    /// The line ends inside quotes, so the record goes on.
    Open,
    Closed(Escape),
    /// The lines so far are no record.
    Broken(Fault),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fault {
    MisplacedQuote,
    /// A backslash stands before a quote, but the record is valid with neither kind of escape.
    Backslash,
    /// The record has this number of fields, which is wrong.
    Fields(usize),
}

/// Reads one record in every way that may be right. Give it each line with [`Self::feed`], in any
/// number of parts, and then call [`Self::end_line`].
pub(super) struct Scan {
    width: Width,
    /// The reading that the user has stated, or else that of RFC 4180, and why it has failed.
    usual: Reading,
    fault: Option<Fault>,
    /// The reading with backslashes. Until the first backslash it does not differ, and is `None`.
    other: Option<Reading>,
    may_have_other: bool,
    /// Misplaced quotes on a record's first line, as in `"Red" cup`, harm no other row.
    tolerated_quotes: usize,
    lines: usize,
    /// The fields that the first line and the present one have if quotes are ordinary characters.
    first_plain_fields: usize,
    plain_fields: usize,
    is_line_empty: bool,
    is_each_line_a_row: bool,
    clues: Clues,
}

impl Scan {
    pub fn new(separator: u8, stated: Option<Escape>, width: Width) -> Self {
        Self {
            width,
            usual: Reading::new(separator, stated.unwrap_or(Escape::Doubled)),
            fault: None,
            other: None,
            may_have_other: stated.is_none(),
            tolerated_quotes: usize::MAX,
            lines: 0,
            first_plain_fields: 0,
            plain_fields: 1,
            is_line_empty: true,
            is_each_line_a_row: true,
            clues: Clues::default(),
        }
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        if self.may_have_other && self.other.is_none() && memchr::memchr(b'\\', bytes).is_some() {
            self.other = Some(Reading { escape: Escape::Backslash, ..self.usual });
        }
        self.usual.feed(bytes);
        self.other.iter_mut().for_each(|other| other.feed(bytes));
        self.plain_fields += memchr::memchr_iter(self.usual.separator, bytes).count();
        self.is_line_empty &= bytes.is_empty();
    }

    /// Takes a whole line, without its ending.
    pub fn line(&mut self, line: &[u8]) -> End {
        self.feed(line);
        self.end_line()
    }

    pub fn end_line(&mut self) -> End {
        self.count_line();
        self.fault = self.fault.or(self.fault_of_usual());
        let usual = self.usual;
        let is_valid = |it: &Reading| it.is_strict() && (it.is_open() || self.may_end(it));
        let is_usual_valid = self.fault.is_none() && is_valid(&usual);
        let has_backslash = self.other.is_some_and(|it| it.has_escaping_backslash);
        let other = self.other.filter(|it| has_backslash && is_valid(it));
        let end = match (other, self.fault) {
            _ if is_usual_valid && !usual.is_open() => {
                self.clues.add_if(other.is_some(), Clue::BackslashesMayEscape);
                let has_lone = self.other.is_some_and(|it| it.has_lone_backslash);
                self.clues.add_if(has_lone, Clue::LoneBackslash);
                self.close(usual)
            }
            (Some(other), _) if !other.is_open() => {
                self.clues.add(Clue::BackslashesEscape);
                self.clues.add_if(is_usual_valid, Clue::BackslashMayNotEscape);
                self.close(other)
            }
            (Some(_), _) => End::Open,
            (None, Some(fault)) => End::Broken(fault),
            _ if usual.is_open() => End::Open,
            _ if usual.has_misplaced_quote() && has_backslash => End::Broken(Fault::Backslash),
            _ => self.close(usual),
        };
        if end == End::Open {
            self.begin_further_line();
        }
        end
    }

    fn count_line(&mut self) {
        self.lines += 1;
        if self.lines == 1 {
            self.first_plain_fields = self.plain_fields;
        }
        self.is_each_line_a_row &= match self.width {
            _ if self.is_line_empty => true,
            Width::RawText => self.plain_fields > 1 || self.first_plain_fields == 1,
            _ => self.fits(self.plain_fields),
        };
    }

    fn fits(&self, fields: usize) -> bool {
        match self.width {
            Width::Columns(columns) => fields == columns,
            Width::RawText => fields <= 2,
            Width::Unknown => true,
        }
    }

    /// With tabs, where a record ends must not depend on its width. The cutter does not know whether
    /// such a file is a table or raw text.
    fn may_end(&self, reading: &Reading) -> bool {
        reading.separator == b'\t' || self.fits(reading.fields)
    }

    /// Most programs do not quote text between tabs, so there a record must be flawless for its
    /// quotes to count.
    fn fault_of_usual(&self) -> Option<Fault> {
        let (usual, has_tabs) = (&self.usual, self.usual.separator == b'\t');
        if usual.misplaced_quotes > self.tolerated_quotes || (has_tabs && !usual.is_strict()) {
            return Some(Fault::MisplacedQuote);
        }
        let is_wrong = self.lines > 1 && !usual.is_open() && !self.may_end(usual);
        is_wrong.then_some(Fault::Fields(usual.fields))
    }

    /// A reading under which the record has ended is wrong, now that the record goes on.
    fn begin_further_line(&mut self) {
        if !self.usual.is_open() {
            self.fault.get_or_insert(Fault::MisplacedQuote);
        }
        if self.other.take_if(|it| !it.is_open()).is_some() {
            self.may_have_other = false;
        }
        self.feed(b"\n");
        self.tolerated_quotes = self.usual.misplaced_quotes;
        (self.plain_fields, self.is_line_empty) = (1, true);
    }

    fn close(&mut self, chosen: Reading) -> End {
        self.usual = chosen;
        if chosen.is_strict() {
            let hides_separator = self.lines == 1 && self.plain_fields > chosen.fields;
            self.clues.add_all(chosen.clues(hides_separator));
        }
        End::Closed(chosen.escape)
    }

    /// The number of fields so far.
    pub fn fields(&self) -> usize {
        self.usual.fields
    }

    /// Whether that number suits the width.
    pub fn has_right_width(&self) -> bool {
        self.fits(self.fields())
    }

    /// The number of lines so far.
    pub fn lines(&self) -> usize {
        self.lines
    }

    /// Whether each line would be a whole row, or blank, if quotes were ordinary characters.
    pub fn is_each_line_a_row(&self) -> bool {
        self.is_each_line_a_row
    }

    /// What the escapes of a closed record show about its file.
    pub fn clues(&self) -> Clues {
        self.clues
    }
}

/// Whether the whole of a field is in quotes, and each quote within it is doubled.
pub(in crate::read) fn is_quoted(field: &[u8]) -> bool {
    let [b'"', inner @ .., b'"'] = field else { return false };
    inner.chunk_by(u8::eq).all(|run| run[0] != b'"' || run.len() % 2 == 0)
}

/// Returns a field of a line that was split without regard to quotes. It loses its own quotes if it
/// [`is_quoted`], so that a stray quote in another field does not give a label another name.
pub(in crate::read) fn without_quotes(field: &[u8]) -> std::borrow::Cow<'_, [u8]> {
    if !is_quoted(field) {
        return field.into();
    }
    let runs = field[1..field.len() - 1].chunk_by(u8::eq);
    runs.flat_map(|run| if run[0] == b'"' { &run[..run.len() / 2] } else { run }).copied().collect()
}
