//! Sections of an exchange's sources that a node has fetched before its steps read them.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use rotamax_base::{Buffer, Digest};

/// Small parts are joined once they take this much. Thousands of them would leave holes in the heap, which count
/// against the node's memory and are too small for anything else.
pub(super) const JOINED_BYTES: usize = 512 << 10;

/// The same sections of some sources.
pub(super) struct Prefetched {
    sections: Range<u32>,
    /// How many of those no step has been given yet.
    unread: AtomicU32,
    /// It begins with the sources' sections, end to end.
    bytes: Buffer,
    sources: Vec<Digest>,
    /// For one source after another, where each section starts in `bytes`. Then where the last one ends.
    offsets: Vec<u64>,
}

/// What a step has taken from the prefetched sections, in the form in which it would have read them.
pub(super) struct Taken {
    /// The sources' sections end to end, in the order of their positions.
    pub bytes: Buffer,
    /// For each of those positions, where its sections start, and where the last one ends.
    pub offsets: BTreeMap<u32, Vec<u64>>,
}

/// A part's bytes, with the offsets of some sections of one source in them.
type SectionsInPart<'a> = (&'a Buffer, &'a [u64]);

impl Prefetched {
    /// `bytes` has these `sections` of the sources end to end. Each source comes with the offsets that they
    /// have in it, and that of their end.
    pub fn new(sections: Range<u32>, bytes: Buffer, sources: &[(Digest, &[u64])]) -> Self {
        let mut offsets = Vec::with_capacity(sources.len() * sections.len() + 1);
        offsets.push(0);
        for (_, own) in sources {
            let start = offsets[offsets.len() - 1];
            offsets.extend(own[1..].iter().map(|it| it - own[0] + start));
        }
        let (unread, sources) =
            (AtomicU32::new(sections.len() as u32), sources.iter().map(|it| it.0).collect());
        Self { sections, unread, bytes, sources, offsets }
    }

    /// Joins parts that have the same sections, and none of whose sections has been given to a step.
    pub fn joined(parts: &[&Self]) -> Self {
        let own_bytes = |part: &Self| part.offsets[part.offsets.len() - 1] as usize;
        let mut bytes = Buffer::with_any_contents(parts.iter().map(|it| own_bytes(it)).sum());
        let (sections, mut rest, mut sources) = (&parts[0].sections, &mut bytes[..], Vec::new());
        for part in parts {
            let place = rest.split_off_mut(..own_bytes(part)).expect("the parts were measured");
            place.copy_from_slice(&part.bytes[..place.len()]);
            let offsets = (0..).map(|place| part.offsets_of(place, sections.clone()));
            sources.extend(part.sources.iter().copied().zip(offsets));
        }
        Self::new(sections.clone(), bytes, &sources)
    }

