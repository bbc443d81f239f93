//! Reads and writes dates, times and durations. It accepts ISO 8601, and the forms in which Python,
//! pandas and PostgreSQL write durations.

use std::fmt;

use chrono::{Datelike, NaiveDate};

use super::Cell;

const MICROSECONDS_IN_A_SECOND: i64 = 1_000_000;
const MICROSECONDS_IN_A_MINUTE: i64 = 60 * MICROSECONDS_IN_A_SECOND;
/// Times are kept to the microsecond, because Python's `datetime` has nothing finer.
pub(crate) const MICROSECONDS_IN_A_DAY: i64 = 24 * 60 * MICROSECONDS_IN_A_MINUTE;

/// Reads a date, a timestamp, a time of day or a duration.
pub(super) fn parse(text: &[u8]) -> Option<Cell<'static>> {
    timestamp(text).map(Cell::Timestamp).or_else(|| duration(text).map(Cell::Duration))
}

/// Reads `2020-01-31`, or a date, a `T` or a space, a time and perhaps a time zone.
pub(in crate::row) fn timestamp(text: &[u8]) -> Option<i64> {
    let &[y0, y1, y2, y3, b'-', m0, m1, b'-', d0, d1, ref rest @ ..] = text else { return None };
    let (year, month, day) = (digits(&[y0, y1, y2, y3])?, digits(&[m0, m1])?, digits(&[d0, d1])?);
    let date = NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32)?;
    let midnight = i64::from(date.to_epoch_days()) * MICROSECONDS_IN_A_DAY;
    let (time, zone) = match rest {
        [] => (0, rest),
        [b'T' | b' ', rest @ ..] => clock(rest)?,
        _ => return None,
    };
    Some(midnight + time - zone_offset(zone.trim_ascii_start())?)
}

/// Reads `9:30:00.5`, `3 days`, Python's `-1 day, 22:30:00`, pandas' `-1 days +22:30:00`,
/// PostgreSQL's `-2 days -01:00:00`, or ISO 8601's `P1DT2H3.5S`.
fn duration(text: &[u8]) -> Option<i64> {
    let (sign, unsigned) = take_sign(text);
    if let [b'P', parts @ ..] = unsigned {
        return Some(sign * iso_duration(parts)?);
    }
    let (days, rest) = take_digits(unsigned)?;
    let Some(rest) = rest.strip_prefix(b" days").or(rest.strip_prefix(b" day")) else {
        return signed_clock(text);
    };
    let time = match rest {
        [] => 0,
        [b',', b' ', clock @ ..] | [b' ', clock @ ..] => signed_clock(clock)?,
        _ => return None,
    };
    (sign * days).checked_mul(MICROSECONDS_IN_A_DAY)?.checked_add(time)
}

/// Reads `9:30:00` or `-26:00:03.5`.
fn signed_clock(text: &[u8]) -> Option<i64> {
    let (sign, text) = take_sign(text);
    let (hours, &[b':', m0, m1, b':', s0, s1, ref rest @ ..]) = take_digits(text)? else {
        return None;
    };
    let ((fraction, []), 0..100) = (take_fraction(rest), hours) else { return None };
    let (minutes, seconds) = (digits(&[m0, m1])?, digits(&[s0, s1])?);
    let time = ((hours * 60 + minutes) * 60 + seconds) * MICROSECONDS_IN_A_SECOND + fraction;
    (minutes < 60 && seconds < 60).then_some(sign * time)
}

