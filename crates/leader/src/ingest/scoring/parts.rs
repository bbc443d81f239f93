//! Gives a scoring job's parts to the nodes, and has those that can hold its models do so.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Digest, Error, Result, address::is_in_bucket};
use rotamax_model::{PartScoring, PartSummary};
use rotamax_planner::ScoringNeeds;
use rotamax_wire::{
    HoldModels, Ingest, ModelObjects, NodeName, PartModels, ScorePart, StagedFile, StepName,
    record::ParentRecord,
};

use super::{
    ScoringJob,
    id_types::IdTypes,
    plan::{Part, Site, members_of},
    tallies::Tallies,
    writers::Writers,
};
use crate::{
    cluster::Cluster,
    ingest::{
        listing::FoundFiles,
        steps::{Slot, StepScheduler, is_spared},
    },
    tasks::TaskHandle,
};

/// A node that has failed this often to hold the models is not asked again.
const MOST_FAILED_HOLDS: u32 = 3;

/// The memory in which each node holds the models of some scoring jobs.
pub(crate) type HeldBytes = BTreeMap<NodeName, u64>;

/// What one node does for the job.
#[derive(Default)]
struct Worker {
    /// The step that holds the models, and when the node last had a part.
    hold: Option<(TaskHandle<Ingest>, Duration)>,
    /// The memory that the last such step was given.
    holding_bytes: u64,
    failed_holds: u32,
    /// After it could not read the models, it gets no part until this time.
    rests_until: Duration,
    running: BTreeMap<u32, Slot<ScorePart>>,
}

/// The parts whose files are at one site.
#[derive(Default)]
struct SiteParts {
    waiting: BTreeSet<u32>,
    /// Those that are done, and had rows.
    written: Vec<u32>,
}

/// The parts of one job. Each is waiting, running on one node, or done.
pub(super) struct Parts {
    parts: Vec<Part>,
    needs: ScoringNeeds,
    /// The most memory that a node has wanted for the models, or `u64::MAX` if they are not worth holding.
    least_holding_bytes: u64,
    /// Whether some parts were last left waiting because other jobs' models leave no room for its own.
    awaits_room: bool,
    sites: BTreeMap<Site, SiteParts>,
    workers: BTreeMap<NodeName, Worker>,
    /// The slots of the waiting parts that have failed, which remember where.
    failed: BTreeMap<u32, Slot<ScorePart>>,
    /// The parts that have been done at least once, and the sum of their summaries.
    summarised: BTreeSet<u32>,
    summary: PartSummary,
    id_types: IdTypes,
    /// The files of the parts that are done, until they are taken to be checked.
    unchecked: BTreeMap<u32, StagedFile>,
    /// The parts whose files have failed their checks, and have yet to be written again.
    spoilt: BTreeSet<u32>,
    /// If it is set, the nodes keep receipts of the steps under it.
    pub inputs: Option<Digest>,
}

impl Parts {
    pub fn new(parts: Vec<Part>, needs: ScoringNeeds) -> Self {
        let mut sites = BTreeMap::<_, SiteParts>::new();
        for (number, part) in (0..).zip(&parts) {
            sites.entry(part.site.clone()).or_default().waiting.insert(number);
        }
        let is_worth_holding = needs.is_worth_holding(parts.iter().map(|it| it.bytes).sum());
        let (workers, summarised, summary) = Default::default();
        Self {
            parts,
            needs,
            least_holding_bytes: if is_worth_holding { 0 } else { u64::MAX },
            awaits_room: false,
            sites,
            workers,
            failed: BTreeMap::new(),
            summarised,
            summary,
            id_types: IdTypes::default(),
            unchecked: BTreeMap::new(),
            spoilt: BTreeSet::new(),
            inputs: None,
        }
    }

    /// The site of each of the job's folders of answers.
    pub fn folders(&self, job: ScoringJob) -> BTreeSet<Site> {
        self.sites.keys().map(|site| job.folder_of(site)).collect()
    }

    /// The nodes of each machine that has parts to score or, with local answers, a folder to tend.
    pub fn needed_machines(&self, job: ScoringJob) -> impl Iterator<Item = &[NodeName]> {
        let has_folders = job.has_local_answers;
        let needed = self.sites.iter().filter(move |it| has_folders || !it.1.waiting.is_empty());
        needed.filter_map(|(site, _)| site.as_deref())
    }

    /// The nodes of each such machine that is down.
    pub fn lacking_nodes(&self, cluster: &Cluster, job: ScoringJob) -> Vec<&NodeName> {
        self.needed_machines(job)
            .filter(|nodes| !nodes.iter().any(|it| cluster.members.is_up(it)))
            .flatten()
            .collect()
    }

