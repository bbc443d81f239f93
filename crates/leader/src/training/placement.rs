//! Which nodes hold each of a job's slices now.
//!
//! Each holder has a run of slices. When one is lost the others carry on, and its run is given to a
//! free node or, if some slice has no other holder, to a holder that can be spared.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rotamax_planner::{Allowance, Footprint, Pace};
use rotamax_wire::{
    BlockRun, Hold, JobId, NodeName, Object, Peer, SliceView, Task, Ticket,
    record::{JobKey, Key, PlacementRecord},
};

use crate::{
    SessionId,
    cluster::Cluster,
    members::Member,
    pace::paces,
    tickets::{Claim, Fault},
};

/// How many nodes a new holder is told of, from whose memory it may copy example blocks.
const MAX_MEMORY_SOURCES: usize = 8;

/// More holders than this do not all read the schedule from its two copies, but wait for their own.
const MAX_READERS_OF_THE_SCHEDULE: usize = 64;

/// A link is measured while it is shared, so that figure is used only for a straggler.
const USUAL_PACE: Pace = Pace { speed: 1.0, link_bytes_per_second: f64::INFINITY };

/// While only some nodes have moved to a new cut, the data has the slices of both cuts. With more
/// slices than this the leader would need much longer for such an epoch.
const MAX_SLICES_MOVED_IN_TURNS: usize = 128;

/// What a holder loads.
#[derive(Clone, Copy)]
pub(super) struct Contents<'a> {
    pub footprint: &'a Footprint,
    pub schedule: Object,
    pub example_blocks: &'a [Object],
}

enum Load {
    /// The node is being sent the schedule.
    NotBegun,
    Loading(Claim),
    /// Dropping the claim frees the slice.
    Loaded(Claim),
}

struct Holder {
    peer: Peer,
    session: SessionId,
    run: BlockRun,
    allowance: Allowance,
    load: Load,
    pace: Pace,
    is_straggler: bool,
}

impl Holder {
    fn is_loaded(&self) -> bool {
        matches!(self.load, Load::Loaded(_))
    }
}

/// A holder that has loaded its slices.
#[derive(Clone, Copy)]
pub(super) struct LoadedHolder<'a> {
    pub peer: &'a Peer,
    /// Of the task that holds the slice. A node that is fenced off and comes back has a new one.
    pub ticket: Ticket,
    pub run: BlockRun,
    pub allowance: Allowance,
}

/// A job's slices and their holders.
pub(super) struct SlicePlacement {
    job: JobId,
    example_blocks: u32,
    /// Every holder's run, and every vacant one, is made of these slices.
    cut: Vec<Range<u32>>,
    /// The runs of the holders that have been lost.
    vacancies: Vec<BlockRun>,
    holders: BTreeMap<NodeName, Holder>,
    /// Whether etcd has been told of the latest change.
    is_recorded: bool,
}

impl SlicePlacement {
    pub fn new(job: JobId, example_blocks: u32) -> Self {
        Self {
            job,
            cut: Vec::new(),
            example_blocks,
            vacancies: Vec::new(),
            holders: BTreeMap::new(),
            is_recorded: true,
        }
    }

    pub fn cut(&self) -> &[Range<u32>] {
        &self.cut
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &NodeName> {
        self.holders.keys()
    }

    pub fn loaded(&self) -> impl Iterator<Item = LoadedHolder<'_>> {
        self.holders.values().filter_map(|holder| {
            let Holder { ref peer, run, allowance, load: Load::Loaded(ref claim), .. } = *holder
            else {
                return None;
            };
            Some(LoadedHolder { peer, ticket: claim.ticket, run, allowance })
        })
    }

    /// Whether this node has stayed a holder since it loaded its slice under `ticket`.
    pub fn holds(&self, node: &NodeName, ticket: Ticket) -> bool {
        let load = self.holders.get(node).map(|holder| &holder.load);
        matches!(load, Some(Load::Loaded(claim)) if claim.ticket == ticket)
    }

    /// The smallest buffer of any holder, loaded or not.
    pub fn least_buffer_bytes(&self) -> u64 {
        self.holders.values().map(|holder| holder.allowance.buffer_bytes).min().unwrap_or(0)
    }

    pub fn threads(&self) -> u32 {
        self.holders.values().map(|holder| holder.allowance.threads).sum()
    }

    /// How many holders of the mean size it takes to hold the data once.
    pub fn stages_in_a_lap(&self) -> usize {
        let held: usize = self.holders.values().map(|it| it.run.count() as usize).sum();
        (self.example_blocks as usize * self.holders.len()).div_ceil(held.max(1))
    }

    /// How fast a holder has lately been.
    pub fn pace_of(&self, node: &NodeName) -> Pace {
        self.holders.get(node).map_or(USUAL_PACE, |holder| holder.pace)
    }

