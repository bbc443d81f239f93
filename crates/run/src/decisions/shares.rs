//! Who writes which of a model's files, and how long the leader waits for them.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::{Error, Result};

/// A file's requests take about as long as this many of its bytes.
const FILE_COST_BYTES: u64 = 4 << 20;
/// The least and the most memory that a file needs on its way to a bucket. The least is for its thread.
const BYTES_PER_FILE: [u64; 2] = [1 << 20, 16 << 20];
/// One file's reading back overlaps the next one's writing, and small files' requests wait together.
const MOST_FILES_AT_ONCE: usize = 32;
/// A helper is slow if it has less than this share of the median speed.
const SLOW_SHARE: f64 = 0.7;
/// The leader blames itself once so many helpers have failed with a draft to themselves.
const MOST_LONE_FAILURES: u32 = 3;
const LEAST_SILENCE: Duration = Duration::from_secs(20);
/// A part that is on its way to a bucket shows no progress, and nor does a sync. A slow store takes them at this rate.
const SLOWEST_BYTES_PER_SECOND: u64 = 250_000;
const LONGEST_UNSEEN_WORK: Duration = Duration::from_secs(5 * 60);

/// A process on another machine than the leader's.
#[derive(Clone, Debug, PartialEq)]
pub struct Helper {
    /// Its node's name.
    pub name: String,
    /// Its incarnation. A node that has been started again is another process, and so never writes a file a second time.
    pub process: u64,
    /// Its budget.
    pub memory_bytes: u64,
}

/// What a leader has learnt from its drafts.
#[derive(Default)]
pub struct Helpers {
    avoided: Vec<u64>,
    /// It halves with each failure, so that some draft succeeds even if many machines are faulty.
    most: Option<usize>,
    lone_failures: u32,
    last_failure: Option<Error>,
}

impl Helpers {
    /// Notes that a process has failed in a draft of so many `writers`.
    pub fn blame(&mut self, process: u64, writers: usize, error: Error) {
        self.avoided.push(process);
        self.most = Some(writers.div_ceil(2));
        self.lone_failures += u32::from(writers == 1);
        self.last_failure = Some(error);
    }

    /// Returns those of the `others` who are to write. It fails if so many have failed that the fault may be the leader's.
    pub fn choose(&self, mut others: Vec<Helper>) -> Result<Vec<Helper>> {
        others.retain(|it| !self.avoided.contains(&it.process));
        if let Some(error) = &self.last_failure
            && (others.is_empty() || self.lone_failures >= MOST_LONE_FAILURES)
        {
            return Err(error.clone().at("no other machine can write where the leader does"));
        }
        // One with much less memory may have no room for the catalogue's header.
        let largest = others.iter().map(|it| it.memory_bytes).max().unwrap_or(0);
        others.retain(|it| it.memory_bytes >= largest / 4 * 3);
        others.truncate(self.most.unwrap_or(usize::MAX));
        Ok(others)
    }
}

/// Gives each piece of work, from the largest down, to the first of the helpers that have the least so far. No share is empty.
pub fn deal<T>(mut work: Vec<T>, bytes: impl Fn(&T) -> u64, helpers: usize) -> Vec<Vec<T>> {
    let mut shares = Vec::from_iter((0..helpers.min(work.len())).map(|_| (0, Vec::new())));
    work.sort_by_key(|it| std::cmp::Reverse(bytes(it)));
    for piece in work {
        let (load, share) = shares.iter_mut().min_by_key(|it| it.0).expect("there are helpers");
        *load += bytes(&piece) + FILE_COST_BYTES;
        share.push(piece);
    }
    shares.into_iter().map(|it| it.1).collect()
}

/// A helper, with what shows how soon it would finish a large file.
pub struct Candidate {
    /// The helper.
    pub helper: Helper,
    /// Its machine, whose link its processes share.
    pub machine: String,
    /// Whether it is training.
    pub has_slices: bool,
    /// How fast its tiles have been, if it has run any.
    pub speed: Option<f64>,
}

/// Orders helpers for the files, which are dealt from the largest down. Slow ones come last. Of the others, each machine has
/// one before any has two, and those that do not train, and then the faster, come first.
pub fn best_first(mut candidates: Vec<Candidate>) -> Vec<Helper> {
    let mut speeds = Vec::from_iter(candidates.iter().filter_map(|it| it.speed));
    speeds.sort_by(f64::total_cmp);
    let usual = speeds.get(speeds.len() / 2).copied().unwrap_or(0.0);
    let speed = |it: &Candidate| it.speed.unwrap_or(usual);
    candidates.sort_by(|a, b| a.has_slices.cmp(&b.has_slices).then(speed(b).total_cmp(&speed(a))));
    let mut counts = BTreeMap::<String, u32>::new();
    let rank = |it: Candidate| {
        let is_slow = speed(&it) < SLOW_SHARE * usual;
        ((is_slow, *counts.entry(it.machine).and_modify(|it| *it += 1).or_default()), it.helper)
    };
    let mut ranked = Vec::from_iter(candidates.into_iter().map(rank));
    ranked.sort_by_key(|it| it.0);
    ranked.into_iter().map(|it| it.1).collect()
}

