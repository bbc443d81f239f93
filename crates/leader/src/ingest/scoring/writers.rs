//! Finds the nodes that may write a job's answers, and decides what their troubles with the folder mean.
//!
//! One node cannot tell a wrong `--out` from its own lost mount, and would write into an empty mount point
//! without noticing. So one node makes the folder and leaves a new *mark* in it, and the job begins once a
//! *witness* on another machine has seen that mark. Only the nodes that have seen it may write, and a machine
//! that has files of its own is waited for until it does. A node whose step fails must look again, and if the
//! mark is gone for all of them, the answers are made again. The folder itself is made only once, whoever
//! leads later.
//!
//! With local answers each machine has a folder and a mark of its own, and there are no witnesses.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_kernel::mix;
use rotamax_model::MayMake;
use rotamax_wire::{AnswerPlace, FolderAction, NodeName, ScoringProgress, Source, TendAnswers};

use super::{
    ScoringJob,
    plan::{Site, members_of},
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
/// A new job is refused once every node, or this many, have failed to make a folder that has a witness.
const MOST_MAKERS: usize = 12;
/// That waits this many failure timeouts for a node that is down, which may be the only possible witness.
const TIMEOUTS_TO_RETURN: u32 = 20;
/// A mark that one machine lacks is given up if the rest have not answered within this many failure timeouts.
const TIMEOUTS_FOR_A_WITNESS: u32 = 4;

/// What one leader knows of the folder of one job's answers.
#[derive(Default)]
pub(super) struct Writers {
    sites: BTreeMap<Site, SiteWriters>,
    trouble: Trouble,
    /// Whether this leader has planned the job, and its folder has never been ready. A refusal then ends it.
    pub is_new: bool,
}

#[derive(Default)]
struct SiteWriters {
    /// The step that makes the folder, with its node and its mark.
    making: Option<(NodeName, u64, Slot<TendAnswers>)>,
    /// The nodes that have tried to make it, each with its error if it was refused.
    makers: BTreeMap<NodeName, Option<Error>>,
    mark: Option<Mark>,
    looks: BTreeMap<NodeName, Look>,
    /// Whether the mark has its witness, or needs none.
    is_ready: bool,
    /// The nodes of the machines that have parts to score, and do not see the mark.
    shut_out: BTreeSet<NodeName>,
}

struct Mark {
    number: u64,
    /// The machine that has left it, and when.
    host: String,
    made_at: Duration,
}

#[derive(Default)]
struct Look {
    session: Option<u64>,
    slot: Slot<TendAnswers>,
    sight: Sight,
    /// Whether it is to look again although it has seen the mark.
    is_stale: bool,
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

/// What a job needs of its writers at the moment.
pub(super) struct Demand<'a> {
    /// The site of each of its folders.
    pub folders: BTreeSet<Site>,
    /// The nodes of each machine that it cannot do without.
    pub machines: Vec<&'a [NodeName]>,
    /// Whether no part is being scored or checked.
    pub is_idle: bool,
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
        (job, place): (ScoringJob, &AnswerPlace),
        progress: &ScoringProgress,
        Demand { folders, machines, is_idle }: Demand,
    ) -> Result<Readiness> {
        self.take_faults(cluster, steps);
        let mut readiness = Readiness::Ready;
        for site in folders {
            let nodes =
                Vec::from_iter(members_of(cluster, &site).iter().map(|it| it.name().clone()));
            let (writers, trouble) =
                (self.sites.entry(site.clone()).or_default(), &mut self.trouble);
            writers.collect_making(cluster, steps, trouble);
            if site.is_none() {
                writers.find_shut_out(cluster, machines.iter().copied());
            }
            readiness = readiness.min(writers.look(
                cluster,
                steps,
                trouble,
                place,
                (&site, &nodes),
                is_idle,
            ));
            if writers.mark.is_none() && writers.making.is_none() {
                if self.is_new && writers.have_all_failed(cluster, &nodes) {
                    return Err(writers.refusal(job, place));
                }
                let making = (place, job.submission.source.paths(), may_make(&site, progress));
                writers.make(cluster, steps, trouble, making, &nodes);
            }
        }
        self.is_new &= readiness != Readiness::Ready;
        if readiness == Readiness::Emptied {
            self.sites.clear();
        }
        Ok(readiness)
    }

    /// Takes in the steps that have failed for the folder's sake.
    pub fn take_faults(&mut self, cluster: &Cluster, steps: &mut StepScheduler) {
        for fault in steps.take_output_faults() {
            self.note_fault(cluster, &fault.node, fault.failure.error);
        }
    }

    /// Lets a node that has had trouble with the folder rest, and then look again.
    pub fn note_fault(&mut self, cluster: &Cluster, node: &NodeName, error: Error) {
        let is_missing = error.kind == ErrorKind::NotFound;
        for look in self.sites.values_mut().filter_map(|it| it.looks.get_mut(node)) {
            look.sight = if is_missing { Sight::LacksFile } else { Sight::Unknown };
        }
        self.trouble.note(cluster, node, error);
    }

    /// Whether a node may run a step on the folder at this site.
    pub fn may_write(&self, cluster: &Cluster, site: &Site, node: &NodeName) -> bool {
        self.trouble.is_rested(cluster, node) && self.sees(cluster, site, node)
    }

    /// Whether a node has seen the mark of the folder at this site. Any may end the job where none has been made.
    pub fn sees(&self, cluster: &Cluster, site: &Site, node: &NodeName) -> bool {
        self.sites.get(site).is_none_or(|it| it.is_seen_by(cluster, node))
    }

    /// Whether some site, or some machine that has parts to score, has no node that sees the folder, though
    /// it has nodes that have tried.
    pub fn lack_any(&self) -> bool {
        self.sites.values().any(|site| match site.is_ready {
            true if !site.shut_out.is_empty() => true,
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
            let lacks_witness = |it: &SiteWriters| {
                it.mark.is_some()
                    && !it.is_ready
                    && it.looks.values().all(|it| it.sight == Sight::Sees)
            };
            let words = "a second machine to see the folder of its answers";
            return self.sites.values().any(lacks_witness).then(|| words.to_owned());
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

/// Whether a second machine must see the folder at this site, and check its parts.
pub(super) fn needs_witness(cluster: &Cluster, site: &Site) -> bool {
    site.is_none() && !cluster.members.is_one_machine()
}

impl SiteWriters {
    fn is_seen_by(&self, cluster: &Cluster, node: &NodeName) -> bool {
        let sees =
            |it: &Look| it.sight == Sight::Sees && it.session == cluster.members[node].session;
        self.looks.get(node).is_some_and(sees)
    }

    fn find_shut_out<'a>(
        &mut self,
        cluster: &Cluster,
        machines: impl Iterator<Item = &'a [NodeName]>,
    ) {
        let up = |nodes: &'a [NodeName]| nodes.iter().filter(|it| cluster.members.is_up(it));
        let blind = machines.filter(|nodes| !up(nodes).any(|it| self.is_seen_by(cluster, it)));
        self.shut_out = blind.flat_map(up).cloned().collect();
    }

    /// Whether no further node is likely to make a folder that has a witness.
    fn have_all_failed(&self, cluster: &Cluster, nodes: &[NodeName]) -> bool {
        let patience = TIMEOUTS_TO_RETURN * cluster.timeouts.failure_timeout;
        let mut down = cluster.members.iter().filter(|it| !it.up);
        let have_tried = self.makers.len() >= MOST_MAKERS
            || (!nodes.is_empty() && nodes.iter().all(|it| self.makers.contains_key(it)));
        have_tried
            && (self.makers.values().all(Option::is_some)
                || !down.any(|it| cluster.now < it.down_since + patience))
    }

    fn refusal(&self, job: ScoringJob, place: &AnswerPlace) -> Error {
        if let Some(error) = self.makers.values().flatten().next() {
            return Error::bad_input(error);
        }
        let other_way = match job.submission.source {
            Source::Local { .. } => {
                ". To leave each machine's answers on its own disk, add --local-answers"
            }
            _ => "",
        };
        let problem = format!(
            "no two machines see the same folder there, and the nodes must all see the same folder. Mount \
             one volume on all of them, or write to a bucket{other_way}"
        );
        Error::bad_input(problem).at(&place.name)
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
        let have_all_tried = nodes.iter().all(|it| self.makers.contains_key(it));
        let may_try = |node: &&NodeName| {
            trouble.is_rested(cluster, node) && (have_all_tried || !self.makers.contains_key(*node))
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
                let Some(member) = cluster.members.get(&node) else { return };
                let look = Look { session: member.session, sight: Sight::Sees, ..Look::default() };
                let host = member.spec.host.clone();
                self.mark = Some(Mark { number: mark, host, made_at: cluster.now });
                self.looks = [(node.clone(), look)].into();
                self.makers.insert(node, None);
            }
            Err(failure) => {
                if failure.error.kind.blames_input() {
                    self.makers.insert(node.clone(), Some(failure.error.clone()));
                }
                trouble.note(cluster, &node, failure.error);
            }
        }
    }

    /// Has each node that is not known to see the mark look for it. A mark that gets no witness is given up.
    fn look(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        trouble: &mut Trouble,
        place: &AnswerPlace,
        (site, nodes): (&Site, &[NodeName]),
        is_idle: bool,
    ) -> Readiness {
        let Some(mark) = &self.mark else { return Readiness::NotYet };
        self.looks.retain(|node, look| {
            cluster.members.is_up(node) && look.session == cluster.members[node].session
        });
        let has_writers = self.is_ready && self.looks.values().any(|it| it.sight == Sight::Sees);
        let mut is_missed = false;
        for node in nodes {
            let session = cluster.members[node].session;
            let look =
                self.looks.entry(node.clone()).or_insert(Look { session, ..Look::default() });
            match steps.collect_aside(cluster, &mut look.slot) {
                Some(Ok(())) if look.sight == Sight::LacksFile => return Readiness::Emptied,
                Some(Ok(())) => (look.sight, look.is_stale) = (Sight::Sees, false),
                Some(Err(failure)) => {
                    let is_missing = failure.error.kind == ErrorKind::NotFound;
                    if is_missing {
                        (look.sight, is_missed) = (Sight::LacksMark, true);
                    }
                    match (has_writers, self.shut_out.contains(node)) {
                        (true, false) => trouble.rest(cluster, node),
                        (true, true) if is_missing => trouble.note(cluster, node, unmounted(place)),
                        _ => trouble.note(cluster, node, failure.error),
                    }
                }
                None => {}
            }
            let is_due = look.sight != Sight::Sees || look.is_stale;
            if is_due && look.slot.is_idle() && trouble.is_rested(cluster, node) {
                let action = FolderAction::Look(mark.number);
                let step = || TendAnswers { place: place.clone(), action };
                steps.start_aside(cluster, &mut look.slot, (node, 0), step);
            }
        }
        // No other step would show that the folder has gone for the nodes that have nothing to do.
        if is_missed && is_idle {
            self.looks.values_mut().for_each(|it| it.is_stale = true);
        }
        let sights = || self.looks.values().map(|it| it.sight);
        let is_gone = !nodes.is_empty() && sights().all(|it| it == Sight::LacksMark);
        if self.is_ready {
            return if is_gone { Readiness::Emptied } else { Readiness::Ready };
        }
        let others = self.looks.iter().filter(|it| cluster.members[it.0].spec.host != mark.host);
        let others = Vec::from_iter(others.map(|it| it.1.sight));
        self.is_ready = others.contains(&Sight::Sees) || !needs_witness(cluster, site);
        if self.is_ready {
            return Readiness::Ready;
        }
        let patience = TIMEOUTS_FOR_A_WITNESS * cluster.timeouts.failure_timeout;
        let have_all_answered = others.iter().all(|&it| it == Sight::LacksMark);
        if others.contains(&Sight::LacksMark)
            && (have_all_answered || cluster.now >= mark.made_at + patience)
        {
            self.mark = None;
        }
        Readiness::NotYet
    }
}

fn unmounted(place: &AnswerPlace) -> Error {
    let problem = "other machines share this folder, and this one does not see it, so its volume \
                   may not be mounted";
    Error::not_found(problem).at(&place.name)
}
