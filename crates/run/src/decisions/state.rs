//! When a process looks at the state, and what it makes of a state that is not there.

use std::time::Duration;

/// The leader looks this often. It writes the result itself, so this is to see whether the state is still there.
const LEADERS_PAUSE: Duration = Duration::from_secs(2);
/// Without a leader, a process pauses this long for each node. A look takes two requests, so all make at most 16 a second.
const PAUSE_PER_NODE: Duration = Duration::from_millis(125);
const LEAST_PAUSE: Duration = Duration::from_millis(500);
/// The pause doubles with each look, until it is this long or has doubled once.
const LONG_PAUSE: Duration = Duration::from_secs(4);
/// A state counts as deleted once it has been missing for this long. It may only have been moved aside for a moment.
const LONGEST_ABSENCE: Duration = Duration::from_secs(12);
/// A machine leaves the run once it has lacked the state's volume for this long.
const LONGEST_WAIT_FOR_A_VOLUME: Duration = Duration::from_secs(10 * 60);

const LONGEST_SOLITUDE: Duration = Duration::from_secs(15 * 60);

/// So many turns come within a second, e times as many in each such step, however slow the store seems.
/// Nobody need have drawn the very first.
const EARLY_TURNS: f64 = 5.0;
const EARLY_STEP: Duration = Duration::from_millis(300);
/// A later turn n comes after √n times this long, unless the store is slow.
const USUAL_TURN: Duration = Duration::from_millis(750);
const LONGEST_TURN: Duration = Duration::from_secs(4);
/// The checks of a new state are about this many requests, one after another.
const REQUESTS_IN_A_TURN: u32 = 12;
/// The others first look again when those checks have usually ended, and then spread over this long for each node.
const FIRST_LOOK: Duration = Duration::from_millis(400);
const LEAST_LOOKS_APART: Duration = Duration::from_micros(1500);
const MOST_LOOKS_APART: Duration = Duration::from_millis(50);
/// Between those bounds, they spread over the time of this many looks.
const LOOKS_IN_A_PAUSE: u32 = 4;

/// The wait of a machine that has found a new state, before it checks and pins that itself.
///
/// The checks take dozens of requests, and a crowd that made them together would bury the store. So each machine draws a
/// turn. Only about 70 have theirs within five seconds, however many they are, and fewer if the store answers slowly.
pub struct TurnToBegin {
    nodes: u32,
    /// It counts from 1.
    number: f64,
}

impl TurnToBegin {
    /// Draws the turn of one of this many nodes.
    pub fn new(nodes: u32, random: u64) -> Self {
        Self { nodes, number: (1 + random % u64::from(nodes.max(1))) as f64 }
    }

    /// Returns whether it should wait no longer.
    pub fn has_come(&self, waited: Duration, last_look: Duration) -> bool {
        self.pause(waited, last_look, 0).is_none()
    }

    /// Returns how long to pause before it looks at the state again, or `None` if its turn has come. `last_look` is the
    /// time that its last look took.
    pub fn pause(&self, waited: Duration, last_look: Duration, random: u64) -> Option<Duration> {
        let turn = (REQUESTS_IN_A_TURN * last_look).clamp(USUAL_TURN, LONGEST_TURN);
        let due_at = EARLY_STEP.mul_f64(self.number.min(EARLY_TURNS).ln())
            + turn.mul_f64((self.number.sqrt() - EARLY_TURNS.sqrt()).max(0.0));
        let left = due_at.checked_sub(waited).filter(|it| !it.is_zero())?;
        // The crowd's looks must leave a slow store time for the machine that is checking it.
        let for_store = (LOOKS_IN_A_PAUSE * last_look).min(MOST_LOOKS_APART * self.nodes);
        let spread = (waited / 2).max(for_store).max(LEAST_LOOKS_APART * self.nodes);
        Some(left.min(FIRST_LOOK + spread.mul_f64((random % 1000) as f64 / 1000.0)))
    }
}

/// How a process stands to the leader.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    /// It is the leader.
    Leads,
    /// It is in session with one, and will be told all that it needs.
    Follows,
    /// It has none. The run may have ended without it.
    Alone,
}

/// The times of one process's looks at the state.
pub struct Looks {
    first_pause: Duration,
    pause: Duration,
    standing: Standing,
    due_at: Duration,
}

impl Looks {
    /// For one of this many nodes.
    pub fn new(nodes: u32) -> Self {
        let pause = LEAST_PAUSE.max(PAUSE_PER_NODE * nodes);
        Self { first_pause: pause, pause, standing: Standing::Follows, due_at: Duration::ZERO }
    }

    /// Returns whether to look now.
    pub fn is_due(&mut self, now: Duration, standing: Standing, random: impl Fn() -> u64) -> bool {
        let is_new = std::mem::replace(&mut self.standing, standing) != standing;
        if standing == Standing::Follows || !(is_new || now >= self.due_at) {
            return false;
        }
        let part = (random() % 1000) as f64 / 1000.0;
        self.due_at = now
            + match standing {
                Standing::Alone if is_new => {
                    self.pause = self.first_pause;
                    self.pause.mul_f64(part)
                }
                Standing::Alone => {
                    self.pause = (2 * self.pause).min(LONG_PAUSE.max(2 * self.first_pause));
                    self.pause.mul_f64(0.5 + part)
                }
                _ => LEADERS_PAUSE,
            };
        !is_new
    }
}

/// What a look has found in the state's place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Presence {
    /// This run's job.
    There,
    /// Nothing, although the bucket or the volume is there.
    Missing,
    /// Nothing, and the volume has gone from this machine.
    Unmounted,
    /// Another run's job.
    AnotherRun,
    /// The same, on another volume than this machine has begun on.
    AnotherVolume,
}