/// Returns how many of its files a helper writes at once, if the largest has `largest_bytes`. It may fetch `memory_bytes`
/// ahead, and send as much.
pub fn files_at_once(memory_bytes: u64, largest_bytes: u64, files: usize) -> usize {
    let each = (2 * largest_bytes).clamp(BYTES_PER_FILE[0], BYTES_PER_FILE[1]);
    ((memory_bytes / each) as usize).min(MOST_FILES_AT_ONCE).min(files).max(1)
}

/// Returns how long the writing of a model may show no progress. It grows with the rounds that the run has had, so a
/// limit that is too short costs only time.
pub fn longest_silence(model_bytes: u64, rounds: u32) -> Duration {
    let unseen =
        Duration::from_secs(model_bytes / SLOWEST_BYTES_PER_SECOND).min(LONGEST_UNSEEN_WORK);
    (LEAST_SILENCE + unseen) * (1 + rounds / 2)
}

/// Watches a number that changes while some work moves.
#[derive(Clone, Copy)]
pub struct Silence {
    limit: Duration,
    progress: u64,
    moved_at: Duration,
}

impl Silence {
    /// Begins to watch.
    pub fn new(now: Duration, limit: Duration) -> Self {
        Self { limit, progress: 0, moved_at: now }
    }

    /// Takes in the number, and returns whether it has stayed the same for longer than the limit.
    pub fn is_too_long(&mut self, now: Duration, progress: u64) -> bool {
        if std::mem::replace(&mut self.progress, progress) != progress {
            self.moved_at = now;
        }
        now - self.moved_at > self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::{super::seconds, *};

    fn machines(count: u64) -> Vec<Helper> {
        (0..count)
            .map(|it| Helper { name: it.to_string(), process: it, memory_bytes: 100 })
            .collect()
    }

    /// Returns how many drafts fail until one has only sound writers, or else until the leader blames itself.
    fn failures(count: u64, is_sound: fn(u64) -> bool) -> std::result::Result<u32, u32> {
        let (mut helpers, mut failed) = (Helpers::default(), 0);
        loop {
            let chosen = helpers.choose(machines(count)).map_err(|_| failed)?;
            let writers = &chosen[..chosen.len().min(16)];
            let Some(faulty) = writers.iter().find(|it| !is_sound(it.process)) else {
                return Ok(failed);
            };
            helpers.blame(faulty.process, writers.len(), Error::not_found("no draft"));
            failed += 1;
        }
    }

    #[test]
    fn a_few_drafts_tell_faulty_machines_from_a_faulty_leader() {
        assert_eq!(failures(1000, |it| it != 3), Ok(1));
        assert_eq!(failures(1000, |it| it % 3 != 0), Ok(2));
        assert_eq!(failures(1000, |_| false), Err(7));
        assert_eq!(failures(1, |_| false), Err(1));
        assert_eq!(Helpers::default().choose(Vec::new()), Ok(Vec::new()));
    }

    #[test]
    fn the_largest_files_go_to_different_machines_that_are_fast_or_idle() {
        let facts = [
            ("a", true, Some(10.0)),
            ("a", true, Some(12.0)),
            ("b", false, Some(4.0)),
            ("c", true, Some(9.0)),
            ("d", false, None),
        ];
        let candidate = |(helper, (machine, has_slices, speed)): (_, (&str, _, _))| Candidate {
            helper,
            machine: machine.into(),
            has_slices,
            speed,
        };
        let helpers = best_first(machines(5).into_iter().zip(facts).map(candidate).collect());
        assert_eq!(Vec::from_iter(helpers.iter().map(|it| it.process)), [4, 1, 3, 0, 2]);
        let shares = deal(vec![1, 90, 2, 80, 3], |it| it << 20, 3);
        assert_eq!(shares, [vec![90], vec![80], vec![3, 2, 1]]);
    }

    #[test]
    fn small_files_wait_for_a_store_together() {
        assert_eq!([1000, 100 << 20].map(|it| files_at_once(16 << 20, it, 12)), [12, 1]);
    }

    #[test]
    fn slow_work_has_no_limit_while_it_moves() {
        let mut silence = Silence::new(seconds(0), longest_silence(0, 0));
        assert!((1..1000).all(|it| !silence.is_too_long(seconds(19 * it), it)));
        assert!(silence.is_too_long(seconds(19 * 999 + 21), 999));
    }
}