    /// Whether the machines that are up have files that look like all of the job's.
    pub fn are_among(&self, found: &FoundFiles) -> bool {
        self.parts.iter().flat_map(|part| &part.pieces).all(|piece| found.has_file_of(piece))
    }

    /// For each folder, the numbers under which its files of answers are staged.
    pub fn written(&self, job: ScoringJob) -> BTreeMap<Site, Vec<u32>> {
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for (site, parts) in &self.sites {
            let staged = parts.written.iter().map(|&part| self.id_types.staged_as(part));
            folders.entry(job.folder_of(site)).or_default().extend(staged);
        }
        folders
    }

    /// Takes the files that have been written since the last call, each with its folder and its number there.
    pub fn take_unchecked(&mut self, job: ScoringJob) -> Vec<(Site, u32, StagedFile)> {
        let files = std::mem::take(&mut self.unchecked).into_iter();
        let place = |(part, file): (u32, _)| {
            (job.folder_of(&self.parts[part as usize].site), self.id_types.staged_as(part), file)
        };
        files.map(place).collect()
    }

    /// Has a part scored again although it has a staged file.
    pub fn replace_file(&mut self, part: u32) {
        self.spoilt.insert(part);
        self.repeat(part);
    }

    pub fn summary(&self) -> &PartSummary {
        &self.summary
    }

    pub fn running(&self) -> usize {
        self.workers.values().map(|it| it.running.len()).sum()
    }

    pub fn awaits_room(&self) -> bool {
        self.awaits_room
    }

    pub fn add_held_bytes(&self, held: &mut HeldBytes) {
        for (node, worker) in self.workers.iter().filter(|it| it.1.hold.is_some()) {
            *held.entry(node.clone()).or_default() += worker.holding_bytes;
        }
    }

    pub fn done(&self) -> u32 {
        self.summarised.len() as u32
    }

    pub fn are_done(&self) -> bool {
        self.running() == 0 && self.sites.values().all(|it| it.waiting.is_empty())
    }

    /// Has a part that was done scored again.
    pub fn repeat(&mut self, part: u32) {
        self.site_of(part).waiting.insert(part);
    }

    /// Takes a part for done, unless it has been started. A tally must count it already.
    pub fn adopt(&mut self, part: u32, summary: PartSummary) {
        if self.site_of(part).waiting.remove(&part) && self.summarised.insert(part) {
            self.summary.merge(summary);
        }
    }

    fn site_of(&mut self, part: u32) -> &mut SiteParts {
        self.sites.get_mut(&self.parts[part as usize].site).expect("every part's site is listed")
    }

    /// Takes in the steps that have ended. An error means that no retry can help.
    pub fn collect(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        tallies: &mut Tallies,
    ) -> Result<()> {
        let (mut ended, any_waits) =
            (Vec::new(), self.sites.values().any(|it| !it.waiting.is_empty()));
        for (node, worker) in &mut self.workers {
            let mut lacks_memory = false;
            for slot in worker.running.values_mut() {
                lacks_memory |= slot.has_run_out_of_memory(cluster);
                steps.collect(cluster, slot)?;
            }
            let fault = worker.hold.as_ref().and_then(|(task, _)| cluster.tasks.poll(task).err());
            if let Some(fault) = &fault {
                tracing::warn!("{node} could not hold a model: {}", fault.failure.error);
                cluster.members.blame(node, &fault.failure);
                let wanted_bytes = fault.failure.memory_bytes.unwrap_or(0);
                self.least_holding_bytes =
                    self.least_holding_bytes.max(wanted_bytes + wanted_bytes / 2);
                if fault.failure.input.is_some() || fault.failure.peer.is_some() {
                    worker.rests_until = cluster.now + cluster.timeouts.failure_timeout / 4;
                } else {
                    worker.failed_holds += u32::from(cluster.members.is_up(node));
                }
                worker.hold = None;
            }
            // If the models leave a part too little memory, the node falls idle, and then does without them.
            worker.failed_holds += u32::from(lacks_memory) * MOST_FAILED_HOLDS;
            if let Some((_, used_at)) = worker.hold.as_mut().filter(|_| !worker.running.is_empty())
            {
                *used_at = cluster.now;
            }
            ended.extend(
                worker.running.extract_if(.., |_, slot| fault.is_some() || slot.task().is_none()),
            );
            let patience =
                if any_waits { 2 * cluster.timeouts.failure_timeout } else { Duration::ZERO };
            worker.hold.take_if(|(_, used_at)| {
                worker.running.is_empty() && cluster.now >= *used_at + patience
            });
        }
        for (part, mut slot) in ended {
            let Some(scored) = slot.take_output() else {
                slot.cancel();
                self.failed.insert(part, slot);
                self.repeat(part);
                continue;
            };
            scored.tally.inspect(|&tally| tallies.add(part, tally));
            self.unchecked.extend(scored.file.map(|file| (part, *file)));
            self.spoilt.remove(&part);
            if self.summarised.insert(part) {
                self.site_of(part).written.extend((scored.summary.counts.rows > 0).then_some(part));
                scored.summary.id_types.iter().for_each(|it| self.id_types.add(part, it));
                self.summary.merge(*scored.summary);
            }
        }
        if self.summarised.len() == self.parts.len() {
            self.id_types.take_misfits().into_iter().for_each(|part| self.repeat(part));
        }
        cluster.release_retired();
        Ok(())
    }

