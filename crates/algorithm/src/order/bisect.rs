//! Orders the classes by balanced spherical 2-means clustering, which is applied again to each half
//! until groups of four are left.
//!
//! Every sum is made in one fixed order, so the result is the same on any machine.

use std::ops::Range;

use rayon::prelude::*;
use rotamax_kernel::{LANES, mix};
use serde::{Deserialize, Serialize};

use super::sample::{Entry, unpack};

/// One split reassigns its classes at most this many times.
const MAX_ITERATIONS: usize = 8;

/// A split stops early once no more than one class in this many changes sides.
const SETTLED_ONE_IN: usize = 64;

/// The smallest group whose classes share updates. The order within it does not matter.
const SMALLEST_GROUP: usize = 4;

/// The two halves of a group are ordered on separate threads if it has at least this many classes.
const PARALLEL_FROM: usize = 256;

/// A split of at least this many classes shares its own work among the threads. There are too few
/// such splits to keep them busy otherwise.
const PARALLEL_SPLIT_FROM: usize = 8192;

/// One of the equal groups that the first few splits give. Each can be put in order apart from the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Branch {
    /// How many of the groups come before it in the order.
    pub index: u32,
    /// How many groups there are, which is a power of two.
    pub count: u32,
}

impl Branch {
    /// All the classes.
    pub(super) const WHOLE: Self = Self { index: 0, count: 1 };

    /// Its places in the order of this many classes.
    pub(super) fn places(self, classes: usize) -> Range<usize> {
        (0..self.count.ilog2()).rev().fold(0..classes, |group, level| {
            let middle = group.start + left_half(group.len());
            if self.index >> level & 1 == 0 { group.start..middle } else { middle..group.end }
        })
    }
}

/// Returns the numbers of the classes at these `places` of the order, in which similar ones are next to each other.
pub(super) fn order(
    profiles: Vec<&mut [Entry]>,
    features: u32,
    places: Range<usize>,
    parallel: bool,
) -> Vec<u32> {
    let member = |(class, profile)| Member { class, profile, side: 0 };
    let mut members = Vec::from_iter((0..).zip(profiles).map(member));
    order_group(&mut members, places.clone(), features as usize, 0, parallel);
    members[places].iter().map(|member| member.class).collect()
}

/// A class in the group that is being split.
struct Member<'a> {
    class: u32,
    /// The features that the class shares with others of the group, numbered within the group.
    profile: &'a mut [Entry],
    /// The centroid that the profile is counted in: 0 for the left, 1 for the right.
    side: usize,
}

/// Puts a group of classes in order, recursively, as far as it takes to fill the `wanted` places. The members'
/// feature numbers are below `features`.
fn order_group(
    members: &mut [Member],
    wanted: Range<usize>,
    features: usize,
    seed: u64,
    parallel: bool,
) {
    if members.len() <= SMALLEST_GROUP || wanted.is_empty() {
        return;
    }
    let (side_by_side, middle) =
        (parallel && members.len() >= PARALLEL_FROM, left_half(members.len()));
    let features = keep_shared_features(members, features, parallel);
    split(members, middle, Centroids::new(features), seed, parallel);
    let ((left, right), Range { start, end }) = (members.split_at_mut(middle), wanted);
    let [on_left, on_right] =
        [start..end.min(middle), start.saturating_sub(middle)..end.saturating_sub(middle)];
    let order_left = || order_group(left, on_left, features, seed_of_half(seed, 0), parallel);
    let order_right = || order_group(right, on_right, features, seed_of_half(seed, 1), parallel);
    if side_by_side {
        rayon::join(order_left, order_right);
    } else {
        order_left();
        order_right();
    }
}

fn seed_of_half(seed: u64, side: u64) -> u64 {
    mix(seed ^ (1 + side))
}

/// How many of a group's members go to the left. Cuts fall between class blocks, and within a block between
/// groups that share updates.
fn left_half(members: usize) -> usize {
    match members {
        _ if members <= SMALLEST_GROUP => members,
        ..=LANES => members.next_power_of_two() / 2,
        _ => members.div_ceil(LANES).div_ceil(2) * LANES,
    }
}

