//! What a value of a table means, whatever format it came in.
//!
//! Parquet and JSON give values with types, and CSV gives only text, which every program spells in
//! its own way: `101` or `101.0`, `True` or `true`, a date with or without midnight. So every
//! reader makes a [`Cell`], text is given the type that it spells, and each value has one
//! **standard spelling**. Labels, categories and words are made from that spelling alone.

mod period;
pub(super) mod time;
mod types;
mod unicode;

use std::{
    borrow::Cow,
    fmt::{self, Write},
};

use rotamax_base::{Error, Result};

use self::period::LongFrequency;
pub(crate) use self::{period::Frequency, time::MICROSECONDS_IN_A_DAY};
pub use self::{
    period::period_text,
    types::CellTypes,
    unicode::{as_utf8, composed, is_composed},
};
use crate::support::{bytes::any_byte, message::excerpt};

/// How spreadsheets, pandas and R write a missing number. Case does not matter.
const MISSING_NUMBERS: [&str; 7] = ["", "na", "n/a", "nan", "null", "none", "\\n"];
/// From here on, a 32-bit float cannot hold every integer.
const LARGEST_EXACT_F32: f32 = (1 << 24) as f32;
/// The exact value of a 64-bit float has fewer digits than this.
const MOST_FLOAT_DIGITS: usize = 800;

/// One value of a table, or a row's label.
#[derive(Clone, Copy, Debug)]
pub enum Cell<'a> {
    /// A null.
    Missing,
    /// True or false.
    Boolean(bool),
    /// An integer of any width.
    Integer(i128),
    /// NaN is a missing value.
    Float(f64),
    /// `digits / 10^places`.
    Decimal {
        /// The number without its decimal point.
        digits: i128,
        /// How many of those digits follow the point.
        places: u8,
    },
    /// Microseconds since 1970 began in UTC. A date is its midnight, and a timestamp that has no
    /// time zone is taken to be in UTC.
    Timestamp(i64),
    /// A length of time in microseconds. A time of day is the time since midnight.
    Duration(i64),
    /// A week, a month or a quarter of pandas, with its ordinal, which is also its value as a number.
    LongPeriod(LongFrequency, i64),
    /// A period of pandas as Parquet stores it, with its ordinal. It means what pandas writes for it:
    /// a year, a date, a timestamp or a long period.
    StoredPeriod(Frequency, i64),
    /// A string, or a field of a text file. It may spell any of the above.
    Text(&'a [u8]),
}

/// Returns the number that a 32-bit float in a table stands for, which is the one that a CSV file
/// would show for it.
pub fn standard_f32(number: f32) -> f64 {
    match number.abs() > LARGEST_EXACT_F32 {
        true => number.to_string().parse().expect("a float reads its own spelling"),
        false => number.into(),
    }
}

impl<'a> Cell<'a> {
    /// A 32-bit float, as the number that a CSV file would show for it.
    pub fn of_f32(number: f32) -> Self {
        Self::Float(standard_f32(number))
    }

    /// Returns the cell as a number, or `None` if it is missing. The number may be infinite. Dates,
    /// times and durations are measured in days.
    #[inline]
    pub fn number(self) -> Result<Option<f32>> {
        let number = match self {
            Self::Missing => return Ok(None),
            Self::StoredPeriod(frequency, ordinal) => return frequency.cell(ordinal).number(),
            Self::Boolean(truth) => truth.into(),
            Self::Integer(number) => number as f64,
            Self::LongPeriod(_, ordinal) => ordinal as f64,
            Self::Float(number) => number,
            Self::Decimal { digits, places } => decimal_value(digits, places),
            Self::Timestamp(time) | Self::Duration(time) => {
                time as f64 / MICROSECONDS_IN_A_DAY as f64
            }
            Self::Text(text) => return number_of_text(text.trim_ascii())?.number(),
        };
        Ok(Some(number as f32).filter(|number| !number.is_nan()))
    }

    /// Returns the value that the cell has in a number column. Text that is no number is refused.
    #[inline]
    pub fn numeric(self) -> Result<Self> {
        match self {
            Self::Text(text) => number_of_text(text.trim_ascii()),
            typed => Ok(typed),
        }
    }