/// Reads what follows the `P` of an ISO 8601 duration. Months and years have no fixed length, so
/// they are not accepted.
fn iso_duration(text: &[u8]) -> Option<i64> {
    let (mut time, mut rest) = (0, text);
    if let (sign, unsigned) = take_sign(text)
        && let Some((days, [b'D', after @ ..])) = take_digits(unsigned)
    {
        (time, rest) = ((sign * days).checked_mul(MICROSECONDS_IN_A_DAY)?, after);
    }
    if let [b'T', clock @ ..] = rest
        && !clock.is_empty()
    {
        rest = clock;
        for (letter, seconds) in [(b'H', 3600), (b'M', 60), (b'S', 1)] {
            if let Some((count, after)) = take_digits(rest)
                && let (fraction, [found, after @ ..]) = take_fraction(after)
                && *found == letter
            {
                let count = count.checked_mul(MICROSECONDS_IN_A_SECOND)?.checked_add(fraction)?;
                (time, rest) = (count.checked_mul(seconds)?.checked_add(time)?, after);
            }
        }
    }
    (rest.is_empty() && !text.is_empty()).then_some(time)
}

fn take_sign(text: &[u8]) -> (i64, &[u8]) {
    match text {
        [b'-', rest @ ..] => (-1, rest),
        [b'+', rest @ ..] | rest => (1, rest),
    }
}

/// Returns the number that a text starts with, and the rest of the text.
fn take_digits(text: &[u8]) -> Option<(i64, &[u8])> {
    let count = text.iter().take_while(|it| it.is_ascii_digit()).count();
    (1..=18).contains(&count).then(|| digits(&text[..count]))?.map(|it| (it, &text[count..]))
}

/// Returns the fraction, such as `.5`, that a text may start with, in millionths, and the rest of
/// the text.
fn take_fraction(text: &[u8]) -> (i64, &[u8]) {
    let [b'.', rest @ ..] = text else { return (0, text) };
    let (fraction, rest) = rest.split_at(rest.iter().take_while(|it| it.is_ascii_digit()).count());
    let millionths: [u8; 6] = std::array::from_fn(|place| *fraction.get(place).unwrap_or(&b'0'));
    (digits(&millionths).expect("they are digits"), rest)
}

/// Reads `09:30`, `09:30:00` or `09:30:00.5`, and returns what follows it too.
fn clock(text: &[u8]) -> Option<(i64, &[u8])> {
    let &[h0, h1, b':', m0, m1, ref rest @ ..] = text else { return None };
    let mut time = minutes([h0, h1], [m0, m1])?;
    let &[b':', s0, s1, ref rest @ ..] = rest else { return Some((time, rest)) };
    time += digits(&[s0, s1]).filter(|&seconds| seconds < 60)? * MICROSECONDS_IN_A_SECOND;
    let (fraction, rest) = take_fraction(rest);
    Some((time + fraction, rest))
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

/// Converts two digits of hours and two of minutes to microseconds.
fn minutes(hours: [u8; 2], minutes: [u8; 2]) -> Option<i64> {
    let (hours, minutes) = (digits(&hours)?, digits(&minutes)?);
    (hours < 24 && minutes < 60).then_some((60 * hours + minutes) * MICROSECONDS_IN_A_MINUTE)
}

pub(super) fn digits(text: &[u8]) -> Option<i64> {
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

/// Writes `09:30:00`, `3 days`, `1 day 02:00:03.5` or `-2 days -01:00:00`, as PostgreSQL does.
pub(super) fn write_duration(time: i64, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let (days, time) = (time / MICROSECONDS_IN_A_DAY, time % MICROSECONDS_IN_A_DAY);
    if days != 0 {
        write!(f, "{days} day{}", if days == 1 { "" } else { "s" })?;
        if time == 0 {
            return Ok(());
        }
        f.write_str(" ")?;
    }
    f.write_str(if time < 0 { "-" } else { "" })?;
    write_time_of_day(time.abs(), f)
}

/// Writes `09:30:00`, and a fraction of a second only if there is one.
fn write_time_of_day(time: i64, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let seconds = time / MICROSECONDS_IN_A_SECOND;
    write!(f, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    match time % MICROSECONDS_IN_A_SECOND {
        0 => Ok(()),
        fraction => write!(f, ".{}", format!("{fraction:06}").trim_end_matches('0')),
    }
}
