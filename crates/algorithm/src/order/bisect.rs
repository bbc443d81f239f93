//! Balanced spherical 2-means, applied again to each half until groups of four are left.
//!
//! Every sum is made in one fixed order, so the result is the same on any machine.

use std::sync::Mutex;

use rotamax_kernel::mix;

use super::sample::Profiles;

/// The classes in a class block.
const LANES: usize = 32;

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
pub(super) fn order(mut profiles: Profiles, features: u32, parallel: bool) -> Vec<u32> {
    let features = keep_shared_features(&mut profiles, features);
    let mut members = Vec::from_iter((0..profiles.ends.len() as u32).map(Member::new));
    Splitter { profiles, features, parallel, spare: Mutex::default() }.order(&mut members, 0);
    members.iter().map(|member| member.class).collect()
}

/// Removes the features that only one profile has, since they make no two classes similar, and
/// renumbers the others from 0. Returns how many are left.
fn keep_shared_features(profiles: &mut Profiles, features: u32) -> usize {
    const REMOVED: u32 = u32::MAX;
    let mut numbers = vec![0_u32; features as usize];
    profiles.entries.iter().for_each(|&(feature, _)| numbers[feature as usize] += 1);
    let mut shared = 0;
    for number in &mut numbers {
        let is_shared = *number > 1;
        *number = if is_shared { shared } else { REMOVED };
        shared += u32::from(is_shared);
    }
    let (mut start, mut kept) = (0, 0);
    for end in &mut profiles.ends {
        for entry in start..*end {
            let (feature, value) = profiles.entries[entry];
            profiles.entries[kept] = (numbers[feature as usize], value);
            kept += usize::from(numbers[feature as usize] != REMOVED);
        }
        start = std::mem::replace(end, kept);
    }
    shared as usize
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

struct Splitter {
    profiles: Profiles,
    features: usize,
    parallel: bool,
    /// Tables that are all zero, for reuse.
    spare: Mutex<Vec<Centroids>>,
}

impl Splitter {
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
        for member in members.iter_mut() {
            let (pairs, last) = self.profile(member.class).as_chunks::<2>();
            // Even and odd entries have sums of their own, which halves the chain of additions.
            let mut dots = [[0.0_f32; 2]; 2];
            let mut add = |sum: usize, (feature, value): (u32, f32)| {
                let centroid = centroids[feature as usize];
                dots[sum] = [0, 1].map(|side| dots[sum][side] + value * centroid[side]);
            };
            for &[even, odd] in pairs {
                add(0, even);
                add(1, odd);
            }
            last.iter().for_each(|&entry| add(0, entry));
            let [to_left, to_right] =
                [0, 1].map(|side| (dots[0][side] + dots[1][side]) * scales[side]);
            member.leaning = to_right - to_left;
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
        for &(feature, value) in self.profile(class) {
            let (sum, value) = (&mut centroids[feature as usize][side], sign * value);
            change += value * (2.0 * *sum + value);
            *sum += value;
        }
        change.into()
    }

    fn clear(&self, centroids: &mut Centroids, class: u32) {
        self.profile(class).iter().for_each(|&(feature, _)| centroids[feature as usize] = [0.0; 2]);
    }

    fn profile(&self, class: u32) -> &[(u32, f32)] {
        let ends = &self.profiles.ends;
        let start = class.checked_sub(1).map_or(0, |before| ends[before as usize]);
        &self.profiles.entries[start..ends[class as usize]]
    }
}
