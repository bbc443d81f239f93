//! The hash table of ingest's hot loops, which is written here so that its slots can be prefetched.
//!
//! Its keys are hashes already, and its slots are nearly in their order. So growing it, and sorting it
//! into buckets, both read and write memory in order. A key belongs to a *line* of four slots, and goes
//! to the next only if that is full. So nearly every search stays in the memory that was prefetched.

use rotamax_kernel::{prefetch, scale_hash};

const LINE: usize = 4;

/// A key and its value. It is free while its value is the default one.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Slot<V> {
    pub key: u64,
    pub value: V,
}

impl<V: Default + PartialEq> Slot<V> {
    #[inline(always)]
    pub fn is_free(&self) -> bool {
        self.value == V::default()
    }
}

/// A map from keys to values. Its owner counts the keys, and calls [`reserve`](Self::reserve).
///
/// A key's place follows from its top bits, once it has been rotated left by `ROTATION`. Keys that
/// were chosen by their top bits need a rotation.
#[derive(Default)]
pub(crate) struct Table<V, const ROTATION: u32 = 0> {
    slots: Vec<Slot<V>>,
}

impl<V: Copy + Default + PartialEq, const ROTATION: u32> Table<V, ROTATION> {
    #[inline(always)]
    fn has_room_for(&self, keys: usize) -> bool {
        2 * keys < self.slots.len()
    }

    fn slots_for(keys: usize) -> usize {
        (2 * keys + 1).next_power_of_two().max(64)
    }

    /// The memory that the table takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// How much more memory it takes while it [reserves](Self::reserve) room for this many keys.
    #[inline(always)]
    pub fn growth_bytes(&self, keys: usize) -> usize {
        if self.has_room_for(keys) { 0 } else { size_of::<Slot<V>>() * Self::slots_for(keys) }
    }

    /// Makes room for this many keys in all.
    #[inline(always)]
    pub fn reserve(&mut self, keys: usize) {
        if !self.has_room_for(keys) {
            self.grow(keys);
        }
    }

    #[cold]
    fn grow(&mut self, keys: usize) {
        let larger = Self { slots: vec![Slot::default(); Self::slots_for(keys)] };
        for &mut slot in std::mem::replace(self, larger).take_used() {
            *self.find_by(slot.key, |_| false) = slot;
        }
    }

    #[inline(always)]
    fn line_of(&self, key: u64) -> usize {
        scale_hash(key.rotate_left(ROTATION), (self.slots.len() / LINE) as u64) as usize
    }

    /// Prefetches the slot that [`find`](Self::find) will probably return.
    #[inline(always)]
    pub fn prefetch(&self, key: u64) {
        prefetch(self.slots.as_ptr().wrapping_add(LINE * self.line_of(key)), LINE);
    }

    /// The slot that has the key, or else the free one in which it belongs. That is given the key.
    /// `has_rest` compares the further bits of a key that has some in its value.
    #[inline(always)]
    pub fn find_by(&mut self, key: u64, has_rest: impl Fn(&V) -> bool) -> &mut Slot<V> {
        let mut line = self.line_of(key);
        let lines = self.slots.as_chunks_mut::<LINE>().0;
        loop {
            // No processor can predict which slot it is, or whether the key is new, so neither is a branch.
            let fits = |slot: &Slot<V>| (slot.key == key) & has_rest(&slot.value) | slot.is_free();
            let fitting =
                lines[line].iter().rfold(0, |bits, slot| 2 * bits + u32::from(fits(slot)));
            if fitting != 0 {
                let slot = &mut lines[line][fitting.trailing_zeros() as usize % LINE];
                slot.key = key;
                return slot;
            }
            line = (line + 1) & (lines.len() - 1);
        }
    }

    /// The value of a key that has no further bits, and that no other entry has.
    #[inline(always)]
    pub fn get(&self, key: u64) -> Option<V> {
        let (mut line, lines) = (self.line_of(key), self.slots.as_chunks::<LINE>().0);
        loop {
            let slots = lines.get(line)?;
            let fitting = slots.iter().rfold(0, |bits, slot| 2 * bits + u32::from(slot.key == key));
            if fitting != 0 {
                let slot = &slots[fitting.trailing_zeros() as usize % LINE];
                return (!slot.is_free()).then_some(slot.value);
            } else if slots[LINE - 1].is_free() {
                return None;
            }
            line = (line + 1) & (lines.len() - 1);
        }
    }

    /// Moves the slots that are in use to the front, nearly in the order of their keys, and returns them. Call
    /// [`clear_taken`](Self::clear_taken) before the table is used again.
    pub fn take_used(&mut self) -> &mut [Slot<V>] {
        let (slots, mut used) = (&mut self.slots[..], 0);
        for place in 0..slots.len() {
            let slot = std::mem::take(&mut slots[place]);
            slots[used] = slot;
            used += usize::from(!slot.is_free());
        }
        &mut slots[..used]
    }