    /// Returns the standard spelling, which is empty for a missing value. The result may borrow
    /// `scratch`.
    pub fn spelling<'b>(self, scratch: &'b mut String) -> &'b [u8]
    where
        'a: 'b,
    {
        let cell = match self.typed() {
            Self::Text(text) => return text,
            Self::Decimal { mut digits, mut places } => {
                while places > 0 && digits % 10 == 0 {
                    (digits, places) = (digits / 10, places - 1);
                }
                Self::Decimal { digits, places }.typed()
            }
            other => other,
        };
        scratch.clear();
        cell.write_to(scratch);
        scratch.as_bytes()
    }

    /// Returns the spelling that a model with [`untyped_cells`](crate::ReadOptions::untyped_cells)
    /// expects.
    pub fn untyped_spelling<'b>(self, is_category: bool, scratch: &'b mut String) -> &'b [u8]
    where
        'a: 'b,
    {
        let is_integer =
            |text: &&[u8]| str::from_utf8(text).is_ok_and(|it| it.parse::<i128>().is_ok());
        *scratch = match self {
            Self::Text(text) if !is_category => return text,
            Self::Text(text) => match (text.trim_ascii(), boolean(text.trim_ascii())) {
                (_, Some(truth)) => truth.to_string(),
                (text, None) => return text.strip_suffix(b".0").filter(is_integer).unwrap_or(text),
            },
            Self::Float(number) if !number.is_nan() => (number + 0.0).to_string(),
            Self::Decimal { digits, places } => decimal_value(digits, places).to_string(),
            other => other.to_string(),
        };
        scratch.as_bytes()
    }

    /// Appends the cell as a label, or nothing if it is missing.
    ///
    /// Two classes must not be joined by mistake, so a label keeps three things that the standard
    /// spelling changes: the zeros that end a fraction, as in section `1.10`, the word `nan`, and a
    /// code such as `P3D` that is also a duration in ISO 8601.
    pub fn write_label(self, label: &mut String) -> Result<()> {
        match (self, self.typed()) {
            (Self::Text(text), Self::Text(_) | Self::Missing) => {
                label.push_str(label_text(text.trim_ascii())?);
            }
            (Self::Text(text), Self::Duration(_)) if text.contains(&b'P') => {
                label.push_str(label_text(text.trim_ascii())?);
            }
            (_, typed) => typed.write_to(label),
        }
        Ok(())
    }

    fn write_to(self, out: &mut String) {
        write!(out, "{self}").expect("a string can be written to");
    }

    /// Converts text to the typed value that it spells, and a whole decimal to an integer. Text
    /// that already has the standard spelling may stay text.
    #[inline]
    fn typed(self) -> Self {
        let cell = match self {
            Self::Text(text) => match text.trim_ascii() {
                [] | b"nan" | b"NaN" => Self::Missing,
                text if text.iter().all(u8::is_ascii_digit) => Self::Text(text),
                text @ [b'0'..=b'9' | b'+' | b'-' | b'.', ..] => {
                    let is_exact = |cell: &Self| match *cell {
                        Self::Float(number) => stands_for(number, text),
                        _ => true,
                    };
                    spelt_number(text)
                        .filter(is_exact)
                        .or_else(|| time::parse(text))
                        .or_else(|| period::parse(text))
                        .unwrap_or(Self::Text(text))
                }
                text @ [b'P', ..] => time::parse(text).unwrap_or(Self::Text(text)),
                text => boolean(text).map_or(Self::Text(text), Self::Boolean),
            },
            Self::StoredPeriod(frequency, ordinal) => frequency.cell(ordinal),
            other => other,
        };
        let Self::Decimal { digits, places } = cell else { return cell };
        match 10_i128.checked_pow(places.into()) {
            Some(unit) if digits % unit == 0 => Self::Integer(digits / unit),
            Some(_) if digits % 10 == 0 => cell,
            _ => {
                let number = decimal_value(digits, places);
                let is_exact = stands_for(number, itoa::Buffer::new().format(digits).as_bytes());
                if is_exact { Self::Float(number) } else { cell }
            }
        }
    }
}

/// Writes a typed value in the standard way, a decimal with all its places, and text as it is.
impl fmt::Display for Cell<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Missing => Ok(()),
            Self::Boolean(truth) => write!(f, "{truth}"),
            Self::Integer(number) => write!(f, "{number}"),
            Self::Float(number) if number.is_nan() => Ok(()),
            // Python and JSON widen the 32-bit float 1.1 to 1.100000023841858.
            Self::Float(number) if number.fract() != 0.0 && f64::from(number as f32) == number => {
                write!(f, "{}", number as f32)
            }
            // Adding zero turns -0 into 0.
            Self::Float(number) => write!(f, "{}", number + 0.0),
            Self::Decimal { digits, places } => {
                let (sign, places) = (if digits < 0 { "-" } else { "" }, usize::from(places));
                let digits = format!("{:01$}", digits.unsigned_abs(), places + 1);
                let (whole, fraction) = digits.split_at(digits.len() - places);
                write!(f, "{sign}{whole}{}{fraction}", if places > 0 { "." } else { "" })
            }
            Self::Timestamp(time) => time::write_timestamp(time, f),
            Self::Duration(time) => time::write_duration(time, f),
            Self::LongPeriod(frequency, ordinal) => frequency.write(ordinal, f),
            Self::StoredPeriod(frequency, ordinal) => frequency.cell(ordinal).fmt(f),
            Self::Text(text) => f.write_str(&String::from_utf8_lossy(text)),
        }
    }
}

