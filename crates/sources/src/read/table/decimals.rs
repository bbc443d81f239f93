//! Rewrites the numbers of spreadsheets, such as `24,5` and `1,250.75`, as programs write them.

use rotamax_base::{Error, Result};

use crate::{
    read::evidence::{Clue, Clues},
    support::message::excerpt,
};

/// What a number such as `1,250` or `1.250` means, which by itself could be read in two ways.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::read) enum DecimalMark {
    /// The user has said that commas mark the fractions.
    Comma,
    /// The user has said that points do.
    Point,
    /// The table has semicolons, as it would with decimal commas. The other numbers must confirm it.
    ProbablyComma,
    /// The table has another separator, so `1,250` is a bad cell.
    ProbablyPoint,
}

impl DecimalMark {
    /// Returns the cell of a number column with a decimal point, and with nothing between its
    /// thousands. Any other cell is returned as it is.
    #[inline]
    pub fn standard<'a>(
        self,
        cell: &'a [u8],
        scratch: &'a mut Vec<u8>,
        clues: &mut Clues,
    ) -> Result<&'a [u8]> {
        // The no-break spaces end in these two bytes.
        let is_special = |byte: &u8| matches!(byte, b',' | b' ' | 0xa0 | 0xaf);
        let is_plain = !cell.iter().any(is_special)
            && match self {
                Self::Comma => false,
                Self::ProbablyComma => match cell.iter().filter(|&&byte| byte == b'.').count() {
                    0 => true,
                    1 => clues.has(Clue::DecimalPoint),
                    _ => false,
                },
                Self::Point | Self::ProbablyPoint => true,
            };
        if is_plain {
            if !clues.has(Clue::PointMayGroup)
                && matches!(cell, [.., b'.', _, _, _])
                && is_grouped(unsigned(cell), b'.')
            {
                clues.add_all(self.clues_of_doubtful_point());
            }
            return Ok(cell);
        }
        let spaced =
            String::from_utf8_lossy(cell.trim_ascii()).replace(['\u{a0}', '\u{202f}'], " ");
        let number = spaced.as_bytes();
        let (with_comma, with_point) =
            (is_number(number, b',', b'.'), is_number(number, b'.', b','));
        let mark = match (with_comma, with_point, self) {
            (false, false, _) | (false, _, Self::Comma) | (_, false, Self::Point) => {
                return Ok(cell);
            }
            (false, true, _) | (_, true, Self::Point) => {
                clues.add_if(self == Self::ProbablyComma, Clue::DecimalPoint);
                b'.'
            }
            (true, false, _) | (true, true, Self::Comma) => {
                let has_grouping_point = self != Self::Comma && number.contains(&b'.');
                clues.add_if(number.contains(&b',') || has_grouping_point, Clue::DecimalComma);
                b','
            }
            // Spaces around a number do not settle what its point means.
            (true, true, _) if !number.contains(&b',') => {
                if number.contains(&b'.') {
                    clues.add_all(self.clues_of_doubtful_point());
                }
                b'.'
            }
            (true, true, Self::ProbablyComma) => {
                clues.add(Clue::CommaMayGroup);
                b','
            }
            (true, true, Self::ProbablyPoint) => {
                return Err(Error::bad_input(format!(
                    "{} has a decimal comma, or else one between thousands; pass --format \
                     decimal-comma-csv or --format decimal-point-csv",
                    excerpt(number)
                )));
            }
        };
        scratch.clear();
        scratch.extend(number.iter().filter_map(|&byte| match byte {
            _ if byte == mark => Some(b'.'),
            b'.' | b',' | b' ' => None,
            _ => Some(byte),
        }));
        Ok(scratch)
    }

    /// The clues of a number such as `1.250` that is read with a decimal point.
    fn clues_of_doubtful_point(self) -> Clues {
        let mut clues = Clues::of(Clue::PointMayGroup);
        clues.add_if(self == Self::ProbablyComma, Clue::PointMayGroupBySemicolons);
        clues
    }
}

/// Whether this is a number whose fraction, if any, follows `mark`, and whose thousands `between` or
/// spaces may divide.
fn is_number(text: &[u8], mark: u8, between: u8) -> bool {
    let mut parts = unsigned(text).splitn(2, |byte| byte.eq_ignore_ascii_case(&b'e'));
    let (mantissa, exponent) = (parts.next().unwrap_or_default(), parts.next());
    let mut parts = mantissa.splitn(2, |&byte| byte == mark);
    let (whole, fraction) = (parts.next().unwrap_or_default(), parts.next());
    let is_whole_valid = is_digits(whole)
        || (exponent.is_none() && (is_grouped(whole, between) || is_grouped(whole, b' ')));
    is_whole_valid && fraction.is_none_or(is_digits) && exponent.map(unsigned).is_none_or(is_digits)
}

/// Whether these are digits that `between` divides into thousands.
fn is_grouped(whole: &[u8], between: u8) -> bool {
    let mut groups = whole.split(|&byte| byte == between);
    groups.next().is_some_and(|first| is_digits(first) && first.len() <= 3 && first[0] != b'0')
        && groups.all(|group| group.len() == 3 && is_digits(group))
}

fn is_digits(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(u8::is_ascii_digit)
}

fn unsigned(text: &[u8]) -> &[u8] {
    text.strip_prefix(b"-").or(text.strip_prefix(b"+")).unwrap_or(text)
}
