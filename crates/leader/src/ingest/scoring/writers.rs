//! Finds the nodes that may write a job's answers, and decides what their troubles with the folder mean.
//!
//! One node cannot tell a wrong `--out` from its own lost mount, and would write into an empty mount point
//! without noticing. So one node makes the folder and leaves a new *mark* in it, and the job begins once most
//! nodes of the site have seen that mark. Only those that have may write. A node whose step fails must look
//! again, and if the mark is gone for all of them, the answers are made again. The folder itself is made
//! only once, whoever leads later.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_kernel::mix;
use rotamax_model::MayMake;
use rotamax_sources::is_s3_address;
use rotamax_wire::{AnswerPlace, FolderAction, NodeName, ScoringProgress, TendAnswers};

use super::{
    plan::{Site, members_of},
    sharing::{Marked, Sharing},
};
use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler},
};

/// A job fails if no node has been able to write for this many failure timeouts. It waits without limit
/// for a store that is out of service.
const TIMEOUTS_OF_TROUBLE: u32 = 100;
/// It must also have tried this often, because it may have spent that time in the queue.
const FEWEST_TRIES: u32 = 5;
/// A new job is refused once most nodes have failed to make a folder that the others see. It must be at least
/// the first of these numbers unless each was refused, and the second is enough in any cluster.
const NODES_THAT_REFUSE: [usize; 2] = [3, 12];
/// A node that is down counts against a folder on a disk for this many failure timeouts, so that the first
/// nodes to return after a power cut do not decide alone.
const TIMEOUTS_TO_RETURN: u32 = 20;

/// What one leader knows of the folder of one job's answers.
#[derive(Default)]
pub(super) struct Writers {
    sites: BTreeMap<Site, SiteWriters>,
    trouble: Trouble,
    sharing: Sharing,
    /// Whether no site lacks a folder that most of them share.
    do_sites_agree: bool,
    /// Whether this leader has planned the job, and its folder has never been ready. A refusal then ends it.
    pub is_new: bool,
}

#[derive(Default)]
struct SiteWriters {
    /// The step that makes the folder, with its node and its mark.
    making: Option<(NodeName, u64, Slot<TendAnswers>)>,
    /// The nodes that have tried to make it, and those of them that were refused.
    makers: BTreeSet<NodeName>,
    refused: BTreeSet<NodeName>,
    mark: Option<u64>,
    looks: BTreeMap<NodeName, Look>,
    /// Whether most nodes have seen the mark.
    is_ready: bool,
}

#[derive(Default)]
struct Look {
    session: Option<u64>,
    slot: Slot<TendAnswers>,
    sight: Sight,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Sight {
    #[default]
    Unknown,
    Sees,
    /// One of its steps has missed a file of the job's.
    LacksFile,
    LacksMark,
}

/// The failures since the job last made progress.
#[derive(Default)]
struct Trouble {
    last: Option<(NodeName, Error)>,
    since: Option<Duration>,
    /// How many there have been, where those within one rest count once.
    tries: u32,
    next_try_at: Duration,
    rests_until: BTreeMap<NodeName, Duration>,
}

impl Trouble {
    fn note(&mut self, cluster: &Cluster, node: &NodeName, error: Error) {
        tracing::warn!("{node} could not use a job's folder of answers: {error}");
        self.rest(cluster, node);
        if cluster.now >= self.next_try_at {
            (self.tries, self.next_try_at) = (self.tries + 1, self.rests_until[node]);
        }
        self.since =
            (error.kind != ErrorKind::Unavailable).then(|| self.since.unwrap_or(cluster.now));
        self.last = Some((node.clone(), error));
    }

    fn rest(&mut self, cluster: &Cluster, node: &NodeName) {
        self.rests_until.insert(node.clone(), cluster.now + cluster.timeouts.failure_timeout);
    }

    fn is_rested(&self, cluster: &Cluster, node: &NodeName) -> bool {
        self.rests_until.get(node).is_none_or(|&until| cluster.now >= until)
    }
}

/// Whether the job may write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Readiness {
    /// What was written has gone, so the job must begin again.
    Emptied,
    NotYet,
    Ready,
}