/// Returns the name that a class gets if a file has `label` for it, such as `101` for `101.0` and
/// `true` for `True`. Text that cannot be a label is returned unchanged.
pub fn standard_label(label: &str) -> String {
    let mut standard = String::new();
    let written = Cell::Text(label.as_bytes()).write_label(&mut standard);
    respell_label(&mut standard, false);
    if written.is_ok() { standard } else { label.to_owned() }
}

/// Completes the standard spelling of what [`Cell::write_label`] has written. See
/// [`uncomposed_text`](crate::ReadOptions::uncomposed_text).
#[inline]
pub(crate) fn respell_label(label: &mut String, uncomposed_text: bool) {
    label.truncate(without_idle_zeros(label).len());
    if uncomposed_text || label.is_ascii() {
        return;
    }
    if let Some(plain) = unicode::with_plain_spaces(label) {
        // What is left may spell a number.
        *label = standard_label(&plain);
    } else if let Cow::Owned(respelt) = composed(label) {
        *label = respelt;
    }
}

/// Drops the zeros that end a label which is a number under a millionth. Python and Arrow write such
/// a decimal as `1.0E-7`, which cannot be told from a float, so its zeros cannot count in any format.
fn without_idle_zeros(label: &str) -> &str {
    let digits = label.strip_prefix('-').unwrap_or(label).strip_prefix("0.000000");
    let is_tiny = |digits: &str| {
        digits.bytes().all(|it| it.is_ascii_digit()) && digits.bytes().any(|it| it != b'0')
    };
    if digits.is_some_and(is_tiny) { label.trim_end_matches('0') } else { label }
}

/// Whether a label in the standard spelling is a number or a boolean.
pub fn is_number_label(label: &str) -> bool {
    label.parse::<f64>().is_ok() || boolean(label.as_bytes()).is_some()
}

/// Refuses a label that is too long. A text is checked before it is copied, because no memory has
/// been granted for the copy.
pub(crate) fn check_label_length(bytes: usize) -> Result<()> {
    const LONGEST_LABEL_BYTES: usize = 4096;
    match bytes {
        ..=LONGEST_LABEL_BYTES => Ok(()),
        _ => Err(Error::bad_input(format!(
            "the label is over {LONGEST_LABEL_BYTES} bytes; check that the right column holds it"
        ))),
    }
}

/// Checks that the bytes can be a label. Labels are printed between tabs, one answer to a line, so
/// they cannot hold control characters.
fn label_text(bytes: &[u8]) -> Result<&str> {
    check_label_length(bytes.len())?;
    let has_control = any_byte(bytes, |byte| byte.is_ascii_control());
    let control = has_control.then(|| bytes.iter().find(|it| it.is_ascii_control())).flatten();
    let problem = match (as_utf8(bytes), control) {
        (Some(text), None) => return Ok(text),
        (None, _) => "is not UTF-8 text; save the file as UTF-8",
        (_, Some(b'\t')) => "has a tab in it; replace the tab with a space",
        (_, Some(b'\n' | b'\r')) => "has a line break in it; replace the break with a space",
        (_, Some(_)) => "has a control character in it; remove the character",
    };
    Err(Error::bad_input(format!("the label {} {problem}", excerpt(bytes))))
}

fn number_of_text(text: &[u8]) -> Result<Cell<'static>> {
    if let Ok(number) = fast_float2::parse(text) {
        return Ok(Cell::Float(number));
    }
    if MISSING_NUMBERS.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes())) {
        return Ok(Cell::Missing);
    }
    let typed = boolean(text).map(Cell::Boolean);
    let typed = typed.or_else(|| time::parse(text)).or_else(|| period::parse(text));
    typed.ok_or_else(|| Error::bad_input(format!("{} is not a number", excerpt(text))))
}

