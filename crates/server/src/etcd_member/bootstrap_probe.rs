//! Decides whether a member starts when the others have no quorum without it. The members exchange
//! their statuses (the *bootstrap probe*), and each calls [`decide`], which does no I/O.
//!
//! Every committed entry is on a majority of disks. If one disk has been rolled back, the entry is
//! still on another, and so it is in the most advanced log of all. So the members compare their
//! logs, and only the majority with the best logs starts. That majority can elect nobody who lacks
//! the entry. The other members then find a quorum, and rejoin as after any other stop.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::wal::Position;

/// A member's answer to the bootstrap probe. Members are ranked by these fields, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Whether its etcd process is running.
    pub running: bool,
    /// What its disk holds, or `None` if it has no log.
    pub disk: Option<Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Disk {
    /// Whether the folder is the very one that etcd last used, and was not restored from a copy.
    pub sealed: bool,
    /// The last entry in the log.
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// No member has any history, so start etcd as a founder of a new cluster.
    Found,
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
        return Decision::Found;
    }
    let Some(disk) = statuses[me].and_then(|status| status.disk) else {
        return Decision::Wait(
            "its disk is empty, so it needs the others to have a quorum, or all to be empty too",
        );
    };
    let rank = |member: usize| (statuses[member], Reverse(member));
    let better = (0..statuses.len()).filter(|&other| rank(other) > rank(me)).count();
    if heard == statuses.len() && better < majority {
        Decision::Resume
    } else if !disk.sealed {
        Decision::Wait("its disk was restored from a copy, so it needs to hear every other member")
    } else if heard < majority {
        Decision::Wait("too few other members answer")
    } else if waited_long {
        // A member that never comes back must not stop the cluster for ever.
        Decision::Resume
    } else {
        Decision::Wait("the others may reach a quorum without it")
    }
}

#[cfg(test)]
mod tests {
    use super::{Decision::*, *};

    const EMPTY: Option<MemberStatus> = Some(MemberStatus { running: false, disk: None });

    fn at(term: u64, index: u64, sealed: bool) -> Option<MemberStatus> {
        let disk = Disk { sealed, position: Position { term, index } };
        Some(MemberStatus { running: false, disk: Some(disk) })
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
        assert_eq!(decide(0, &[EMPTY, running(at(1, 3, true)), EMPTY], false), Found);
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
    fn a_missing_member_is_waited_for_but_not_for_ever() {
        let statuses = [at(2, 20, true), at(2, 20, true), None];
        assert!(starters(statuses, false).is_empty());
        assert_eq!(starters(statuses, true), [0, 1]);
    }
}
