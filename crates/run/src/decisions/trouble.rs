//! What a leader does about errors that are not the job's verdict. None of them is ever recorded as the run's result.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind};
use serde::{Deserialize, Serialize};

const PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A leader gives way once errors of its own have lasted this long. An election costs more than a second try.
const OWN_PATIENCE: Duration = Duration::from_secs(5);
/// The machines exit once their leaders have been failing for this long.
const PATIENCE: Duration = Duration::from_secs(5 * 60);
/// Inputs that have changed need less, since only a stale copy on one machine can mislead.
const PATIENCE_WITH_A_CHANGE: Duration = Duration::from_secs(15);
/// Either takes at least this many faults, since one attempt may last longer than that.
const FEWEST_FAULTS: u32 = 5;
/// The command's paths are refused once no machine has reached them for this long.
const TIME_FOR_OPINIONS: Duration = Duration::from_secs(10);

/// An error that another attempt, or another leader, may not meet.
#[derive(Debug)]
pub enum Fault {
    /// It comes from the cluster or the state. If those stay out of reach, the node loses the lead by itself.
    Passing(Error),
    /// This machine has met it at the data, the parent or `--out`.
    Own(Error),
    /// The same, and a second try is of no use, since others reach what this machine does not, or the other way round.
    Proven(Error),
    /// Some machine finds other inputs than were pinned.
    Changed(Error),
    /// Any leader would meet it, as when the job's nodes cannot reach a place, and yet it is no verdict.
    Job(Error),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        use ErrorKind::{BadInput, Damaged, Internal, NeedsRecovery};
        match error.kind {
            BadInput | Damaged | Internal | NeedsRecovery => Self::Job(error),
            _ => Self::Passing(error),
        }
    }
}

impl Fault {
    /// Sorts an error of a submission or an upload, which reads the parent and calls the cluster.
    pub fn of_submission(error: Error) -> Self {
        if error.kind == ErrorKind::Unavailable { Self::Passing(error) } else { Self::Own(error) }
    }

    /// Returns what has happened.
    pub fn error(&self) -> &Error {
        let (Self::Passing(it)
        | Self::Own(it)
        | Self::Proven(it)
        | Self::Changed(it)
        | Self::Job(it)) = self;
        it
    }
}

/// What to do about a fault.
#[derive(Debug, PartialEq)]
pub enum Remedy {
    /// Try again after this pause.
    Retry(Duration),
    /// Let another machine lead.
    GiveWay,
    /// Have all machines exit, and leave the state as it is.
    GiveUp,
    /// The same, and blame the command.
    Refuse,
}

/// The faults that a run's leaders have met since it last got further, but for outages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Streak {
    lasted: Duration,
    faults: u32,
}

/// What one process knows of such faults.
#[derive(Default)]
pub struct Trouble {
    /// The streak as it was at some time.
    streak: Option<(Streak, Duration)>,
    /// When this process first met an error of its own, in its present turn.
    own_since: Option<Duration>,
}

impl Trouble {
    /// Takes in a fault.
    pub fn note(&mut self, now: Duration, fault: &Fault) -> Remedy {
        if matches!(fault, Fault::Passing(_)) {
            return Remedy::Retry(PAUSE);
        }
        let mut streak = Streak { lasted: Duration::ZERO, faults: 0 };
        // An outage is waited for, however long it lasts.
        if fault.error().kind != ErrorKind::Unavailable {
            streak = self.streak(now).unwrap_or(streak);
            streak.faults += 1;
            self.streak = Some((streak, now));
        }
        let has_lasted = |time| streak.lasted >= time && streak.faults >= FEWEST_FAULTS;
        match fault {
            Fault::Changed(_) if has_lasted(PATIENCE_WITH_A_CHANGE) => Remedy::Refuse,
            _ if has_lasted(PATIENCE) => Remedy::GiveUp,
            Fault::Passing(_) | Fault::Job(_) => {
                Remedy::Retry((streak.lasted / 4).clamp(PAUSE, LONGEST_PAUSE))
            }
            Fault::Own(_) | Fault::Changed(_)
                if now < *self.own_since.get_or_insert(now) + OWN_PATIENCE =>
            {
                Remedy::Retry(PAUSE)
            }
            _ => Remedy::GiveWay,
        }
    }

