//! Cuts what a reader will read into extents, in the order in which it will want them.
//!
//! Readers share an extent only if they name the very same range, so the cuts depend on nothing but the
//! file and the size of the window.

use std::ops::Range;

/// A window has about this many extents, which are fetched side by side.
const EXTENTS_IN_A_WINDOW: u64 = 8;
const LEAST_EXTENT_BYTES: u64 = 256 << 10;
/// Ranges that are no further apart than this share a request.
const MOST_GAP_BYTES: u64 = 1 << 10;
/// A footer is looked for in this much of a file's end.
const TAIL_BYTES: u64 = 64 << 10;

/// An extent, and what shows that its reader has passed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Planned {
    pub range: Range<u64>,
    /// Its row group, and its column there. Without them, it may be wanted until the file is closed.
    pub place: Option<(usize, usize)>,
}

impl Planned {
    pub fn lasting(range: Range<u64>) -> Self {
        Self { range, place: None }
    }

    /// Whether a reader that has come to `other` no longer needs this one.
    pub fn is_behind(&self, other: &Self) -> bool {
        self.place.zip(other.place).is_some_and(|(ours, theirs)| {
            ours.0 < theirs.0 || (ours == theirs && self.range.start < other.range.start)
        })
    }
}

fn usual_bytes(window_bytes: u64) -> u64 {
    (window_bytes / EXTENTS_IN_A_WINDOW).max(LEAST_EXTENT_BYTES)
}

/// Cuts a range into equal parts of at most `most_bytes`.
fn cut(range: Range<u64>, most_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let length = range.end.saturating_sub(range.start);
    let step = length.div_ceil(length.div_ceil(most_bytes).max(1)).max(1);
    range.clone().step_by(step as usize).map(move |start| start..range.end.min(start + step))
}

/// The extents of a range that is read from its start to its end.
pub fn of_stream(range: Range<u64>, window_bytes: u64) -> impl Iterator<Item = Planned> {
    cut(range, usual_bytes(window_bytes)).map(|range| Planned { range, place: Some((0, 0)) })
}

/// The extents of a piece of text. Its reader also looks at the file's first `head_bytes`, and at these
/// `margins` before and after each of its two cuts. Neighbouring pieces share a margin. So the last is
/// wanted at once, while the neighbour has it, unless the extents must be `in_order` to share a request.
pub fn of_text(
    piece: &Range<u64>,
    (head_bytes, margins): (u64, [u64; 2]),
    file_bytes: u64,
    (window_bytes, in_order): (u64, bool),
) -> Vec<Planned> {
    let around = |cut: u64| cut.saturating_sub(margins[0])..file_bytes.min(cut + margins[1]);
    let head = 0..head_bytes.min(file_bytes);
    let mut first = if piece.start > 0 { around(piece.start) } else { head.clone() };
    first.start = first.start.max(head.end).min(first.end);
    let mut last = around(piece.end);
    last.start = last.start.max(first.end).min(last.end);
    let body = of_stream(first.end..last.start, window_bytes);
    let look = |range: Range<u64>| (!range.is_empty()).then(|| Planned::lasting(range));
    let (early, late) = if in_order { (None, look(last)) } else { (look(last), None) };
    [look(head), look(first), early].into_iter().flatten().chain(body).chain(late).collect()
}

/// The range that has the footer of most Parquet files, and the whole of a small one.
pub fn tail(file_bytes: u64) -> Range<u64> {
    file_bytes.saturating_sub(TAIL_BYTES)..file_bytes
}

/// The extents of the wanted `columns` of a row group, which are read side by side.
pub fn of_row_group(group: usize, mut columns: Vec<Range<u64>>, window_bytes: u64) -> Vec<Planned> {
    columns.retain(|it| !it.is_empty());
    columns.sort_by_key(|it| it.start);
    // An extent of each column is in use at any time, and together they should leave most of the window free.
    let all_bytes: u64 = columns.iter().map(|it| it.end - it.start).sum();
    let rounds = all_bytes.div_ceil(window_bytes / 4).max(1);
    columns.dedup_by(|next, last| {
        let is_joined = next.start <= last.end + MOST_GAP_BYTES
            && (next.start < last.end || next.end - last.start <= LEAST_EXTENT_BYTES);
        last.end = if is_joined { last.end.max(next.end) } else { last.end };
        is_joined
    });
    let mut extents = Vec::new();
    for (column, whole) in columns.into_iter().enumerate() {
        let length = whole.end - whole.start;
        let most_bytes = (length / rounds).clamp(LEAST_EXTENT_BYTES, usual_bytes(window_bytes));
        extents.extend(cut(whole.clone(), most_bytes).map(|range| {
            let share_before = (u128::from(range.start - whole.start) << 32) / u128::from(length);
            (share_before, Planned { range, place: Some((group, column)) })
        }));
    }
    extents.sort_by_key(|it| it.0);
    extents.into_iter().map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Returns the one range that the extents cover, without a gap or an overlap.
    fn covered(extents: &[Planned]) -> Range<u64> {
        let mut ranges = Vec::from_iter(extents.iter().map(|it| it.range.clone()));
        ranges.sort_by_key(|it| it.start);
        assert!(ranges.windows(2).all(|it| it[0].end == it[1].start), "{ranges:?}");
        ranges[0].start..ranges[ranges.len() - 1].end
    }

    proptest! {
        #[test]
        fn a_piece_of_text_is_fetched_once_with_its_margins(
            start in prop_oneof![Just(0), 0..3_000_000_u64],
            length in 1..3_000_000_u64,
            rest in 0..900_000_u64,
            in_order: bool,
        ) {
            let (piece, file_bytes) = (start..start + length, start + length + rest);
            let extents = of_text(&piece, (0, [300_000, 400_000]), file_bytes, (1 << 20, in_order));
            prop_assert!(!in_order || extents.is_sorted_by_key(|it| it.range.start));
            let wanted = start.saturating_sub(300_000)..file_bytes.min(piece.end + 400_000);
            prop_assert_eq!(covered(&extents), wanted);
        }
    }

    #[test]
    fn small_columns_share_a_request_and_large_ones_advance_together() {
        let columns = vec![4..100, 100..300, 300..(4 << 20), (4 << 20)..(6 << 20)];
        let extents = of_row_group(0, columns, 4 << 20);
        assert_eq!((covered(&extents), &extents[0].range), (4..6 << 20, &(4..300)));
        let lanes = Vec::from_iter(extents.iter().map(|it| it.place.unwrap().1));
        assert_eq!(lanes[..3], [0, 1, 2]);
        assert!(lanes[1..].windows(3).all(|it| it.contains(&1) && it.contains(&2)), "{lanes:?}");
    }
}
