//! Dates and times, as ISO 8601 writes them.

use std::fmt;

use chrono::{Datelike, NaiveDate};

use super::Cell;

const MICROSECONDS_IN_A_SECOND: i64 = 1_000_000;
const MICROSECONDS_IN_A_MINUTE: i64 = 60 * MICROSECONDS_IN_A_SECOND;
/// Times are kept to the microsecond, because Python's `datetime` has nothing finer.
pub(crate) const MICROSECONDS_IN_A_DAY: i64 = 24 * 60 * MICROSECONDS_IN_A_MINUTE;

/// Reads `2020-01-31`, `09:30:00.5`, or a date, a `T` or a space, a time and perhaps a time zone.
pub(super) fn parse(text: &[u8]) -> Option<Cell<'static>> {
    if let [_, _, b':', _, _, b':', ..] = text {
        return clock(text).filter(|(_, rest)| rest.is_empty()).map(|it| Cell::TimeOfDay(it.0));
    }
    let &[y0, y1, y2, y3, b'-', m0, m1, b'-', d0, d1, ref rest @ ..] = text else { return None };
    let (year, month, day) = (digits(&[y0, y1, y2, y3])?, digits(&[m0, m1])?, digits(&[d0, d1])?);
    let date = NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32)?;
    let midnight = i64::from(date.to_epoch_days()) * MICROSECONDS_IN_A_DAY;
    let (time, zone) = match rest {
        [] => (0, rest),
        [b'T' | b' ', rest @ ..] => clock(rest)?,
        _ => return None,
    };
    Some(Cell::Timestamp(midnight + time - zone_offset(zone.trim_ascii_start())?))
}

/// Reads `09:30`, `09:30:00` or `09:30:00.5`, and returns what follows it too.
fn clock(text: &[u8]) -> Option<(i64, &[u8])> {
    let &[h0, h1, b':', m0, m1, ref rest @ ..] = text else { return None };
    let mut time = minutes([h0, h1], [m0, m1])?;
    let &[b':', s0, s1, ref rest @ ..] = rest else { return Some((time, rest)) };
    time += digits(&[s0, s1]).filter(|&seconds| seconds < 60)? * MICROSECONDS_IN_A_SECOND;
    let [b'.', rest @ ..] = rest else { return Some((time, rest)) };
    let (fraction, rest) = rest.split_at(rest.iter().take_while(|it| it.is_ascii_digit()).count());
    let microseconds: [u8; 6] = std::array::from_fn(|place| *fraction.get(place).unwrap_or(&b'0'));
    Some((time + digits(&microseconds)?, rest))
}

/// How far a time zone such as `Z`, `+01`, `+0530` or `-08:00` is ahead of UTC.
fn zone_offset(zone: &[u8]) -> Option<i64> {
    let (sign, offset) = match zone {
        b"" | b"Z" | b"UTC" => return Some(0),
        [b'+', offset @ ..] => (1, offset),
        [b'-', offset @ ..] => (-1, offset),
        _ => return None,
    };
    match *offset {
        [h0, h1] => minutes([h0, h1], *b"00"),
        [h0, h1, m0, m1] | [h0, h1, b':', m0, m1] => minutes([h0, h1], [m0, m1]),
        _ => None,
    }
    .map(|offset| sign * offset)
}

/// Hours and minutes, in microseconds.
fn minutes(hours: [u8; 2], minutes: [u8; 2]) -> Option<i64> {
    let (hours, minutes) = (digits(&hours)?, digits(&minutes)?);
    (hours < 24 && minutes < 60).then_some((60 * hours + minutes) * MICROSECONDS_IN_A_MINUTE)
}

fn digits(text: &[u8]) -> Option<i64> {
    text.iter().try_fold(0, |so_far, byte| {
        byte.is_ascii_digit().then(|| 10 * so_far + i64::from(byte - b'0'))
    })
}

/// Writes the date, and then the time in UTC unless it is midnight.
pub(super) fn write_timestamp(time: i64, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let days = time.div_euclid(MICROSECONDS_IN_A_DAY) as i32;
    let Some(date) = NaiveDate::from_epoch_days(days) else { return write!(f, "{time}") };
    write!(f, "{:04}-{:02}-{:02}", date.year(), date.month(), date.day())?;
    match time.rem_euclid(MICROSECONDS_IN_A_DAY) {
        0 => Ok(()),
        time => f.write_str(" ").and_then(|()| write_time_of_day(time, f)),
    }
}

/// Writes `09:30:00`, and a fraction of a second only if there is one.
pub(super) fn write_time_of_day(time: i64, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let seconds = time / MICROSECONDS_IN_A_SECOND;
    write!(f, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    match time % MICROSECONDS_IN_A_SECOND {
        0 => Ok(()),
        fraction => write!(f, ".{}", format!("{fraction:06}").trim_end_matches('0')),
    }
}