    /// Removes the keys that [`take_used`](Self::take_used) has given, of which there were this many.
    pub fn clear_taken(&mut self, keys: usize) {
        self.slots[..keys].fill(Slot::default());
    }

    /// Removes all keys, and keeps the table's size.
    pub fn clear(&mut self) {
        self.slots.fill(Slot::default());
    }
}

impl<const ROTATION: u32> Table<u64, ROTATION> {
    /// Borrows the table for a loop of searches, which can then keep all that it needs in registers.
    #[inline(always)]
    pub fn finder(&mut self, search: LineSearch) -> Finder<'_, ROTATION> {
        Finder { lines: self.slots.as_chunks_mut().0, search }
    }
}

/// See [`Table::finder`].
pub(crate) struct Finder<'a, const ROTATION: u32> {
    lines: &'a mut [[Slot<u64>; LINE]],
    search: LineSearch,
}

impl<const ROTATION: u32> Finder<'_, ROTATION> {
    #[inline(always)]
    fn line_of(&self, key: u64) -> usize {
        scale_hash(key.rotate_left(ROTATION), self.lines.len() as u64) as usize
    }

    /// Like [`Table::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, key: u64) {
        prefetch(self.lines.as_ptr().wrapping_add(self.line_of(key)), 1);
    }

    /// Like [`Table::find_by`], for keys whose further bits nearly always agree.
    #[inline(always)]
    pub fn find(&mut self, key: u64, has_rest: impl Fn(u64) -> bool) -> &mut Slot<u64> {
        let mut line = self.line_of(key);
        let mut at = loop {
            if let Some(place) = self.search.place_in_line(&self.lines[line], key) {
                break LINE * line + place;
            }
            line = (line + 1) & (self.lines.len() - 1);
        };
        let slots = self.lines.as_flattened_mut();
        if !(slots[at].is_free() | has_rest(slots[at].value)) {
            std::hint::cold_path();
            while !(slots[at].is_free() || (slots[at].key == key && has_rest(slots[at].value))) {
                at = (at + 1) & (slots.len() - 1);
            }
        }
        slots[at].key = key;
        &mut slots[at]
    }
}

/// The instructions with which a [`Finder`] searches a line. They change no result.
#[derive(Clone, Copy)]
pub(crate) enum LineSearch {
    #[cfg(target_arch = "x86_64")]
    Avx2(pulp::x86::V3),
    Portable,
}

impl LineSearch {
    /// Runs `work` with the best that this processor has. It must be inlined.
    #[inline(always)]
    pub fn with_best<T>(work: impl FnOnce(Self) -> T) -> T {
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = pulp::x86::V3::try_new() {
            return simd.vectorize(
                #[inline(always)]
                move || work(Self::Avx2(simd)),
            );
        }
        work(Self::Portable)
    }

    /// The first slot of the line that has the key, or is free.
    #[inline(always)]
    fn place_in_line(self, line: &[Slot<u64>; LINE], key: u64) -> Option<usize> {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(simd) => {
                // Each slot gets a bit for its key being equal, and one for its value being zero.
                let wanted = pulp::cast([key, 0, key, 0]);
                let pair = |[a, b]: [Slot<u64>; 2]| {
                    let words = pulp::cast([a.key, a.value, b.key, b.value]);
                    simd.avx
                        ._mm256_movemask_pd(pulp::cast(simd.avx2._mm256_cmpeq_epi64(words, wanted)))
                };
                let fitting = pair([line[0], line[1]]) | pair([line[2], line[3]]) << 4;
                (fitting != 0).then_some(fitting.trailing_zeros() as usize / 2 % LINE)
            }
            Self::Portable => line.iter().position(|slot| (slot.key == key) | slot.is_free()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_search_tells_apart_keys_that_differ_only_in_their_further_bits() {
        let check = |search| {
            let mut table = Table::<u64>::default();
            table.reserve(3000);
            for is_known in [false, true] {
                for number in 0..3000 {
                    let (mut finder, value) = (table.finder(search), number + 1);
                    let slot =
                        finder.find(rotamax_kernel::mix(number / 3), |it| it % 3 == value % 3);
                    assert_eq!(
                        std::mem::replace(&mut slot.value, value),
                        value * u64::from(is_known)
                    );
                }
            }
            assert_eq!(table.take_used().len(), 3000);
            table.clear_taken(3000);
            assert!(table.take_used().is_empty());
        };
        check(LineSearch::Portable);
        LineSearch::with_best(check);
    }
}
