//! Balanced spherical 2-means, applied again to each half until groups of four are left.
//!
//! Every sum is made in one fixed order, so the result is the same on any machine.

use std::sync::Mutex;

use rayon::prelude::*;
use rotamax_kernel::{LANES, mix};

use super::sample::{Entry, unpack};

const MAX_ITERATIONS: usize = 8;

/// A split stops early once no more than one class in this many changes sides.
const SETTLED_ONE_IN: usize = 64;

/// The smallest group whose classes share updates. The order within it does not matter.
const SMALLEST_GROUP: usize = 4;

/// Halves of fewer classes than this are not worth a thread each.
const PARALLEL_FROM: usize = 256;

/// For each feature, its sum over the profiles on the left side and on the right side.
type Centroids = Vec<[f32; 2]>;

/// Returns the numbers of all classes, with similar ones next to each other.
pub(super) fn order(mut profiles: Vec<&mut [Entry]>, features: u32, parallel: bool) -> Vec<u32> {
    let features = keep_shared_features(&mut profiles, features);
    let mut members = Vec::from_iter((0..profiles.len() as u32).map(Member::new));
    Splitter { profiles, features, parallel, spare: Mutex::default() }.order(&mut members, 0);
    members.iter().map(|member| member.class).collect()
}

/// Removes the features that only one profile has, since they make no two classes similar, and
/// renumbers the others from 0. Returns how many are left.
fn keep_shared_features(profiles: &mut [&mut [Entry]], features: u32) -> usize {
    /// Which of 32 features are in one profile or more, and in two or more.
    #[derive(Clone, Copy, Default)]
    struct Word {
        seen: u32,
        shared: u32,
        shared_before: u32,
    }
    let mut words = vec![Word::default(); features.div_ceil(32) as usize];
    let place = |entry: &Entry| (unpack(entry).0 as usize / 32, 1_u32 << (unpack(entry).0 % 32));
    for (word, bit) in profiles.iter().flat_map(|profile| profile.iter().map(place)) {
        words[word].shared |= words[word].seen & bit;
        words[word].seen |= bit;
    }
    let mut all_shared = 0;
    for word in &mut words {
        word.shared_before = all_shared;
        all_shared += word.shared.count_ones();
    }
    for profile in profiles {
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
    }
    all_shared as usize
}

#[derive(Clone, Copy)]
struct Member {
    class: u32,
    /// How much closer it is to the right centroid than to the left.
    leaning: f32,
    /// The centroid that its profile is counted in: 0 for the left, 1 for the right.
    side: usize,
}

impl Member {
    fn new(class: u32) -> Self {
        Self { class, leaning: 0.0, side: 0 }
    }
}

struct Splitter<'a> {
    /// By class.
    profiles: Vec<&'a mut [Entry]>,
    features: usize,
    parallel: bool,
    /// Tables that are all zero, for reuse.
    spare: Mutex<Vec<Centroids>>,
}