/// Parses numbers such as `+1`, `3.0`, `1.50` and `1e-05`. Programs do not write numbers as `007`
/// or `1e5`, so those are taken to be codes and give `None`.
fn spelt_number(text: &[u8]) -> Option<Cell<'static>> {
    let unsigned = text.strip_prefix(b"+").or(text.strip_prefix(b"-")).unwrap_or(text);
    if matches!(unsigned, [b'0', b'0'..=b'9', ..]) {
        return None;
    }
    let number = fast_float2::parse::<f64, _>(text).ok().filter(|number| number.is_finite())?;
    if unsigned.iter().any(|byte| matches!(byte, b'e' | b'E')) {
        let is_code = unsigned.iter().all(u8::is_ascii_alphanumeric);
        return (!is_code).then_some(Cell::Float(number));
    }
    let point = unsigned.iter().position(|&byte| byte == b'.');
    let places = point.map_or(0, |point| unsigned.len() - point - 1);
    let digits = unsigned
        .iter()
        .filter(|byte| byte.is_ascii_digit())
        .try_fold(0_i128, |so_far, digit| {
            so_far.checked_mul(10)?.checked_add((digit - b'0').into())
        })?;
    let digits = if text[0] == b'-' { -digits } else { digits };
    Some(Cell::Decimal { digits, places: places.try_into().ok()? })
}

/// Whether a program that prints `number`, which was read from `text`, could have written the digits
/// of `text`. If not, the float has lost some, and other numbers would be read as the same one.
fn stands_for(number: f64, text: &[u8]) -> bool {
    fn mantissa(text: &[u8]) -> impl Iterator<Item = u8> {
        let mantissa = text.iter().take_while(|byte| !matches!(byte, b'e' | b'E'));
        mantissa.copied().filter(u8::is_ascii_digit).skip_while(|&digit| digit == b'0')
    }
    let significant = |text: &[u8]| {
        let mut digits = Vec::from_iter(mantissa(text));
        digits.truncate(digits.iter().rposition(|&digit| digit != b'0').map_or(0, |last| last + 1));
        digits
    };
    if number.is_normal() && mantissa(text).count() <= f64::DIGITS as usize {
        return true;
    }
    let digits = significant(text);
    let places = digits.len().saturating_sub(1).min(MOST_FLOAT_DIGITS);
    let (shortest, as_long) = (format!("{number:e}"), format!("{number:.places$e}"));
    [shortest, as_long].iter().any(|printed| significant(printed.as_bytes()) == digits)
}

/// The 64-bit float that is nearest to `digits / 10^places`.
fn decimal_value(digits: i128, places: u8) -> f64 {
    // If both numbers are exact as floats, their quotient is correctly rounded.
    match 10_u64.checked_pow(places.into()) {
        Some(unit) if digits.unsigned_abs() < 1 << 53 => digits as f64 / unit as f64,
        _ => format!("{digits}e-{places}").parse().expect("it is written as a float"),
    }
}