/// Which of 32 features are in one profile or more, and in two or more.
#[derive(Clone, Copy, Default)]
struct Word {
    seen: u32,
    shared: u32,
    shared_before: u32,
}

/// The word that has an entry's feature, and its bit there.
fn place(entry: &Entry) -> (usize, u32) {
    (unpack(entry).0 as usize / 32, 1 << (unpack(entry).0 % 32))
}

/// Removes the features that only one member has, since they make no two members similar, and
/// renumbers the others from 0. Returns how many are left. So a small group has short profiles, and
/// centroids that fit in the processor's cache.
fn keep_shared_features(members: &mut [Member], features: usize, parallel: bool) -> usize {
    let parallel = parallel && members.len() >= PARALLEL_SPLIT_FROM;
    let mut words = if parallel {
        let share = members.len().div_ceil(rayon::current_num_threads()).max(PARALLEL_SPLIT_FROM);
        let join = |mut ours: Vec<Word>, theirs: Vec<Word>| {
            for (ours, theirs) in ours.iter_mut().zip(theirs) {
                ours.shared |= theirs.shared | ours.seen & theirs.seen;
                ours.seen |= theirs.seen;
            }
            ours
        };
        let words = members.par_chunks(share).map(|members| find_shared(members, features));
        words.reduce_with(join).expect("there are members")
    } else {
        find_shared(members, features)
    };
    let mut all_shared = 0;
    for word in &mut words {
        word.shared_before = all_shared;
        all_shared += word.shared.count_ones();
    }
    let renumber = |Member { profile, .. }: &mut Member| {
        let mut kept = 0;
        for index in 0..profile.len() {
            let (word, bit) = place(&profile[index]);
            let Word { shared, shared_before, .. } = words[word];
            let number = shared_before + (shared & (bit - 1)).count_ones();
            profile[kept] = profile[index];
            profile[kept][..4].copy_from_slice(&number.to_le_bytes());
            kept += usize::from(shared & bit != 0);
        }
        *profile = &mut std::mem::take(profile)[..kept];
    };
    match parallel {
        true => members.par_iter_mut().with_min_len(PARALLEL_FROM).for_each(renumber),
        false => members.iter_mut().for_each(renumber),
    }
    all_shared as usize
}

fn find_shared(members: &[Member], features: usize) -> Vec<Word> {
    let mut words = vec![Word::default(); features.div_ceil(32)];
    for (word, bit) in members.iter().flat_map(|member| member.profile.iter().map(place)) {
        words[word].shared |= words[word].seen & bit;
        words[word].seen |= bit;
    }
    words
}

/// Splits a group in two, and moves the `left` members of the left side to the front. On each side
/// the members stay in the order of their classes, so that profiles are read in the order in which
/// they are stored.
fn split(members: &mut [Member], left: usize, mut centroids: Centroids, seed: u64, parallel: bool) {
    let count = members.len() as u64;
    let first = mix(seed) % count;
    let second = (first + 1 + mix(!seed) % (count - 1)) % count;
    for (side, place) in [first, second].into_iter().enumerate() {
        centroids.add(members[place as usize].profile, side, 1.0);
    }
    let sides = choose_sides(members, left, &centroids, parallel);

    centroids.clear();
    for (member, side) in members.iter_mut().zip(sides) {
        member.side = side;
        centroids.add(member.profile, side, 1.0);
    }
    for _ in 1..MAX_ITERATIONS {
        let (sides, mut moved) = (choose_sides(members, left, &centroids, parallel), 0);
        for (member, side) in members.iter_mut().zip(sides).filter(|(it, side)| it.side != *side) {
            centroids.add(member.profile, member.side, -1.0);
            centroids.add(member.profile, side, 1.0);
            (member.side, moved) = (side, moved + 1);
        }
        if moved <= members.len() / SETTLED_ONE_IN {
            break;
        }
    }
    members.sort_by_key(|member| member.side);
}