impl Writers {
    /// Takes in the failures of the job's steps, and starts those that make the folder and look at it.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        (place, inputs): (&AnswerPlace, &[String]),
        (sites, progress): (Vec<Site>, &ScoringProgress),
    ) -> Result<Readiness> {
        self.take_faults(cluster, steps);
        let mut readiness = Readiness::Ready;
        for site in sites {
            let nodes =
                Vec::from_iter(members_of(cluster, &site).iter().map(|it| it.name().clone()));
            let voters = nodes.len()
                + if progress.has_folder { 0 } else { awaited_nodes(cluster, &site, place) };
            let (writers, trouble) =
                (self.sites.entry(site.clone()).or_default(), &mut self.trouble);
            writers.collect_making(cluster, steps, trouble);
            readiness =
                readiness.min(writers.look(cluster, steps, trouble, place, (&nodes, voters)));
            if writers.mark.is_none() && writers.making.is_none() {
                match &trouble.last {
                    Some((_, error)) if self.is_new && writers.is_refused_among(nodes.len()) => {
                        return Err(Error::bad_input(error));
                    }
                    _ => writers.make(
                        cluster,
                        steps,
                        trouble,
                        (place, inputs, may_make(&site, progress)),
                        &nodes,
                    ),
                }
            }
        }
        if readiness != Readiness::Ready {
            (self.sharing, self.do_sites_agree) = Default::default();
        } else if !self.do_sites_agree {
            self.do_sites_agree = self.compare_sites(cluster, steps, place);
            readiness = if self.do_sites_agree { Readiness::Ready } else { Readiness::NotYet };
        }
        self.is_new &= readiness != Readiness::Ready;
        if readiness == Readiness::Emptied {
            self.sites.clear();
        }
        Ok(readiness)
    }

    /// Returns whether the sites are known to agree. One that lacks the others' folder must make it again.
    fn compare_sites(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        place: &AnswerPlace,
    ) -> bool {
        let machines = self.sites.iter().map(|(site, writers)| {
            let (node, _) = writers.looks.iter().find(|(_, it)| it.sight == Sight::Sees)?;
            Some(Marked { site, node, mark: writers.mark? })
        });
        let machines = machines.collect::<Option<Vec<_>>>();
        let faults = machines.and_then(|it| self.sharing.advance(cluster, steps, place, &it));
        let Some(faults) = faults else { return false };
        self.sharing = Sharing::default();
        for (site, node, error) in &faults {
            self.sites.insert(site.clone(), SiteWriters::default());
            self.trouble.note(cluster, node, error.clone());
        }
        faults.is_empty()
    }

    /// Lets each node whose step has failed for the folder's sake rest, and then look again.
    pub fn take_faults(&mut self, cluster: &Cluster, steps: &mut StepScheduler) {
        for fault in steps.take_output_faults() {
            let (node, error) = (fault.node, fault.failure.error);
            let is_missing = error.kind == ErrorKind::NotFound;
            for look in self.sites.values_mut().filter_map(|it| it.looks.get_mut(&node)) {
                look.sight = if is_missing { Sight::LacksFile } else { Sight::Unknown };
            }
            self.trouble.note(cluster, &node, error);
        }
    }

    /// Whether a node may run a step at this site. Any may end the job where no mark has been made.
    pub fn may_write(&self, cluster: &Cluster, site: &Site, node: &NodeName) -> bool {
        let sees =
            |it: &Look| it.sight == Sight::Sees && it.session == cluster.members[node].session;
        self.trouble.is_rested(cluster, node)
            && self.sites.get(site).is_none_or(|it| it.looks.get(node).is_some_and(sees))
    }

    /// Whether some site has no node that sees the folder, though it has nodes that have tried.
    pub fn lack_any(&self) -> bool {
        self.sites.values().any(|site| match site.is_ready {
            true => !site.looks.is_empty() && site.looks.values().all(|it| it.sight != Sight::Sees),
            false => self.trouble.last.is_some(),
        })
    }

    /// Forgets the failures so far.
    pub fn note_progress(&mut self) {
        (self.trouble.last, self.trouble.since, self.trouble.tries) = (None, None, 0);
    }

    /// Fails if the trouble has lasted too long. The job's input was good, so the error does not call it bad.
    pub fn check_patience(&self, cluster: &Cluster) -> Result<()> {
        let limit = TIMEOUTS_OF_TROUBLE * cluster.timeouts.failure_timeout;
        match (&self.trouble.last, self.trouble.since) {
            (Some((node, error)), Some(since))
                if cluster.now >= since + limit && self.trouble.tries >= FEWEST_TRIES =>
            {
                let is_full = error.kind == ErrorKind::NoCapacity;
                let problem = format!(
                    "no node could write the answers for {} s, most recently {node}: {error}",
                    limit.as_secs()
                );
                Err(Error::new(if is_full { error.kind } else { ErrorKind::Io }, problem))
            }
            _ => Ok(()),
        }
    }

    /// The last failure since the job made progress, in words that follow "waiting for".
    pub fn waiting_for(&self) -> Option<String> {
        let Some((node, error)) = &self.trouble.last else {
            let is_short = |it: &SiteWriters| {
                it.mark.is_some()
                    && !it.is_ready
                    && it.looks.values().all(|it| it.sight == Sight::Sees)
            };
            return self
                .sites
                .values()
                .any(is_short)
                .then(|| "the nodes that are down to see the folder of its answers".to_owned());
        };
        Some(format!("the folder of its answers, after a fault on {node}: {error}"))
    }
}

/// What the nodes of a site may make, if they do not find it. One machine has no others to check it.
fn may_make(site: &Site, progress: &ScoringProgress) -> MayMake {
    match site {
        None if progress.has_folder => MayMake::Staging,
        Some(nodes) if progress.machines.iter().flatten().any(|it| nodes.contains(it)) => {
            MayMake::Mark
        }
        _ => MayMake::Folder,
    }
}