    /// Whether a holder's threads or its link are much slower than the others'.
    pub fn is_straggler(&self, node: &NodeName) -> bool {
        self.holders.get(node).is_some_and(|holder| holder.is_straggler)
    }

    /// Takes the holders' speeds from their latest heartbeats.
    pub fn measure_speeds(&mut self, cluster: &Cluster) {
        let mut holders = Vec::from_iter(
            self.holders.iter_mut().filter_map(|(node, it)| Some((cluster.members.get(node)?, it))),
        );
        let gauges = Vec::from_iter(holders.iter().map(|(it, _)| (&it.gauge, it.spec.threads)));
        for ((_, holder), (pace, is_straggler)) in holders.iter_mut().zip(paces(&gauges)) {
            holder.pace =
                if is_straggler { pace } else { Pace { speed: pace.speed, ..USUAL_PACE } };
            holder.is_straggler = is_straggler;
        }
    }

    /// True if every slice has a holder, though perhaps one that is still loading, and some holder
    /// can combine split laps.
    pub fn is_whole(&self) -> bool {
        self.is_whole_with(|_, _| true)
    }

    /// The same, counting only the holders whose runs and allowances are `usable`.
    pub fn is_whole_with(&self, usable: impl Fn(BlockRun, Allowance) -> bool) -> bool {
        let holders = || self.holders.values().filter(|it| usable(it.run, it.allowance));
        holders().any(|holder| holder.allowance.can_combine) && !self.counts(holders()).contains(&0)
    }

    /// True if some holder has not finished loading.
    pub fn is_loading(&self) -> bool {
        !self.holders.values().all(Holder::is_loaded)
    }

    /// The run of a node that is a holder.
    pub fn run_of(&self, node: &NodeName) -> Option<BlockRun> {
        self.holders.get(node).map(|holder| holder.run)
    }

    /// True if a holder has been lost and not replaced.
    pub fn has_vacancy(&self) -> bool {
        !self.vacancies.is_empty()
    }

