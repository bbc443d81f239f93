//! The hash table of ingest's hot loops, which is written here so that its slots can be prefetched.
//!
//! It probes linearly, and its slots are nearly in the order of their keys' hashes. So growing it, and
//! sorting it into buckets, both read and write memory in order.

use rotamax_kernel::{mix, prefetch, scale_hash};

/// A key and its value. It is free while its value is the default one.
#[derive(Clone, Copy, Default)]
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
/// A key's place follows from its [`mix`], rotated left by `ROTATION` bits. Keys that were chosen by
/// the top bits of that hash need a rotation.
#[derive(Default)]
pub(crate) struct Table<V, const ROTATION: u32 = 0> {
    slots: Vec<Slot<V>>,
}

impl<V: Copy + Default + PartialEq, const ROTATION: u32> Table<V, ROTATION> {
    #[inline(always)]
    fn has_room_for(&self, keys: usize) -> bool {
        8 * keys < 5 * self.slots.len()
    }

    fn slots_for(keys: usize) -> usize {
        (8 * keys / 5 + 1).next_power_of_two().max(64)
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
    fn place_of(&self, key: u64) -> usize {
        scale_hash(mix(key).rotate_left(ROTATION), self.slots.len() as u64) as usize
    }

    /// Prefetches the slot that [`find`](Self::find) will probably return.
    #[inline(always)]
    pub fn prefetch(&self, key: u64) {
        prefetch(self.slots.as_ptr().wrapping_add(self.place_of(key)), 1);
    }

    /// The slot that has the key, or else the free one in which it belongs. That is given the key.
    #[inline(always)]
    pub fn find(&mut self, key: u64) -> &mut Slot<V> {
        self.find_by(key, |_| true)
    }

    /// Like [`find`](Self::find), for a key that has further bits in its value.
    #[inline(always)]
    pub fn find_by(&mut self, key: u64, has_rest: impl Fn(&V) -> bool) -> &mut Slot<V> {
        let mut place = self.place_of(key);
        // No processor can predict whether a key is new, so that must not be a branch of its own.
        let differences = |slot: &Slot<V>| {
            ((slot.key ^ key) | u64::from(!has_rest(&slot.value))).min(u64::from(!slot.is_free()))
        };
        while std::hint::black_box(differences(&self.slots[place])) != 0 {
            place = (place + 1) & (self.slots.len() - 1);
        }
        let slot = &mut self.slots[place];
        slot.key = key;
        slot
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

    /// Removes all keys, and keeps the table's size.
    pub fn clear(&mut self) {
        self.slots.fill(Slot::default());
    }
}