fn boolean(text: &[u8]) -> Option<bool> {
    let spells = |word: &str| text.eq_ignore_ascii_case(word.as_bytes());
    (spells("true") || spells("false")).then(|| spells("true"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn spelling(cell: Cell) -> String {
        String::from_utf8(cell.spelling(&mut String::new()).to_vec()).unwrap()
    }

    fn meaning(cell: Cell) -> (String, String, Option<f32>) {
        let mut label = String::new();
        cell.write_label(&mut label).unwrap();
        (spelling(cell), label, cell.number().unwrap())
    }

    #[test]
    fn the_spellings_of_one_value_become_the_first() {
        for same in [
            &["101", "101.0", "+101", " 101.00 ", "1.01e+02", "1.01E2"][..],
            &["0", "-0.0", "0.0"],
            &["1.1", "1.100000023841858", "1.1000000000000001", "1.100000000000000089e+00"],
            &["-0.00001", "-1e-05", "-1.0E-5"],
            &["12345678901234567890123", "12345678901234567890123.00"],
            &["true", "True", "TRUE"],
            &["2020-01-01", "2020-01-01 00:00:00", "2020-01-01T00:00:00.000000000Z"],
            &["2020-01-01", "2020-01-01 05:30:00+05:30", "2019-12-31T19:00-0500"],
            &["1969-12-31 23:59:59.5", "1969-12-31 23:59:59.500000999 UTC"],
            &["09:30:00", "09:30:00.000", "9:30:00", "0 days 09:30:00"],
            &["1 day 02:00:03.5", "1 days 02:00:03.500000", "1 day, 2:00:03.500000", "26:00:03.5"],
            &["-01:30:00", "-1 days +22:30:00", "-1 day, 22:30:00"],
            &["-2 days -01:00:00", "-3 days +23:00:00"],
            &["3 days", "3 days 00:00:00", "3 days, 0:00:00"],
        ] {
            for text in same {
                assert_eq!(spelling(Cell::Text(text.as_bytes())), same[0], "{text}");
                assert_eq!(standard_label(text), same[0], "{text}");
            }
        }
    }

    #[test]
    fn an_iso_duration_is_a_duration_but_may_be_a_code_as_a_label() {
        for (iso, standard) in [
            ("PT93603.5S", "1 day 02:00:03.5"),
            ("P1DT2H0M3.500S", "1 day 02:00:03.5"),
            ("-PT1H30M", "-01:30:00"),
            ("P-1DT22H30M0S", "-01:30:00"),
            ("P0D", "00:00:00"),
        ] {
            assert_eq!(spelling(Cell::Text(iso.as_bytes())), standard);
            assert_eq!(standard_label(iso), iso);
        }
    }

    #[test]
    fn codes_stay_as_they_are() {
        for code in [
            "007",
            "007.0",
            "1e5",
            "1.2.3",
            "-",
            "2020-13-01",
            "2020-13",
            "0999-01",
            "2020Q5",
            "2021-03-01/2021-03-08",
            "16:09",
            "NA",
            "1e+999",
        ] {
            assert_eq!(spelling(Cell::Text(code.as_bytes())), code);
            assert_eq!(standard_label(code), code);
        }
        for code in ["P", "PT", "P1DT", "P1M", "PT5", "Pen", "3 days left", "99999999999999 days"] {
            assert_eq!(spelling(Cell::Text(code.as_bytes())), code);
        }
        for (label, category) in [("1.10", "1.1"), ("-0.050", "-0.05"), ("nan", "")] {
            assert_eq!(spelling(Cell::Text(label.as_bytes())), category);
            assert_eq!(standard_label(label), label);
        }
    }

    #[test]
    fn numbers_that_a_float_cannot_tell_apart_stay_apart() {
        for text in [
            "3E-401",
            "20240101120000.000001",
            "-0.12345678901234567891",
            "1.00000000000000000001e+03",
        ] {
            assert_eq!([spelling(Cell::Text(text.as_bytes())), standard_label(text)], [text; 2]);
        }
        let decimal = Cell::Decimal { digits: 202_401_011_200_000_000_010, places: 7 };
        assert_eq!(spelling(decimal), "20240101120000.000001");
    }

    #[test]
    fn a_bad_label_is_told_what_is_wrong_with_it() {
        for (label, complaint) in [
            (&b"a\tb"[..], "the label `a\\tb` has a tab in it"),
            (b"a\nb", "the label `a\\nb` has a line break in it"),
            (b"a\x1b", "the label `a\\u{1b}` has a control character in it"),
            (b"caf\xe9", "the label `caf\u{fffd}` is not UTF-8 text"),
        ] {
            let message = Cell::Text(label).write_label(&mut String::new()).unwrap_err().message;
            assert!(message.starts_with(complaint), "{message}");
        }
    }

    fn typed_cells() -> impl Strategy<Value = Cell<'static>> {
        let years = 1000 * 365 * MICROSECONDS_IN_A_DAY;
        prop_oneof![
            any::<i64>().prop_map(|number| Cell::Integer(number.into())),
            prop::num::f64::NORMAL.prop_map(Cell::Float),
            prop::num::f32::NORMAL.prop_map(Cell::of_f32),
            (any::<i64>(), 0..25_u8)
                .prop_map(|(digits, places)| Cell::Decimal { digits: digits.into(), places }),
            (-years..years).prop_map(Cell::Timestamp),
            (-MICROSECONDS_IN_A_DAY..MICROSECONDS_IN_A_DAY).prop_map(Cell::Duration),
            (-years..years).prop_map(Cell::Duration),
            (-3000..9000_i64).prop_map(|it| Cell::LongPeriod(LongFrequency::Quarter, it)),
            (-9000..9000_i64).prop_map(|it| Cell::LongPeriod(LongFrequency::Month, it)),
            (0..7_u8, -9000..9000_i64)
                .prop_map(|(end, it)| Cell::LongPeriod(LongFrequency::Week(end), it)),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_value_and_its_text_mean_the_same(cell in typed_cells()) {
            prop_assert_eq!(meaning(Cell::Text(cell.to_string().as_bytes())), meaning(cell));
        }

        #[test]
        fn a_standard_label_stays_as_it_is(text in "[-+]?[0-9]{0,20}[.e:-]?[-+]?[0-9]{0,20}") {
            let label = standard_label(&text);
            prop_assert_eq!(standard_label(&label), label);
        }
    }

    #[test]
    fn a_label_that_is_too_long_is_refused_before_it_is_copied() {
        let mut label = String::new();
        assert!(Cell::Text(&[b'x'; 5000]).write_label(&mut label).is_err());
        assert_eq!(label.capacity(), 0);
    }
}