impl Splitter<'_> {
    fn order(&self, members: &mut [Member], seed: u64) {
        if members.len() <= SMALLEST_GROUP {
            return;
        }
        // Cuts fall between class blocks, and within a block between groups that share updates.
        let left = match members.len() > LANES {
            true => members.len().div_ceil(LANES).div_ceil(2) * LANES,
            false => members.len().next_power_of_two() / 2,
        };
        let spare = self.spare.lock().expect("no holder panics").pop();
        let mut centroids = spare.unwrap_or_else(|| vec![[0.0; 2]; self.features]);
        self.split(members, left, seed, &mut centroids);
        self.spare.lock().expect("no holder panics").push(centroids);

        let side_by_side = self.parallel && members.len() >= PARALLEL_FROM;
        let (left, right) = members.split_at_mut(left);
        let mut order_left = || self.order(left, mix(seed ^ 1));
        let mut order_right = || self.order(right, mix(seed ^ 2));
        if side_by_side {
            rayon::join(order_left, order_right);
        } else {
            order_left();
            order_right();
        }
    }

    /// Moves the `left` members that are most alike to the front. `centroids` starts and ends as zeros.
    fn split(&self, members: &mut [Member], left: usize, seed: u64, centroids: &mut Centroids) {
        let count = members.len() as u64;
        let first = mix(seed) % count;
        let second = (first + 1 + mix(!seed) % (count - 1)) % count;
        let seeds = [first, second].map(|place| members[place as usize].class);
        let mut squared_lengths = [0, 1].map(|side| self.add(centroids, seeds[side], side, 1.0));
        self.sort_by_leaning(members, left, centroids, squared_lengths);
        seeds.iter().for_each(|&class| self.clear(centroids, class));

        squared_lengths = [0.0; 2];
        for (place, member) in members.iter_mut().enumerate() {
            member.side = usize::from(place >= left);
            squared_lengths[member.side] += self.add(centroids, member.class, member.side, 1.0);
        }
        for _ in 1..MAX_ITERATIONS {
            self.sort_by_leaning(members, left, centroids, squared_lengths);
            let mut moved = 0;
            for (place, member) in members.iter_mut().enumerate() {
                let (from, to) = (member.side, usize::from(place >= left));
                if from != to {
                    squared_lengths[from] += self.add(centroids, member.class, from, -1.0);
                    squared_lengths[to] += self.add(centroids, member.class, to, 1.0);
                    (member.side, moved) = (to, moved + 1);
                }
            }
            if moved <= members.len() / SETTLED_ONE_IN {
                break;
            }
        }
        members.iter().for_each(|member| self.clear(centroids, member.class));
    }

    /// Puts the `left` members that lean most to the left centroid first. Each side stays in the
    /// order of the classes' numbers, so that profiles are read in the order in which they are stored.
    fn sort_by_leaning(
        &self,
        members: &mut [Member],
        left: usize,
        centroids: &Centroids,
        squared_lengths: [f64; 2],
    ) {
        let scales = squared_lengths.map(|squared| (1.0 / squared.max(1e-9).sqrt()) as f32);
        let set_leaning = |member: &mut Member| {
            let (pairs, last) = self.profile(member.class).as_chunks::<2>();
            // Even and odd entries have sums of their own, which halves the chain of additions.
            let mut dots = [[0.0_f32; 2]; 2];
            let mut add = |sum: usize, (feature, value): (u32, f32)| {
                let centroid = centroids[feature as usize];
                dots[sum] = [0, 1].map(|side| dots[sum][side] + value * centroid[side]);
            };
            for [even, odd] in pairs {
                add(0, unpack(even));
                add(1, unpack(odd));
            }
            last.iter().for_each(|entry| add(0, unpack(entry)));
            let [to_left, to_right] =
                [0, 1].map(|side| (dots[0][side] + dots[1][side]) * scales[side]);
            member.leaning = to_right - to_left;
        };
        // The first few splits are too few to keep the threads busy.
        match self.parallel && members.len() >= self.profiles.len() / 8 {
            true => members.par_iter_mut().with_min_len(PARALLEL_FROM).for_each(set_leaning),
            false => members.iter_mut().for_each(set_leaning),
        }
        members.select_nth_unstable_by(left, |a, b| {
            a.leaning.total_cmp(&b.leaning).then(a.class.cmp(&b.class))
        });
        let (left, right) = members.split_at_mut(left);
        left.sort_unstable_by_key(|member| member.class);
        right.sort_unstable_by_key(|member| member.class);
    }

    /// Adds `sign` times a class's profile to one centroid. Returns the change in its squared length.
    fn add(&self, centroids: &mut Centroids, class: u32, side: usize, sign: f32) -> f64 {
        let mut change = 0.0;
        for (feature, value) in self.profile(class).iter().map(unpack) {
            let (sum, value) = (&mut centroids[feature as usize][side], sign * value);
            change += value * (2.0 * *sum + value);
            *sum += value;
        }
        change.into()
    }

    fn clear(&self, centroids: &mut Centroids, class: u32) {
        for (feature, _) in self.profile(class).iter().map(unpack) {
            centroids[feature as usize] = [0.0; 2];
        }
    }

    fn profile(&self, class: u32) -> &[Entry] {
        self.profiles[class as usize]
    }
}