/// Assigns each member to a side. The `left` members that are relatively closest to the left
/// centroid go to the left.
fn choose_sides(
    members: &[Member],
    left: usize,
    centroids: &Centroids,
    parallel: bool,
) -> Vec<usize> {
    let scales = centroids.scales();
    // How much closer a member is to the right centroid than to the left, and its place.
    let leaning = |(place, member): (usize, &Member)| {
        let [to_left, to_right] = centroids.dot_products(member.profile);
        (to_right * scales[1] - to_left * scales[0], place as u32)
    };
    let mut leanings: Vec<_> = match parallel && members.len() >= PARALLEL_SPLIT_FROM {
        true => members.par_iter().enumerate().with_min_len(PARALLEL_FROM).map(leaning).collect(),
        false => members.iter().enumerate().map(leaning).collect(),
    };
    leanings.select_nth_unstable_by(left, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let mut sides = vec![0; members.len()];
    leanings[left..].iter().for_each(|&(_, place)| sides[place as usize] = 1);
    sides
}

/// The sums of the profiles on the left side and on the right side.
struct Centroids {
    /// For each feature, its sum on each side.
    sums: Vec<[f32; 2]>,
    squared_lengths: [f64; 2],
}

impl Centroids {
    fn new(features: usize) -> Self {
        Self { sums: vec![[0.0; 2]; features], squared_lengths: [0.0; 2] }
    }

    fn clear(&mut self) {
        self.sums.fill([0.0; 2]);
        self.squared_lengths = [0.0; 2];
    }

    /// Adds `sign` times a profile to one side.
    fn add(&mut self, profile: &[Entry], side: usize, sign: f32) {
        let mut change = 0.0;
        for (feature, value) in profile.iter().map(unpack) {
            let (sum, value) = (&mut self.sums[feature as usize][side], sign * value);
            change += value * (2.0 * *sum + value);
            *sum += value;
        }
        self.squared_lengths[side] += f64::from(change);
    }

    /// For each side, the factor that gives its centroid a length of 1.
    fn scales(&self) -> [f32; 2] {
        self.squared_lengths.map(|squared| (1.0 / squared.max(1e-9).sqrt()) as f32)
    }

    fn dot_products(&self, profile: &[Entry]) -> [f32; 2] {
        let (pairs, last) = profile.as_chunks::<2>();
        // Even and odd entries have sums of their own, which halves the chain of additions.
        let mut dots = [[0.0_f32; 2]; 2];
        let mut add = |sum: usize, (feature, value): (u32, f32)| {
            let centroid = self.sums[feature as usize];
            dots[sum] = [0, 1].map(|side| dots[sum][side] + value * centroid[side]);
        };
        for [even, odd] in pairs {
            add(0, unpack(even));
            add(1, unpack(odd));
        }
        last.iter().for_each(|entry| add(0, unpack(entry)));
        [0, 1].map(|side| dots[0][side] + dots[1][side])
    }
}

#[cfg(test)]
mod tests {
    use super::{super::sample::pack, *};

    #[test]
    fn many_classes_get_the_same_order_on_any_number_of_threads() {
        let order_on = |threads| {
            let entry = |class, at: u32| {
                pack((at * 9000 + (mix(class ^ u64::from(at) << 32) % 9000) as u32, 0.5))
            };
            let classes = 0..3 * PARALLEL_SPLIT_FROM as u64;
            let mut profiles = Vec::from_iter(classes.map(|it| [0, 1, 2].map(|at| entry(it, at))));
            let profiles = profiles.iter_mut().map(|it| &mut it[..]).collect();
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            pool.install(|| order(profiles, 27_000, 0..3 * PARALLEL_SPLIT_FROM, threads > 1))
        };
        assert_eq!(order_on(1), order_on(3));
    }

    #[test]
    fn the_branches_end_to_end_are_the_whole_order() {
        for classes in [3, 21, 500] {
            let order_of = |branch: Branch| {
                let entry =
                    |class, at: u32| pack((at * 8 + (mix(class + u64::from(at)) % 8) as u32, 0.3));
                let mut profiles =
                    Vec::from_iter((0..classes).map(|it| [0, 1, 2, 3].map(|at| entry(it, at))));
                order(
                    profiles.iter_mut().map(|it| &mut it[..]).collect(),
                    32,
                    branch.places(classes as usize),
                    false,
                )
            };
            let joined =
                Vec::from_iter((0..8).flat_map(|index| order_of(Branch { index, count: 8 })));
            assert_eq!(joined, order_of(Branch::WHOLE));
            assert_eq!(joined.is_sorted(), classes == 3);
        }
    }
}