    /// Starts as many parts as the nodes have room for. Returns what the others are waiting for, if
    /// that is more than their turn.
    pub fn dispatch(
        &mut self,
        cluster: &mut Cluster,
        steps: &StepScheduler,
        (job, writers): (ScoringJob, &Writers),
        of_others: &HeldBytes,
    ) -> Result<Option<String>> {
        self.awaits_room = false;
        let sites = Vec::from_iter(
            self.sites.iter().filter(|it| !it.1.waiting.is_empty()).map(|it| it.0.clone()),
        );
        if !sites.is_empty() && cluster.replicas.shortages().len() > 0 {
            let mut objects =
                job.record.models.iter().flat_map(|it| it.catalogue.iter().chain(&it.blocks));
            match objects.find(|it| !cluster.replicas.has(it)) {
                Some(_) if self.workers.values().any(|it| it.hold.is_some()) => {}
                Some(lost)
                    if cluster.is_gone_for_good(lost) && cluster.replicas.is_lost_for(lost, 40) =>
                {
                    return Err(Error::not_found("every copy of a part of the model is gone"));
                }
                Some(_) => {
                    return Ok(Some("a node that has the missing parts of the model".to_owned()));
                }
                None => {}
            }
        }
        let mut waiting_for = None;
        for site in sites {
            let mut members = members_of(cluster, &site);
            if let (Some(nodes), []) = (&site, &members[..]) {
                waiting_for =
                    Some(format!("{}, which is down and has some of the files", nodes[0]));
            }
            // Such a node may be too busy even to look at this job's files and folder.
            let crowded = members.iter().map(|it| it.name());
            let crowded = crowded.filter(|it| self.is_crowded_out(cluster, steps, it, of_others));
            let crowded = BTreeSet::from_iter(crowded.cloned());
            let folder = job.folder_of(&site);
            members.retain(|it| {
                steps.may_read(it.name()) && writers.may_write(cluster, &folder, it.name())
            });
            waiting_for = steps.awaited_reader(cluster, self.needs.least_bytes()).or(waiting_for);
            if members.iter().any(|it| !is_spared(cluster, it)) {
                members.retain(|it| !is_spared(cluster, it));
            }
            // Each node is filled before the next, so that a small job is left to few.
            let holds =
                |node: &NodeName| self.workers.get(node).is_some_and(|it| it.hold.is_some());
            members.sort_by_cached_key(|it| {
                (!holds(it.name()), std::cmp::Reverse(cluster.tasks.free_memory_bytes(it)))
            });
            let (nodes, mut any_holds) =
                (Vec::from_iter(members.iter().map(|it| it.name().clone())), false);
            for node in nodes.iter().filter(|it| !crowded.contains(*it)) {
                let may_stream = !any_holds && crowded.is_empty();
                while self.start_part(cluster, steps, job, (&site, node), may_stream) {}
                any_holds |= self.workers.get(node).is_some_and(|it| it.hold.is_some());
            }
            if !any_holds && !crowded.is_empty() {
                self.awaits_room = true;
                waiting_for = Some("the memory that other scoring jobs' models have".to_owned());
            }
        }
        Ok(waiting_for)
    }

    /// Whether the node could hold the models and run more parts beside them, were it not for other jobs'
    /// models. The jobs then end sooner if they take turns.
    fn is_crowded_out(
        &self,
        cluster: &Cluster,
        steps: &StepScheduler,
        node: &NodeName,
        of_others: &HeldBytes,
    ) -> bool {
        let (Some(others_bytes), member) = (of_others.get(node), &cluster.members[node]) else {
            return false;
        };
        let part_bytes = steps.grant_bytes(cluster, self.needs.held_part_bytes()).max(1);
        let parts_within = |bytes: u64| {
            let left_bytes = bytes.saturating_sub(self.holding_bytes(member.spec.threads));
            (left_bytes / part_bytes).min(member.spec.threads.into())
        };
        let room_bytes = cluster.tasks.ingest_memory_bytes(member);
        self.workers
            .get(node)
            .is_none_or(|it| it.hold.is_none() && it.failed_holds < MOST_FAILED_HOLDS)
            && parts_within(room_bytes) < parts_within(room_bytes + others_bytes)
    }