/// How many nodes that are down still count against a new folder.
fn awaited_nodes(cluster: &Cluster, site: &Site, place: &AnswerPlace) -> usize {
    let patience = TIMEOUTS_TO_RETURN * cluster.timeouts.failure_timeout;
    let members = cluster.members.iter().filter(|_| site.is_none() && !is_s3_address(&place.name));
    members
        .filter(|it| {
            !it.up
                && cluster.now < it.down_since + patience
                && cluster.members.may_return(it.name())
        })
        .count()
}

impl SiteWriters {
    /// Whether enough of this many nodes have failed to make a folder that the others see.
    fn is_refused_among(&self, nodes: usize) -> bool {
        let (most, [fewest, enough]) = (nodes / 2 + 1, NODES_THAT_REFUSE);
        self.refused.len() >= most || self.makers.len() >= most.clamp(fewest, enough)
    }

    /// Has a node make the folder, and prefers one that has not tried.
    fn make(
        &mut self,
        cluster: &mut Cluster,
        steps: &StepScheduler,
        trouble: &Trouble,
        (place, inputs, may_make): (&AnswerPlace, &[String], MayMake),
        nodes: &[NodeName],
    ) {
        let have_all_tried = nodes.iter().all(|it| self.makers.contains(it));
        let may_try = |node: &&NodeName| {
            trouble.is_rested(cluster, node) && (have_all_tried || !self.makers.contains(*node))
        };
        let Some(on) = steps.pick(cluster, nodes.iter().filter(may_try), 0) else { return };
        let time = mix(cluster.unix_seconds()) ^ cluster.now.as_nanos() as u64;
        let mark = on.node.as_bytes().iter().fold(time, |mark, &byte| mix(mark ^ u64::from(byte)));
        let (node, mut slot) = (on.node.clone(), Slot::default());
        let action = FolderAction::Prepare(inputs.to_vec(), mark, may_make);
        steps.start(cluster, &mut slot, on, TendAnswers { place: place.clone(), action });
        self.making = Some((node, mark, slot));
    }

    fn collect_making(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        trouble: &mut Trouble,
    ) {
        let Some((_, _, slot)) = &mut self.making else { return };
        let Some(outcome) = steps.collect_aside(cluster, slot) else { return };
        let (node, mark, _) = self.making.take().expect("it has just ended");
        match outcome {
            Ok(()) => {
                let session = cluster.members.get(&node).and_then(|it| it.session);
                let look = Look { session, sight: Sight::Sees, ..Look::default() };
                (self.mark, self.looks) = (Some(mark), [(node.clone(), look)].into());
                self.makers.insert(node);
            }
            Err(failure) => {
                if failure.error.kind == ErrorKind::BadInput {
                    self.makers.insert(node.clone());
                    self.refused.insert(node.clone());
                }
                trouble.note(cluster, &node, failure.error);
            }
        }
    }

    /// Has each node that is not known to see the mark look for it. A mark that too few see is given up.
    fn look(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        trouble: &mut Trouble,
        place: &AnswerPlace,
        (nodes, voters): (&[NodeName], usize),
    ) -> Readiness {
        let Some(mark) = self.mark else { return Readiness::NotYet };
        self.looks.retain(|node, look| {
            cluster.members.is_up(node) && look.session == cluster.members[node].session
        });
        let has_writers = self.is_ready && self.looks.values().any(|it| it.sight == Sight::Sees);
        for node in nodes {
            let session = cluster.members[node].session;
            let look =
                self.looks.entry(node.clone()).or_insert(Look { session, ..Look::default() });
            match steps.collect_aside(cluster, &mut look.slot) {
                Some(Ok(())) if look.sight == Sight::LacksFile => return Readiness::Emptied,
                Some(Ok(())) => look.sight = Sight::Sees,
                Some(Err(failure)) => {
                    if failure.error.kind == ErrorKind::NotFound {
                        look.sight = Sight::LacksMark;
                    }
                    match has_writers {
                        true => trouble.rest(cluster, node),
                        false => trouble.note(cluster, node, failure.error),
                    }
                }
                None => {}
            }
            if look.sight != Sight::Sees && look.slot.is_idle() && trouble.is_rested(cluster, node)
            {
                let step =
                    || TendAnswers { place: place.clone(), action: FolderAction::Look(mark) };
                steps.start_aside(cluster, &mut look.slot, (node, 0), step);
            }
        }
        let [seeing, lacking] = [Sight::Sees, Sight::LacksMark]
            .map(|sight| self.looks.values().filter(|it| it.sight == sight).count());
        self.is_ready |= 2 * seeing > voters;
        match self.is_ready {
            true if lacking == nodes.len().max(1) => Readiness::Emptied,
            true => Readiness::Ready,
            false => {
                self.mark.take_if(|_| 2 * lacking >= nodes.len().max(1));
                Readiness::NotYet
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::node;

    #[test]
    fn a_job_is_refused_only_on_the_word_of_most_nodes() {
        let after = |tries| SiteWriters {
            makers: (0..tries).map(node).collect(),
            ..SiteWriters::default()
        };
        let tries_among = |nodes| (1..).find(|&tries| after(tries).is_refused_among(nodes));
        assert_eq!([2, 3, 8, 1000].map(tries_among), [3, 3, 5, 12].map(Some));
    }
}
