//! Who writes which of a model's large files, and how long the leader waits for them.

use std::time::Duration;

use rotamax_base::{Error, Result};
use rotamax_model::{LargeFile, Stretch};
use serde::{Deserialize, Serialize};

/// A file's requests take about as long as this many of its bytes.
const FILE_COST_BYTES: u64 = 4 << 20;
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

/// What one process is to do in a round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The files to write, with about their sizes.
    pub files: Vec<(LargeFile, u64)>,
    /// What to read back.
    pub stretches: Vec<Stretch>,
}

impl Share {
    /// Returns about its size.
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|it| it.1).chain(self.stretches.iter().map(Stretch::bytes)).sum()
    }
}

/// Gives each file, from the largest down, to the first of the helpers that have the least so far. No share is empty.
pub fn deal(mut files: Vec<(LargeFile, u64)>, helpers: usize) -> Vec<Share> {
    let mut shares = vec![(0, Share::default()); helpers.min(files.len())];
    files.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    for file in files {
        let (load, share) = shares.iter_mut().min_by_key(|it| it.0).expect("there are helpers");
        *load += file.1 + FILE_COST_BYTES;
        share.files.push(file);
    }
    shares.into_iter().map(|it| it.1).collect()
}

/// Gives the stretches to the helpers in turn.
pub fn deal_stretches(stretches: &[Stretch], helpers: usize) -> Vec<Share> {
    let own = |first| stretches.iter().skip(first).step_by(helpers).cloned().collect();
    let share = |first| Share { files: Vec::new(), stretches: own(first) };
    (0..helpers.min(stretches.len())).map(share).collect()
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
    fn slow_work_has_no_limit_while_it_moves() {
        let mut silence = Silence::new(seconds(0), longest_silence(0, 0));
        assert!((1..1000).all(|it| !silence.is_too_long(seconds(19 * it), it)));
        assert!(silence.is_too_long(seconds(19 * 999 + 21), 999));
    }
}