    /// Whether it is small, and can be [joined](Self::joined) with others that have these sections.
    pub fn is_to_be_joined(&self, sections: &Range<u32>) -> bool {
        self.bytes.len() < JOINED_BYTES / 2
            && self.sections == *sections
            && self.unread.load(Relaxed) as usize == sections.len()
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> u64 {
        (self.bytes.len() + size_of_val(&self.offsets[..]) + size_of_val(&self.sources[..])) as u64
    }

    /// The memory that the result of [`new`](Self::new) takes for these sources.
    pub fn memory_bytes(sources: &[(Digest, &[u64])]) -> u64 {
        let of_one = |own: &[u64]| own[own.len() - 1] - own[0] + size_of_val(own) as u64 + 32;
        sources.iter().map(|it| of_one(it.1)).sum::<u64>() + 512
    }

    /// Whether it has any of these `sections` of a source that `is_wanted`. If so, they count as given to a step.
    pub fn give(&self, sections: &Range<u32>, is_wanted: impl Fn(&Digest) -> bool) -> bool {
        let given = self.overlap(sections).len() as u32;
        let has_them = given > 0 && self.sources.iter().any(is_wanted);
        if has_them {
            self.unread.store(self.unread.load(Relaxed).saturating_sub(given), Relaxed);
        }
        has_them
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether some of its sections have not been given to a step.
    pub fn is_wanted(&self) -> bool {
        self.unread.load(Relaxed) > 0
    }

    fn overlap(&self, sections: &Range<u32>) -> Range<u32> {
        self.sections.start.max(sections.start)..self.sections.end.min(sections.end)
    }

    /// The offsets of some of its sections of the source at this `place`, and of their end.
    fn offsets_of(&self, place: usize, sections: Range<u32>) -> &[u64] {
        let first = place * self.sections.len() + (sections.start - self.sections.start) as usize;
        &self.offsets[first..=first + sections.len()]
    }
}

/// Copies the `sections` of each of the `sources` for which the `parts` have them all. Returns `None` if they
/// would take more than `most_bytes`.
pub(super) fn take(
    mut parts: Vec<&Prefetched>,
    sources: &BTreeMap<u32, Digest>,
    sections: Range<u32>,
    most_bytes: u64,
) -> Option<Taken> {
    parts.sort_by_key(|part| part.sections.start);
    // For each source, the next section that it lacks, and where those before it are.
    let mut found: BTreeMap<Digest, (u32, Vec<SectionsInPart>)> = BTreeMap::new();
    for part in parts {
        for (place, &source) in part.sources.iter().enumerate() {
            let (next, pieces) = found.entry(source).or_insert((sections.start, Vec::new()));
            let more = part.overlap(&(*next..sections.end));
            if more.start == *next && !more.is_empty() {
                *next = more.end;
                pieces.push((&part.bytes, part.offsets_of(place, more)));
            }
        }
    }
    let whole = sources.iter().filter_map(|(&position, source)| {
        found.get(source).filter(|it| it.0 == sections.end).map(|it| (position, &it.1))
    });
    let whole = Vec::from_iter(whole);
    let span = |offsets: &[u64]| offsets[0] as usize..offsets[offsets.len() - 1] as usize;
    let length: usize = whole.iter().flat_map(|it| it.1).map(|it| span(it.1).len()).sum();
    if length as u64 > most_bytes {
        return None;
    }
    let (mut bytes, mut all_offsets, mut end) =
        (Buffer::with_any_contents(length), BTreeMap::new(), 0);
    for (position, pieces) in whole {
        let mut offsets = Vec::with_capacity(sections.len() + 1);
        offsets.push(end as u64);
        for &(from, own) in pieces {
            let piece = &from[span(own)];
            bytes[end..][..piece.len()].copy_from_slice(piece);
            offsets.extend(own[1..].iter().map(|it| it - own[0] + end as u64));
            end += piece.len();
        }
        all_offsets.insert(position, offsets);
    }
    Some(Taken { bytes, offsets: all_offsets })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(source: u8) -> Digest {
        Digest::of(&[source])
    }

    /// Section `n` of a source has `n` bytes, each of which is ten times the source plus `n`.
    fn part(sources: &[u8], sections: Range<u32>) -> Prefetched {
        let offsets = (sections.start..=sections.end).map(|n| u64::from(n * n - n) / 2);
        let (offsets, all) = (Vec::from_iter(offsets), || sections.clone());
        let bytes_of =
            |source: u8| all().flat_map(move |n| vec![10 * source + n as u8; n as usize]);
        let bytes = Vec::from_iter(sources.iter().flat_map(|&it| bytes_of(it)));
        let sources = Vec::from_iter(sources.iter().map(|&it| (digest(it), &offsets[..])));
        Prefetched::new(all(), Buffer::copy_of(&bytes), &sources)
    }

    #[test]
    fn a_source_is_taken_only_if_the_parts_have_all_its_sections() {
        let parts =
            [part(&[2, 1], 2..5), part(&[1, 2, 3], 0..2), part(&[1], 0..3), part(&[3], 3..5)];
        let sources = (5..).zip([2, 3, 4, 1].map(digest)).collect();
        let take = |most_bytes| take(parts.iter().collect(), &sources, 1..4, most_bytes);
        let Taken { bytes, offsets } = take(12).unwrap();
        assert_eq!(&bytes[..], [21, 22, 22, 23, 23, 23, 11, 12, 12, 13, 13, 13]);
        assert_eq!(offsets, [(5, vec![0, 1, 3, 6]), (8, vec![6, 7, 9, 12])].into());
        assert!(take(11).is_none());
    }

    #[test]
    fn joined_parts_give_what_each_would() {
        let (parts, sources) = ([part(&[2, 1], 1..4), part(&[3], 1..4)], [3, 1, 2].map(digest));
        let take = |parts| take(parts, &(0..).zip(sources).collect(), 2..4, 99).unwrap();
        let joined = Prefetched::joined(&parts.each_ref());
        let [apart, joined] = [parts.iter().collect(), vec![&joined]].map(take);
        assert_eq!((&apart.bytes[..], &apart.offsets), (&joined.bytes[..], &joined.offsets));
        assert_eq!(joined.bytes.len(), 15);
    }

    #[test]
    fn a_part_is_wanted_until_steps_of_its_own_exchange_have_had_all_its_sections() {
        let (part, is_own) = (part(&[1], 2..6), |it: &Digest| *it == digest(1));
        assert!(!part.give(&(0..9), |_| false) && !part.give(&(6..9), is_own));
        assert!(part.give(&(0..4), is_own) && part.is_wanted());
        assert!(part.give(&(4..9), is_own) && !part.is_wanted());
    }
}