    /// Returns the streak, for the others to [hear of](Self::hear_of).
    pub fn streak(&self, now: Duration) -> Option<Streak> {
        self.streak.map(|(it, at)| Streak { lasted: it.lasted + (now - at), ..it })
    }

    /// Takes over what the leader knows, in case this process comes to lead.
    pub fn hear_of(&mut self, now: Duration, streak: Option<Streak>) {
        *self = Self { streak: streak.map(|it| (it, now)), own_since: None };
    }

    /// Notes that the run has got further.
    pub fn end(&mut self) {
        *self = Self::default();
    }
}

/// Whose fault it is that the leader cannot use the command's paths, before any work.
#[derive(Debug, PartialEq)]
pub enum Opinion {
    /// It is too early to say.
    Undecided,
    /// Another machine can.
    OwnFault,
    /// None can.
    CommandsFault,
    /// Too few machines have come to say, and more are not likely to.
    Unproven,
}

/// Judges an error that has `lasted` so long, by whether each machine that was asked reaches the paths, if it has answered.
pub fn weigh_opinions(
    kind: ErrorKind,
    lasted: Duration,
    others: &[Option<bool>],
    have_most_come: bool,
) -> Opinion {
    // A volume that is not mounted says nothing of the command, unless the others lack it too.
    let is_proven = have_most_come || kind != ErrorKind::Lapsed;
    if others.contains(&Some(true)) {
        Opinion::OwnFault
    } else if is_proven && lasted >= TIME_FOR_OPINIONS && !others.contains(&None) {
        Opinion::CommandsFault
    } else if lasted >= PATIENCE {
        Opinion::Unproven
    } else {
        Opinion::Undecided
    }
}

#[cfg(test)]
mod tests {
    use super::{super::seconds, *};

    fn denial() -> Error {
        Error::inaccessible("access denied")
    }

    #[test]
    fn no_error_of_the_state_and_no_outage_ends_a_run() {
        let mut trouble = Trouble::default();
        for time in (0..1000).map(seconds) {
            assert_eq!(trouble.note(time, &denial().into()), Remedy::Retry(PAUSE));
            assert_ne!(trouble.note(time, &Fault::Own(Error::unavailable("down"))), Remedy::GiveUp);
        }
    }

    #[test]
    fn a_leader_gives_way_to_one_that_gives_up_in_the_end() {
        let (mut first, mut second, own) =
            (Trouble::default(), Trouble::default(), Fault::Own(denial()));
        assert_eq!(first.note(seconds(1000), &own), Remedy::Retry(PAUSE));
        assert_eq!(first.note(seconds(1400), &own), Remedy::GiveWay);
        second.hear_of(seconds(5), first.streak(seconds(1400)));
        let remedies = [10, 20, 30].map(|time| second.note(seconds(time), &own));
        assert_eq!(remedies, [Remedy::Retry(PAUSE), Remedy::GiveWay, Remedy::GiveUp]);
        first.end();
        second.hear_of(seconds(40), first.streak(seconds(1500)));
        assert_eq!(second.note(seconds(50), &own), Remedy::Retry(PAUSE));
    }

    #[test]
    fn a_parent_that_stays_changed_is_refused() {
        let (mut trouble, changed) =
            (Trouble::default(), Fault::Changed(Error::bad_input("changed")));
        let remedies = [0, 4, 8, 12, 16].map(|time| trouble.note(seconds(time), &changed));
        assert_eq!(remedies[3..], [Remedy::GiveWay, Remedy::Refuse]);
    }

    #[test]
    fn one_machine_that_reaches_the_paths_clears_the_command() {
        let weigh =
            |kind, time, others: &[_], most| weigh_opinions(kind, seconds(time), others, most);
        let (missing, unmounted) = (ErrorKind::Inaccessible, ErrorKind::Lapsed);
        assert_eq!(weigh(missing, 20, &[Some(false), Some(true)], true), Opinion::OwnFault);
        assert_eq!(weigh(missing, 20, &[Some(false), None], true), Opinion::Undecided);
        assert_eq!(weigh(missing, 2, &[Some(false)], true), Opinion::Undecided);
        assert_eq!(weigh(missing, 20, &[], false), Opinion::CommandsFault);
        assert_eq!(weigh(unmounted, 20, &[], false), Opinion::Undecided);
        assert_eq!(weigh(unmounted, 20, &[Some(false)], true), Opinion::CommandsFault);
        assert_eq!(weigh(unmounted, 300, &[], false), Opinion::Unproven);
    }
}
