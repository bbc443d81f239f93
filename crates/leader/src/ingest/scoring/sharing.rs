//! Finds the machines of a `--local-parts` job that lack a folder of answers which others share.
//!
//! Each machine may have its own folder, so each makes one. One whose volume is not mounted makes it under the
//! mount point, and only the other machines can show that: they see each other's marks, and it does not.

use std::collections::BTreeMap;

use rotamax_base::{Error, ErrorKind};
use rotamax_wire::{AnswerPlace, FolderAction, NodeName, TendAnswers};

use super::plan::Site;
use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler},
};

/// The machines look for the marks of at most this many, which are spread evenly among them.
const MOST_HOSTS: usize = 12;

/// A machine that has made its folder.
pub(super) struct Marked<'a> {
    pub site: &'a Site,
    /// One of its nodes that sees the mark.
    pub node: &'a NodeName,
    pub mark: u64,
}

/// One comparison of the machines' folders. In each round, all look for the mark of one, the *host*.
#[derive(Default)]
pub(super) struct Sharing {
    round: usize,
    looks: BTreeMap<Site, Look>,
}

#[derive(Default)]
struct Look {
    slot: Slot<TendAnswers>,
    outcome: Option<Result<(), Error>>,
}

impl Sharing {
    /// Returns the machines that must make their folder again, with their reasons, once they are known.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        place: &AnswerPlace,
        machines: &[Marked],
    ) -> Option<Vec<(Site, NodeName, Error)>> {
        // Of two machines with two folders, neither has the word of the others against it.
        let hosts = if machines.len() > 2 { (machines.len() - 1).min(MOST_HOSTS) } else { 0 };
        while self.round < hosts {
            let host = &machines[self.round * machines.len() / hosts];
            for machine in machines {
                let Look { slot, outcome } = self.looks.entry(machine.site.clone()).or_default();
                if let Some(ended) = steps.collect_aside(cluster, slot) {
                    *outcome = Some(ended.map_err(|failure| failure.error));
                } else if outcome.is_none() && slot.is_idle() {
                    let action = FolderAction::Look(host.mark);
                    let step = || TendAnswers { place: place.clone(), action };
                    steps.start_aside(cluster, slot, (machine.node, 0), step);
                }
            }
            let outcomes = machines.iter().map(|it| self.looks[it.site].outcome.clone());
            let outcomes = outcomes.collect::<Option<Vec<_>>>()?;
            let host_of = |it: &Marked| &cluster.members[it.node].spec.host;
            let mut seeing = machines.iter().zip(&outcomes).filter(|it| it.1.is_ok());
            let is_shared = seeing.any(|(machine, _)| host_of(machine) != host_of(host));
            let faults = machines.iter().zip(outcomes).filter_map(|(machine, outcome)| {
                let error = match outcome.err()? {
                    error if error.kind != ErrorKind::NotFound => error,
                    _ => is_shared.then(|| apart(place))?,
                };
                Some((machine.site.clone(), machine.node.clone(), error))
            });
            let faults = Vec::from_iter(faults);
            if is_shared || !faults.is_empty() {
                return Some(faults);
            }
            *self = Self { round: self.round + 1, looks: BTreeMap::new() };
        }
        Some(Vec::new())
    }
}

fn apart(place: &AnswerPlace) -> Error {
    let problem = "other machines share this folder, and this one does not see it, so its volume \
                   may not be mounted";
    Error::not_found(problem).at(&place.name)
}
