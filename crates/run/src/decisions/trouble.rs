//! What a leader does about errors that are not the job's verdict. None of them is ever recorded as the run's result.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind};

const PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A leader gives way once errors of its own have lasted this long. An election costs more than a second try.
const OWN_PATIENCE: Duration = Duration::from_secs(5);
/// The machines exit once their leaders have been failing for this long.
const PATIENCE: Duration = Duration::from_secs(5 * 60);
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
    /// The job's nodes have met it, at a place that may come back.
    Job(Error),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Passing(error)
    }
}

impl Fault {
    /// Sorts an error of a submission or an upload, which reads the parent and calls the cluster.
    pub fn of_submission(error: Error) -> Self {
        if error.kind == ErrorKind::Unavailable { Self::Passing(error) } else { Self::Own(error) }
    }

    /// Returns what has happened.
    pub fn error(&self) -> &Error {
        let (Self::Passing(it) | Self::Own(it) | Self::Proven(it) | Self::Job(it)) = self;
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
}

/// The faults since the run last got further.
#[derive(Default)]
pub struct Trouble {
    /// When any leader first met one that is not an outage, and when one last did.
    streak: Option<(Duration, Duration)>,
    /// The same for this process's own errors.
    own: Option<(Duration, Duration)>,
}

/// Adds a fault to a streak, and returns how long that has lasted. One after a long gap begins another.
fn extend(streak: &mut Option<(Duration, Duration)>, now: Duration, gap: Duration) -> Duration {
    let since = streak.filter(|it| now <= it.1 + gap).map_or(now, |it| it.0);
    *streak = Some((since, now));
    now - since
}

impl Trouble {
    /// Takes in a fault.
    pub fn note(&mut self, now: Duration, fault: &Fault) -> Remedy {
        if matches!(fault, Fault::Passing(_)) {
            return Remedy::Retry(PAUSE);
        }
        // An outage is waited for, however long it lasts.
        let lasted = match fault.error().kind {
            ErrorKind::Unavailable => Duration::ZERO,
            _ => extend(&mut self.streak, now, 3 * PATIENCE),
        };
        match fault {
            _ if lasted >= PATIENCE => Remedy::GiveUp,
            Fault::Own(_) if extend(&mut self.own, now, 3 * PATIENCE) < OWN_PATIENCE => {
                Remedy::Retry(PAUSE)
            }
            Fault::Own(_) | Fault::Proven(_) => Remedy::GiveWay,
            _ => Remedy::Retry((lasted / 4).clamp(PAUSE, LONGEST_PAUSE)),
        }
    }

    /// Returns for how long the leaders have been failing, for the others to [hear of](Self::hear_of).
    pub fn has_lasted(&self, now: Duration) -> Option<Duration> {
        self.streak.map(|it| now - it.0)
    }

    /// Takes over the leader's streak, in case this process comes to lead.
    pub fn hear_of(&mut self, now: Duration, lasted: Duration) {
        self.streak = Some((now.saturating_sub(lasted), now));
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
        assert_eq!(first.note(seconds(1200), &own), Remedy::GiveWay);
        second.hear_of(seconds(500), first.has_lasted(seconds(1200)).unwrap());
        assert_eq!(second.note(seconds(510), &own), Remedy::Retry(PAUSE));
        assert_eq!(second.note(seconds(610), &own), Remedy::GiveUp);
        first.end();
        assert_eq!(first.note(seconds(1400), &own), Remedy::Retry(PAUSE));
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