    /// For each slice, how many of `holders` have it.
    fn counts<'a>(&self, holders: impl Iterator<Item = &'a Holder>) -> Vec<usize> {
        let mut counts = vec![0; self.cut.len()];
        holders.flat_map(|it| self.slices_of(it.run)).for_each(|slice| counts[slice] += 1);
        counts
    }

    fn slices_of(&self, run: BlockRun) -> impl Iterator<Item = usize> + use<> {
        run.slices(&self.cut).expect("every run is made of slices")
    }

    pub fn view(&self) -> Vec<SliceView> {
        let slice =
            |blocks: &Range<u32>| SliceView { example_blocks: blocks.clone(), holders: Vec::new() };
        let mut slices = Vec::from_iter(self.cut.iter().map(slice));
        for (node, holder) in &self.holders {
            self.slices_of(holder.run).for_each(|slice| slices[slice].holders.push(node.clone()));
        }
        slices
    }

    /// Moves towards `plan`, which gives each node its run. A node that keeps its run is not disturbed.
    ///
    /// A node lets go of an example block only if another has it loaded and keeps it, so that it can
    /// still be copied if its disks are cut off meanwhile. Other nodes move when the plan is next
    /// applied. All move at once only if no node can move in that way, or if the slices are very many.
    pub fn apply(
        &mut self,
        cluster: &Cluster,
        footprint: &Footprint,
        plan: &BTreeMap<NodeName, BlockRun>,
    ) {
        for node in Vec::from_iter(self.nodes().filter(|it| !plan.contains_key(*it)).cloned()) {
            self.remove(&node, "the job is as fast without it");
            self.vacancies.pop();
        }
        let changes = plan
            .iter()
            .filter(|&(node, run)| self.holders.get(node).is_none_or(|it| it.run != *run));
        let changes = Vec::from_iter(changes);
        let loaded = |node| self.holders.get(node).filter(|it| it.is_loaded()).map(|it| it.run);
        let mut copies = vec![0; self.example_blocks as usize];
        self.nodes()
            .filter_map(loaded)
            .flat_map(BlockRun::blocks)
            .for_each(|it| copies[it as usize] += 1);
        let mut safe = changes.clone();
        safe.retain(|&(node, &run)| {
            let dropped = || {
                loaded(node).into_iter().flat_map(BlockRun::blocks).filter(|&it| !run.contains(it))
            };
            let is_safe = dropped().all(|block| copies[block as usize] > 1);
            dropped().for_each(|block| copies[block as usize] -= u32::from(is_safe));
            is_safe
        });
        let is_long = self.cut.len() > MAX_SLICES_MOVED_IN_TURNS;
        let moves = if safe.is_empty() || copies.contains(&0) || is_long { changes } else { safe };
        let moves_any = moves.iter().any(|(node, _)| self.holders.contains_key(*node));
        for (node, &run) in moves {
            self.remove(node, "the data is being cut again");
            self.add(&cluster.members[node], footprint, run);
        }
        self.vacancies.retain(|_| !moves_any);
        let runs = self.holders.values().map(|it| it.run).chain(self.vacancies.iter().copied());
        let cut = BlockRun::cut(runs, self.example_blocks);
        if cut != self.cut {
            let (job, slices, nodes) = (self.job, cut.len(), self.holders.len());
            tracing::info!("job {job}: cut the data into {slices} slices on {nodes} nodes");
            self.cut = cut;
        }
    }

    /// Gives up to `most` of the `free` nodes a vacant run: one that has a slice with no holder, or
    /// else the one that the node has in memory, or has most of on its disk. A slice that still has
    /// no holder then takes one that can be spared.
    pub fn fill_vacancies(
        &mut self,
        cluster: &Cluster,
        contents: Contents,
        free: &[NodeName],
        most: usize,
    ) {
        let footprint = contents.footprint;
        let fits = |member: &Member, run| {
            footprint.allowance(run, member.spec.memory_bytes, member.spec.threads).is_some()
        };
        for member in free.iter().take(most).map(|node| &cluster.members[node]) {
            let counts = self.counts(self.holders.values());
            let rank = |&run: &BlockRun| {
                let blocks = run.blocks().map(|block| &contents.example_blocks[block as usize]);
                let to_fetch =
                    blocks.filter(|it| !cluster.holders(it).any(|it| it == member.name()));
                let must_load = member.slice_of(contents.schedule) != Some(run);
                (
                    self.fewest(&counts, run) > 0,
                    must_load,
                    to_fetch.count(),
                    self.fewest(&counts, run),
                )
            };
            let best =
                self.vacancies.iter().copied().filter(|&run| fits(member, run)).min_by_key(rank);
            best.into_iter().for_each(|run| self.add(member, footprint, run));
        }
        for run in self.vacancies.clone() {
            let counts = self.counts(self.holders.values());
            let donors = self
                .holders
                .iter()
                .map(|(node, it)| (&cluster.members[node], self.fewest(&counts, it.run)));
            let donor = donors
                .filter(|&(member, fewest)| fewest > 1 && fits(member, run))
                .max_by_key(|&(_, fewest)| fewest);
            if let Some((member, _)) = donor.filter(|_| self.fewest(&counts, run) == 0) {
                self.remove(member.name(), "another slice has no holder");
                self.add(member, footprint, run);
            }
        }
    }

    /// The least of `counts` among the slices of `run`.
    fn fewest(&self, counts: &[usize], run: BlockRun) -> usize {
        self.slices_of(run).map(|slice| counts[slice]).min().expect("a run has a slice")
    }

    fn add(&mut self, member: &Member, footprint: &Footprint, run: BlockRun) {
        let spec = &member.spec;
        let allowance = footprint.allowance(run, spec.memory_bytes, spec.threads);
        let holder = Holder {
            peer: spec.peer.clone(),
            session: member.session.expect("only nodes that are up are given slices"),
            run,
            allowance: allowance.expect("only nodes that have room are given slices"),
            load: Load::NotBegun,
            pace: USUAL_PACE,
            is_straggler: false,
        };
        self.holders.insert(spec.peer.name.clone(), holder);
        self.vacancies.iter().position(|&it| it == run).map(|place| self.vacancies.remove(place));
        self.is_recorded = false;
    }

    /// Fences a holder off, and leaves its run vacant. It does nothing if the node is not one.
    pub fn remove(&mut self, node: &NodeName, why: &str) {
        let Some(Holder { run, load, .. }) = self.holders.remove(node) else { return };
        if let Load::Loading(claim) | Load::Loaded(claim) = load {
            let (job, ticket, slice) = (self.job, claim.ticket, self.first_slice(run));
            tracing::info!(
                "job {job}: fenced {node}, the holder of slice {slice} under ticket {ticket}: {why}"
            );
        }
        self.vacancies.push(run);
        self.is_recorded = false;
    }

    fn first_slice(&self, run: BlockRun) -> usize {
        self.cut.partition_point(|slice| slice.end <= run.first())
    }

    /// Gives up every node.
    pub fn clear(&mut self, why: &str) {
        Vec::from_iter(self.nodes().cloned()).iter().for_each(|node| self.remove(node, why));
        self.is_recorded &= self.cut.is_empty();
        self.cut.clear();
        self.vacancies.clear();
    }

    /// Notes which holders have finished loading, and removes those that have failed.
    pub fn poll(&mut self, cluster: &mut Cluster, schedule: Object) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (node, holder) in &mut self.holders {
            if cluster.members.get(node).is_none_or(|it| it.session != Some(holder.session)) {
                faults.push(Fault::down(node));
                continue;
            }
            let Load::Loading(claim) = &holder.load else { continue };
            match cluster.tickets.poll(claim) {
                Ok(None) => {}
                Ok(Some(_)) => {
                    let (job, blocks, ticket) = (self.job, holder.run, claim.ticket);
                    let slice = self.cut.partition_point(|slice| slice.end <= blocks.first());
                    tracing::info!(
                        "job {job}: {node} holds slice {slice} (example blocks {blocks}) under \
                         ticket {ticket}"
                    );
                    cluster.member_mut(node).slice = Some((schedule.digest, blocks));
                    holder.load = match std::mem::replace(&mut holder.load, Load::NotBegun) {
                        Load::Loading(claim) => Load::Loaded(claim),
                        other => other,
                    };
                }
                Err(fault) => faults.push(fault),
            }
        }
        faults.iter().for_each(|it| self.remove(&it.node, &it.failure.error.to_string()));
        faults
    }

    /// Removes the holders that have missed their heartbeats, but for those that are worth waiting
    /// for after so long. A slice's last holder is always waited for, until it is down.
    pub fn remove_late_holders(
        &mut self,
        cluster: &Cluster,
        is_worth_waiting_for: impl Fn(&NodeName, Duration) -> bool,
    ) {
        let late_since = |node: &NodeName| cluster.members[node].late_since;
        let has_stand_in = |run| {
            let working = self
                .holders
                .values()
                .filter(|it| it.is_loaded() && late_since(&it.peer.name).is_none());
            self.fewest(&self.counts(working), run) > 0
        };
        let late = self.holders.iter().filter(|(node, it)| {
            late_since(node).is_some_and(|since| {
                has_stand_in(it.run) && !is_worth_waiting_for(node, cluster.now - since)
            })
        });
        for node in Vec::from_iter(late.map(|(node, _)| node.clone())) {
            self.remove(&node, "it has missed its heartbeats");
        }
    }

    /// Tells each new holder to load its slice.
    pub fn start_loads(&mut self, cluster: &mut Cluster, contents: Contents) {
        let are_many = self.holders.len() > MAX_READERS_OF_THE_SCHEDULE;
        let mut changing = Vec::new();
        for (node, holder) in &mut self.holders {
            if !matches!(holder.load, Load::NotBegun)
                || (are_many && !cluster.spread(contents.schedule, node))
            {
                continue;
            }
            let slice = holder.run;
            let blocks = slice.blocks().map(|block| contents.example_blocks[block as usize]);
            let hold = Hold {
                job: self.job,
                schedule: cluster.locate(contents.schedule),
                example_blocks: blocks.map(|block| cluster.locate(block)).collect(),
                in_memory_of: memory_sources(cluster, contents.schedule, slice, node),
                working_bytes: holder.allowance.working_bytes,
                slice,
            };
            changing.push((node, slice));
            let task = Task::Hold(Box::new(hold));
            holder.load = Load::Loading(cluster.start(node, task, holder.allowance.memory_bytes));
        }
        // This comes last, because the nodes may copy their new slices from each other's old ones.
        for (node, next) in changing {
            let member = cluster.member_mut(node);
            let kept = member.slice_of(contents.schedule).and_then(|held| next.shared_with(held));
            member.slice = kept.map(|kept| (contents.schedule.digest, kept));
        }
    }

    /// Has each holder sent a copy of the schedule, so that under a new leader the job can start
    /// again on any side of a partition.
    pub fn spread_schedule(&self, cluster: &mut Cluster, schedule: Object) {
        for holder in self.loaded() {
            cluster.spread(schedule, &holder.peer.name);
        }
    }

    /// Writes the placement to etcd if it has changed. No leader reads it back: it is for tools.
    pub fn record(&mut self, cluster: &mut Cluster) {
        if std::mem::replace(&mut self.is_recorded, true) {
            return;
        }
        let key = Key::Job(self.job, JobKey::Placement);
        match self.cut.is_empty() {
            true => cluster.log.delete(key),
            false => cluster.log.put(key, &PlacementRecord { slices: self.view() }),
        }
    }
}

/// Other nodes that have part of `slice` in memory: at most two for each range that is held.
fn memory_sources(
    cluster: &Cluster,
    schedule: Object,
    slice: BlockRun,
    node: &NodeName,
) -> Vec<(Peer, BlockRun)> {
    let mut sources: Vec<(Peer, BlockRun)> = Vec::new();
    for member in cluster.up().filter(|member| member.name() != node) {
        if let Some(held) = member.slice_of(schedule)
            && held.overlap(slice) > 0
            && sources.len() < MAX_MEMORY_SOURCES
            && sources.iter().filter(|(_, other)| *other == held).count() < 2
        {
            sources.push((member.spec.peer.clone(), held));
        }
    }
    sources
}
