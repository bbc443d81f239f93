//! Sorts rows by numbers that are hashes. A sort that compares those mispredicts half its branches.

const DIGIT_BITS: u32 = 12;
const DIGITS: usize = 1 << DIGIT_BITS;

/// Sorts items by a number of up to 24 bits. Items with equal numbers keep their order.
pub(crate) fn sort_by_number<T: Copy>(items: &mut Vec<T>, number: impl Fn(&T) -> u32) {
    if items.len() < DIGITS / 8 {
        return items.sort_by_key(number);
    }
    let mut sorted = items.clone();
    for shift in [0, DIGIT_BITS] {
        let digit = |item: &T| (number(item) >> shift) as usize % DIGITS;
        let (mut starts, mut before) = (vec![0_u32; DIGITS], 0);
        items.iter().for_each(|item| starts[digit(item)] += 1);
        if starts[0] as usize == items.len() {
            continue;
        }
        starts.iter_mut().for_each(|start| before += std::mem::replace(start, before));
        for item in &*items {
            let next = &mut starts[digit(item)];
            sorted[*next as usize] = *item;
            *next += 1;
        }
        std::mem::swap(items, &mut sorted);
    }
}

/// Sorts items in their own order, whose first 24 bits `prefix` gives.
pub(crate) fn sort<T: Copy + Ord>(items: &mut Vec<T>, prefix: impl Fn(&T) -> u32) {
    sort_by_number(items, &prefix);
    items.chunk_by_mut(|a, b| prefix(a) == prefix(b)).for_each(<[T]>::sort_unstable);
}

/// Sorts items by a number, if few are far from their places. Items with equal numbers keep their order.
pub(crate) fn sort_nearly_sorted<T: Copy>(items: &mut [T], number: impl Fn(&T) -> u16) {
    for mut place in 1..items.len() {
        let item = items[place];
        if number(&items[place - 1]) > number(&item) {
            while place > 0 && number(&items[place - 1]) > number(&item) {
                items[place] = items[place - 1];
                place -= 1;
            }
            items[place] = item;
        }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    #[test]
    fn it_sorts_as_the_standard_sort_does() {
        for (count, mask) in [(9, !0), (9000, !0), (9000, !0 >> 12), (9000, 0xfff << 52 | 3)] {
            let mut items = Vec::from_iter((0..count).map(|it| mix(it) & mask));
            let mut expected = items.clone();
            expected.sort_unstable();
            super::sort(&mut items, |item| (item >> 40) as u32);
            assert_eq!(items, expected);
        }
    }
}