    fn holding_bytes(&self, threads: u32) -> u64 {
        self.needs.holding_bytes(threads).max(self.least_holding_bytes)
    }

    /// Starts a site's next part on a node, if that has room. It fetches the models for each batch only if
    /// it `may_stream`, because that takes many times longer with parts that were cut for holding them.
    fn start_part(
        &mut self,
        cluster: &mut Cluster,
        steps: &StepScheduler,
        job: ScoringJob,
        (site, node): (&Site, &NodeName),
        may_stream: bool,
    ) -> bool {
        let holding_bytes = self.holding_bytes(cluster.members[node].spec.threads);
        let (member, worker) =
            (&cluster.members[node], self.workers.entry(node.clone()).or_default());
        let waiting = &mut self.sites.get_mut(site).expect("it is listed").waiting;
        // While one part waits for its bucket, the node scores another.
        let mut places = job.submission.source.paths().iter().chain(&job.record.request.out);
        let has_spare_part = worker.hold.is_some() && places.any(|it| is_in_bucket(it));
        let is_ready = worker.running.len()
            < member.spec.threads as usize + usize::from(has_spare_part)
            && cluster.now >= worker.rests_until;
        let least_bytes = self.needs.least_bytes();
        let suits = |part: &&u32| {
            self.failed
                .get(part)
                .is_none_or(|slot| steps.suits_reader(cluster, slot, node, least_bytes))
        };
        let Some(&part) = waiting.iter().find(suits).filter(|_| is_ready) else { return false };
        let will_hold = worker.hold.is_none()
            && worker.failed_holds < MOST_FAILED_HOLDS
            && cluster.tasks.free_memory_bytes(member).saturating_sub(holding_bytes)
                >= steps.grant_bytes(cluster, self.needs.held_part_bytes());
        let (memory_bytes, working_bytes) = match will_hold || worker.hold.is_some() {
            true => (self.needs.held_part_bytes(), PartScoring::LOADED_BYTES),
            false if may_stream => {
                // A quarter is left for what its reader and its tally turn out to need.
                let room_bytes = cluster.tasks.ingest_memory_bytes(member) / 4 * 3
                    / u64::from(member.spec.threads);
                self.needs.streamed_part_bytes(
                    self.parts[part as usize].bytes,
                    room_bytes >> (worker.failed_holds / MOST_FAILED_HOLDS).min(8),
                )
            }
            false => return false,
        };
        let of_machine = site
            .as_ref()
            .and_then(|_| members_of(cluster, site).iter().map(|it| it.task_bytes()).max());
        let Some(on) =
            steps.pick_within(cluster, [node], memory_bytes, of_machine.unwrap_or(u64::MAX))
        else {
            return false;
        };
        if will_hold {
            let step = Box::new(HoldModels { models: locate(cluster, &job.record.models) }.into());
            worker.holding_bytes = holding_bytes;
            worker.hold = Some((
                cluster.start(
                    node,
                    Ingest { step, name: None, memory_bytes: holding_bytes, reading: 0 },
                    holding_bytes,
                ),
                cluster.now,
            ));
        }
        let options = &job.submission.options;
        let step = ScorePart {
            part,
            pieces: self.parts[part as usize].pieces.clone(),
            format: options.format,
            max_bad_rows: options.bad_row_limit(),
            label_map: options.label_map.clone(),
            request: job.record.request.clone(),
            models: match &worker.hold {
                Some((task, _)) => PartModels::Held(task.token),
                None => PartModels::Streamed(locate(cluster, &job.record.models)),
            },
            working_bytes,
            answers: job.place(),
            host: cluster.members[node].spec.host.clone(),
            replaces_file: self.spoilt.contains(&part),
            id_types: self.id_types.given_to(part),
            to: steps.scratch(cluster, node),
        };
        waiting.remove(&part);
        let slot = self.failed.remove(&part).unwrap_or_default();
        let name =
            self.inputs.map(|it| StepName::of::<ScorePart>(it, part as usize, self.parts.len()));
        steps.start_named(cluster, worker.running.entry(part).or_insert(slot), on, step, name);
        true
    }
}

fn locate(cluster: &mut Cluster, models: &[ParentRecord]) -> Vec<ModelObjects> {
    let locate = |it: &ParentRecord| ModelObjects {
        catalogue: cluster.locate_all(&it.catalogue),
        blocks: cluster.locate_all(&it.blocks),
        has_limits: !it.ignores_limits,
    };
    models.iter().map(locate).collect()
}