/// What follows from the looks so far.
#[derive(Debug, PartialEq)]
pub enum Fate {
    /// Nothing does yet.
    GoesOn,
    /// The run is over for everyone.
    Deleted,
    /// This machine cannot take part.
    OutOfReach,
}

/// How long the looks have found the same.
#[derive(Default)]
pub struct Absence(Option<(Presence, Duration)>);

impl Absence {
    /// Takes in one look.
    pub fn judge(&mut self, now: Duration, found: Presence) -> Fate {
        self.0.take_if(|it| it.0 != found);
        let lasted = now - self.0.get_or_insert((found, now)).1;
        match found {
            Presence::AnotherRun => Fate::Deleted,
            Presence::AnotherVolume => Fate::OutOfReach,
            Presence::Missing if lasted >= LONGEST_ABSENCE => Fate::Deleted,
            Presence::Unmounted if lasted >= LONGEST_WAIT_FOR_A_VOLUME => Fate::OutOfReach,
            _ => Fate::GoesOn,
        }
    }
}

/// Watches a process whose state may be on its own disk, under a mount point.
pub struct Solitude {
    may_be_astray: bool,
}

impl Solitude {
    /// The state is in doubt if it was made under an empty folder.
    pub fn new(state_is_in_doubt: bool) -> Self {
        Self { may_be_astray: state_is_in_doubt }
    }

    /// Returns whether to exit. One meeting with another process shows that the state is shared.
    pub fn is_too_long(&mut self, since_start: Duration, has_company: bool) -> bool {
        self.may_be_astray &= !has_company;
        self.may_be_astray && since_start > LONGEST_SOLITUDE
    }
}

#[cfg(test)]
mod tests {
    use super::{super::seconds, *};

    /// Returns how many requests so many nodes make in each ten seconds of five minutes.
    fn requests(nodes: u32, standing: Standing) -> Vec<u32> {
        let mut counts = vec![0; 30];
        for node in 0..u64::from(nodes) {
            let mut looks = Looks::new(nodes);
            for tick in 0..3000 {
                let random = || (node * 7919 + tick * 104_729) % 100_003;
                let is_due = looks.is_due(Duration::from_millis(100 * tick), standing, random);
                counts[tick as usize / 100] += 2 * u32::from(is_due);
            }
        }
        counts
    }

    #[test]
    fn the_requests_do_not_grow_with_the_nodes() {
        assert_eq!(requests(1024, Standing::Follows), [0; 30]);
        assert!(requests(1, Standing::Leads).iter().all(|it| (8..=10).contains(it)));
        for nodes in [2, 32, 1024] {
            let counts = requests(nodes, Standing::Alone);
            assert!(counts[0] > 0 && counts.iter().all(|&it| it <= 200), "{nodes}: {counts:?}");
        }
    }

    #[test]
    fn a_machine_that_may_have_a_state_of_its_own_does_not_wait_for_ever() {
        let (mut astray, mut met) = (Solitude::new(true), Solitude::new(true));
        assert_eq!([900, 901].map(|it| astray.is_too_long(seconds(it), false)), [false, true]);
        assert!(!met.is_too_long(seconds(5), true) && !met.is_too_long(seconds(9000), false));
        assert!(!Solitude::new(false).is_too_long(seconds(9000), false));
    }

    /// How many of 1,024 machines begin, and how many looks all make, if each request takes `request`.
    fn beginners_and_looks(request: Duration) -> (usize, u64) {
        let (pinned_at, mut looks) = (REQUESTS_IN_A_TURN * request, 0);
        let begins = |&node: &u64| {
            let (turn, mut waited) = (TurnToBegin::new(1024, node), Duration::ZERO);
            while let Some(pause) = turn.pause(waited, request, looks * 7919) {
                (waited, looks) = (waited + pause + request, looks + 1);
                if waited > pinned_at {
                    return false;
                }
            }
            true
        };
        ((0..1024).filter(begins).count(), looks)
    }

    #[test]
    fn few_machines_begin_at_once_however_slow_the_store_is() {
        assert_eq!(beginners_and_looks(Duration::from_millis(10)), (1, 1023));
        for milliseconds in [100, 300, 1000] {
            let (beginners, looks) = beginners_and_looks(Duration::from_millis(milliseconds));
            assert!(beginners <= 35 && looks <= 6 * 1024, "{milliseconds}: {beginners}, {looks}");
        }
    }

    #[test]
    fn a_slow_request_does_not_put_off_the_first_turns() {
        assert_eq!(TurnToBegin::new(256, 4).pause(Duration::from_millis(700), seconds(1), 0), None);
    }

    #[test]
    fn only_a_lasting_absence_from_a_volume_that_is_there_ends_the_run() {
        let fates = |looks: &[(u64, Presence)]| {
            let mut absence = Absence::default();
            looks.iter().map(|it| absence.judge(seconds(it.0), it.1)).last().unwrap()
        };
        use Presence::*;
        assert_eq!(fates(&[(0, Missing), (6, Missing), (7, There), (20, Missing)]), Fate::GoesOn);
        assert_eq!(fates(&[(0, Missing), (13, Missing)]), Fate::Deleted);
        assert_eq!(fates(&[(0, Unmounted), (300, Unmounted), (301, Missing)]), Fate::GoesOn);
        assert_eq!(fates(&[(0, Unmounted), (600, Unmounted)]), Fate::OutOfReach);
        assert_eq!(fates(&[(0, AnotherVolume)]), Fate::OutOfReach);
        assert_eq!(fates(&[(0, AnotherRun)]), Fate::Deleted);
    }
}
