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
        for &slot in std::mem::replace(self, larger).take_used() {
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

    /// Moves the slots that are in use to the front, in order, and returns them. Call
    /// [`clear`](Self::clear) before the table is used again.
    pub fn take_used(&mut self) -> &[Slot<V>] {
        let (slots, mut used) = (&mut self.slots[..], 0);
        for place in 0..slots.len() {
            let slot = slots[place];
            slots[used] = slot;
            used += usize::from(!slot.is_free());
        }
        &slots[..used]
    }

    /// Like [`take_used`](Self::take_used), in the order of a `prefix` of the keys. They are nearly in that order
    /// already, and take under half of the table, so they are sorted into the other half.
    pub fn take_sorted(&mut self, prefix: impl Fn(u64) -> u16) -> &[Slot<V>] {
        let count = self.take_used().len();
        let (used, sorted) = self.slots.split_at_mut(count);
        if count < 1 << 12 {
            used.sort_by_key(|slot| prefix(slot.key));
            return used;
        }
        let (mut starts, mut before) = (vec![0_u32; 1 << 16], 0);
        used.iter().for_each(|slot| starts[usize::from(prefix(slot.key))] += 1);
        starts.iter_mut().for_each(|start| before += std::mem::replace(start, before));
        for slot in &*used {
            let next = &mut starts[usize::from(prefix(slot.key))];
            sorted[*next as usize] = *slot;
            *next += 1;
        }
        &sorted[..count]
    }

    /// Removes all keys, and keeps the table's size.
    pub fn clear(&mut self) {
        self.slots.fill(Slot::default());
    }
}

impl<const ROTATION: u32> Table<u64, ROTATION> {
    /// Borrows the table for a loop of searches, which can then keep all that it needs in registers.
    #[inline(always)]
    pub fn finder(&mut self) -> Finder<'_, ROTATION> {
        Finder(self.slots.as_chunks_mut().0)
    }
}

/// See [`Table::finder`].
pub(crate) struct Finder<'a, const ROTATION: u32>(&'a mut [[Slot<u64>; LINE]]);

impl<const ROTATION: u32> Finder<'_, ROTATION> {
    /// Like [`Table::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, key: u64) {
        let line = scale_hash(key.rotate_left(ROTATION), self.0.len() as u64) as usize;
        prefetch(self.0.as_ptr().wrapping_add(line), 1);
    }

    /// Like [`Table::find_by`], for keys whose further bits nearly always agree.
    #[inline(always)]
    pub fn find(&mut self, key: u64, has_rest: impl Fn(u64) -> bool) -> &mut Slot<u64> {
        let mut line = scale_hash(key.rotate_left(ROTATION), self.0.len() as u64) as usize;
        let mut at = loop {
            if let Some(place) = place_in_line(&self.0[line], key) {
                break LINE * line + place;
            }
            line = (line + 1) & (self.0.len() - 1);
        };
        let slots = self.0.as_flattened_mut();
        while !(slots[at].is_free() | (slots[at].key == key) & has_rest(slots[at].value)) {
            at = (at + 1) & (slots.len() - 1);
        }
        slots[at].key = key;
        &mut slots[at]
    }
}

/// The first slot of the line that has the key, or is free.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn place_in_line(line: &[Slot<u64>; LINE], key: u64) -> Option<usize> {
    use std::arch::x86_64::*;

    // Each slot gets two bits for the halves of its key being equal, and two for those of its value
    // being zero.
    // SAFETY: SSE2 is part of x86-64, and a slot is 16 bytes without padding.
    let halves = unsafe {
        let wanted = _mm_set_epi64x(0, key as i64);
        let test =
            |at: usize| _mm_cmpeq_epi32(_mm_loadu_si128((&raw const line[at]).cast()), wanted);
        let pair = |at: usize| _mm_packs_epi32(test(at), test(at + 1));
        _mm_movemask_epi8(_mm_packs_epi16(pair(0), pair(2)))
    };
    let fitting = halves & halves >> 1 & 0x5555;
    (fitting != 0).then_some(fitting.trailing_zeros() as usize / 4 % LINE)
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn place_in_line(line: &[Slot<u64>; LINE], key: u64) -> Option<usize> {
    line.iter().position(|slot| (slot.key == key) | slot.is_free())
}
