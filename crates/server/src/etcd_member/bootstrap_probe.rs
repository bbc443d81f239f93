//! Decides whether a member starts when the others have no quorum without it. The members exchange
//! their statuses (the *bootstrap probe*), and each calls [`decide`], which does no I/O.
//!
//! Every committed entry is on a majority of disks. If one disk has been rolled back, the entry is
//! still on another, and so it is in the most advanced log of all. So the members compare their
//! logs, and only the majority with the best logs starts. That majority can elect nobody who lacks
//! the entry. The other members then find a quorum, and rejoin as after any other stop.
//!
//! If a member does not answer, it may be the only one that has some entry. Another then starts
//! only if it can show that it has forgotten nothing, which `witness` makes possible.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::wal::{LogSummary, Position};

/// How a member stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Whether its etcd process is running.
    pub running: bool,
    /// What its disk holds, or `None` if it has no log, or one that cannot be used.
    pub disk: Option<Disk>,
    /// The token with which it has founded a cluster, if it has.
    pub token: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disk {
    /// False for a learner, which cannot help to make a quorum.
    pub votes: bool,
    /// Whether the folder is the very one that etcd last used, and was not restored from a copy.
    pub sealed: bool,
    /// The last entry in the log.
    pub position: Position,
    /// Whether it is known that the member has forgotten nothing on which a commit depends.
    pub is_current: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// No member has any history, so start etcd as a founder of a new cluster. Without a
    /// token, this member is the first founder and chooses one.
    Found(Option<u64>),
    /// Start etcd with the log on this member's disk.
    Resume,
    /// Do not start yet, for this reason.
    Wait(&'static str),
}

/// Decides what the member with the index `me` does. `statuses` has every member's answer, in an
/// order that they all share, and `None` for those that did not answer.
pub fn decide(me: usize, statuses: &[Option<MemberStatus>], waited_long: bool) -> Decision {
    let heard = statuses.iter().flatten().count();
    let majority = statuses.len() / 2 + 1;
    // The founding entries have term 1, and the first leader has a later one.
    let has_history =
        |member: &MemberStatus| member.disk.is_some_and(|disk| disk.position.term > 1);
    if heard == statuses.len() && !statuses.iter().flatten().any(has_history) {
        return match statuses.iter().flatten().find_map(|status| status.token) {
            None if me > 0 => Decision::Wait("the first member has yet to found the cluster"),
            token => Decision::Found(token),
        };
    }
    let Some(disk) = statuses[me].and_then(|status| status.disk) else {
        return Decision::Wait(
            "its disk is empty or cannot be used, so it needs the others to have a quorum, or \
             all to be empty",
        );
    };
    let rank = |member: usize| {
        let merit = |MemberStatus { running, disk, .. }| {
            disk.map(|disk| (disk.votes, running, disk.sealed, disk.position))
        };
        (statuses[member].map(merit), Reverse(member))
    };
    let better = (0..statuses.len()).filter(|&other| rank(other) > rank(me)).count();
    let disks = || statuses.iter().flatten().filter_map(|it| Some((it.running, it.disk?)));
    let has_best_log =
        heard == statuses.len() && disks().all(|(_, it)| it.position <= disk.position);
    if heard == statuses.len() && better < majority {
        Decision::Resume
    } else if !disk.sealed {
        Decision::Wait("its disk was restored from a copy, so it needs to hear every other member")
    } else if !has_best_log && !disk.is_current {
        Decision::Wait(
            "its disk has been rolled back, or may have been while the machine was down, so it \
             needs every other member. If one is gone for good, make a file `resume-anyway` in this \
             member's folder",
        )
    } else if !has_best_log && disks().any(|(running, it)| running && !it.is_current) {
        Decision::Wait("a running member may have forgotten writes, so it needs every other member")
    } else if heard < majority {
        Decision::Wait("too few other members answer")
    } else if waited_long {
        // A member that never comes back must not stop the cluster for ever.
        Decision::Resume
    } else {
        Decision::Wait("the others may reach a quorum without it")
    }
}

/// Whether a majority of the members agree on a history that contradicts the log `own`. `logs` has
/// one place for each member.
pub fn is_outvoted(own: &LogSummary, logs: &[Option<LogSummary>]) -> bool {
    let against = Vec::from_iter(logs.iter().flatten().filter(|log| log.contradicts(own)));
    let agreeing = |one: &LogSummary| against.iter().filter(|log| !log.contradicts(one)).count();
    against.iter().any(|log| agreeing(log) > logs.len() / 2)
}

#[cfg(test)]
mod tests {
    use super::{Decision::*, *};

    const EMPTY: Option<MemberStatus> =
        Some(MemberStatus { running: false, disk: None, token: None });

    fn at(term: u64, index: u64, sealed: bool) -> Option<MemberStatus> {
        let disk =
            Disk { votes: true, sealed, position: Position { term, index }, is_current: sealed };
        Some(MemberStatus { running: false, disk: Some(disk), token: Some(7) })
    }

    /// A disk that looks like the member's own, but that nothing vouches for.
    fn unwitnessed(term: u64, index: u64) -> Option<MemberStatus> {
        let mut status = at(term, index, true)?;
        status.disk.as_mut()?.is_current = false;
        Some(status)
    }

    fn running(status: Option<MemberStatus>) -> Option<MemberStatus> {
        status.map(|status| MemberStatus { running: true, ..status })
    }

    fn starters(statuses: [Option<MemberStatus>; 3], waited_long: bool) -> Vec<usize> {
        let waiting = (0..3).filter(|&me| statuses[me].is_some_and(|status| !status.running));
        waiting.filter(|&me| !matches!(decide(me, &statuses, waited_long), Wait(_))).collect()
    }

    #[test]
    fn a_cluster_is_founded_only_when_nobody_can_have_history() {
        assert_eq!(decide(0, &[EMPTY, running(at(1, 3, true)), EMPTY], false), Found(Some(7)));
        assert_eq!(starters([EMPTY; 3], true), [0]);
        assert!(starters([EMPTY, EMPTY, None], true).is_empty());
        assert!(starters([EMPTY, EMPTY, running(at(2, 9, true))], true).is_empty());
    }

    #[test]
    fn after_a_blackout_the_two_best_logs_start() {
        assert_eq!(starters([at(2, 50, true), at(3, 40, true), at(3, 41, true)], false), [1, 2]);
        assert_eq!(starters([at(3, 41, true); 3], false), [0, 1]);
        assert_eq!(starters([EMPTY, at(3, 40, true), at(3, 41, true)], true), [1, 2]);
    }

    #[test]
    fn a_restored_disk_never_makes_a_quorum_with_a_member_that_may_lag() {
        let lagging = running(at(2, 10, true));
        assert!(starters([at(2, 20, false), lagging, None], true).is_empty());
        assert_eq!(starters([at(2, 20, false), lagging, at(2, 30, true)], true), [2]);
    }

    #[test]
    fn a_disk_that_may_have_been_rolled_back_votes_only_beside_the_best_log() {
        let (doubtful, lagging, best) = (unwitnessed(2, 20), at(2, 10, true), at(2, 30, true));
        assert!(starters([doubtful, running(lagging), None], true).is_empty());
        assert!(starters([running(doubtful), lagging, None], true).is_empty());
        assert!(starters([doubtful, running(lagging), running(best)], true).is_empty());
        assert_eq!(starters([unwitnessed(2, 30), running(lagging), running(best)], true), [0]);
        assert_eq!(starters([doubtful, unwitnessed(2, 10), unwitnessed(2, 30)], true), [0, 2]);
    }

    #[test]
    fn a_learner_does_not_take_the_place_of_a_voter() {
        let mut learner = unwitnessed(2, 30);
        learner.as_mut().and_then(|it| it.disk.as_mut()).unwrap().votes = false;
        let (behind, ahead) = (unwitnessed(2, 20), unwitnessed(2, 30));
        assert_eq!(starters([behind, learner, ahead], false), [0, 2]);
        assert_eq!(starters([behind, running(learner), running(ahead)], false), [0]);
    }

    #[test]
    fn a_missing_member_is_waited_for_but_not_for_ever() {
        let statuses = [at(2, 20, true), at(2, 20, true), None];
        assert!(starters(statuses, false).is_empty());
        assert_eq!(starters(statuses, true), [0, 1]);
    }
}
