//! Who wants to know whether a job's model is in the archive, and what has been found since each asked.
//!
//! An archive can be emptied or unmounted at any time. So a proof serves only those who asked before its check
//! began, and only while they keep asking.

use std::{collections::BTreeMap, time::Duration};

use rotamax_wire::Timeouts;

/// Whoever has been silent for this long begins a new inquiry when they ask again.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(2);
/// Whoever keeps asking, as while other jobs' models are checked, gets a new proof this often.
const OLDEST_PROOF: Duration = Duration::from_secs(10 * 60);
/// Fewer failed attempts than this may be the fault of single nodes.
pub(super) const FAILURES_OF_THE_ARCHIVE: u32 = 4;

/// What an inquiry is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Expiry,
    Deletion,
    Cache,
    Departure,
    /// A client has begun to wait for the job.
    Wait,
    /// Some of the nodes' copies have long been out of reach, and must be made again if the archive lacks the model.
    Outage,
}

/// What an inquiry has found so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Proven,
    Pending,
    /// The attempts keep failing, and go on.
    Failing,
}

#[derive(Default)]
struct Inquiry {
    asked_at: Duration,
    /// Whether the latest attempt began after this inquiry did.
    is_attempted: bool,
    proven_at: Option<Duration>,
    failures: u32,
}

/// One job's inquiries.
#[derive(Default)]
pub(super) struct Inquiries {
    by_purpose: BTreeMap<Purpose, Inquiry>,
    has_new: bool,
}

impl Inquiries {
    /// Continues the inquiry for this purpose, or begins one.
    pub fn ask(&mut self, purpose: Purpose, now: Duration, timeouts: Timeouts) -> Finding {
        // Expiry asks at each review, however far apart those are.
        let has_lapsed = |it: &Inquiry| match it.proven_at {
            None => {
                purpose != Purpose::Expiry && now > it.asked_at + timeouts.stretch(LONGEST_SILENCE)
            }
            Some(at) => {
                // A command that has given up must not leave its proof to the next one.
                let is_command = matches!(purpose, Purpose::Deletion | Purpose::Departure);
                let heard_at = if is_command { it.asked_at } else { at.max(it.asked_at) };
                now > (heard_at + timeouts.stretch(LONGEST_SILENCE)).min(at + OLDEST_PROOF)
            }
        };
        if self.by_purpose.get(&purpose).is_some_and(has_lapsed) {
            self.close(purpose);
        }
        self.open(purpose);
        let inquiry = self.by_purpose.get_mut(&purpose).expect("it has just been opened");
        inquiry.asked_at = now;
        match inquiry.proven_at {
            Some(_) => Finding::Proven,
            None if inquiry.failures < FAILURES_OF_THE_ARCHIVE => Finding::Pending,
            None => Finding::Failing,
        }
    }

    /// Begins an inquiry, unless there is one for this purpose, even with a proof.
    pub fn open(&mut self, purpose: Purpose) {
        self.has_new |= !self.by_purpose.contains_key(&purpose);
        self.by_purpose.entry(purpose).or_default();
    }

    pub fn close(&mut self, purpose: Purpose) {
        self.by_purpose.remove(&purpose);
    }

    /// Whether the inquiry for this purpose still lacks its proof.
    pub fn is_open(&self, purpose: Purpose) -> bool {
        self.by_purpose.get(&purpose).is_some_and(|it| it.proven_at.is_none())
    }

    pub fn is_any_open(&self) -> bool {
        self.by_purpose.values().any(|it| it.proven_at.is_none())
    }

    /// Whether an inquiry has begun since the last call.
    pub fn take_new(&mut self) -> bool {
        std::mem::take(&mut self.has_new)
    }

    pub fn note_attempt(&mut self) {
        self.by_purpose.values_mut().for_each(|it| it.is_attempted = true);
    }

    /// Gives the latest attempt's proof to the inquiries that are older than that attempt.
    pub fn note_proof(&mut self, now: Duration) {
        for inquiry in self.by_purpose.values_mut().filter(|it| it.is_attempted) {
            (inquiry.proven_at, inquiry.failures) = (Some(now), 0);
        }
    }

    /// Counts a failed attempt, which also voids every earlier proof.
    pub fn note_failure(&mut self) {
        for inquiry in self.by_purpose.values_mut() {
            (inquiry.proven_at, inquiry.failures) = (None, inquiry.failures.saturating_add(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ask(inquiries: &mut Inquiries, purpose: Purpose, second: u64) -> Finding {
        inquiries.ask(purpose, Duration::from_secs(second), Timeouts::default())
    }

    #[test]
    fn a_proof_serves_nobody_who_asked_after_its_check_began() {
        for purpose in [Purpose::Expiry, Purpose::Deletion, Purpose::Cache, Purpose::Departure] {
            let mut inquiries = Inquiries::default();
            inquiries.note_attempt();
            ask(&mut inquiries, purpose, 1);
            inquiries.note_proof(Duration::from_secs(1));
            assert_eq!(ask(&mut inquiries, purpose, 2), Finding::Pending);
            inquiries.note_attempt();
            inquiries.note_proof(Duration::from_secs(2));
            assert_eq!(ask(&mut inquiries, purpose, 3), Finding::Proven);
        }
    }

    #[test]
    fn a_command_that_has_given_up_leaves_no_proof_to_the_next() {
        let mut inquiries = Inquiries::default();
        ask(&mut inquiries, Purpose::Deletion, 1);
        inquiries.note_attempt();
        inquiries.note_proof(Duration::from_secs(60));
        assert_eq!(ask(&mut inquiries, Purpose::Deletion, 61), Finding::Pending);
    }
}
