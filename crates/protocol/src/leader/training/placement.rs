//! Which nodes hold each of a job's slices now.
//!
//! The cut of the data into slices outlasts its holders. When one is lost the others carry on, and
//! its place is filled by a free node or, if the slice has no other holder, from a richer slice.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use crate::{
    Hold, JobId, NodeName, Object, Peer, SliceView, Task, Ticket,
    leader::{
        SessionId,
        cluster::Cluster,
        members::Member,
        pace::paces,
        tickets::{Claim, Fault},
    },
    plan::{Allowance, Footprint, SlicePlan},
    record::{JobKey, Key, PlacementRecord},
};

/// How many nodes a new holder is told of, from whose memory it may copy example blocks.
const MAX_MEMORY_SOURCES: usize = 8;

/// More holders than this do not all read the schedule from its two copies, but wait for their own.
const MAX_READERS_OF_THE_SCHEDULE: usize = 64;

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
    slice: usize,
    allowance: Allowance,
    load: Load,
    /// Of its threads, where those of a usual holder have 1.
    speed: f64,
    is_straggler: bool,
}

/// A holder that has loaded its slice.
#[derive(Clone, Copy)]
pub(super) struct LoadedHolder<'a> {
    pub peer: &'a Peer,
    /// Of the task that holds the slice. A node that is fenced off and comes back has a new one.
    pub ticket: Ticket,
    pub slice: usize,
    pub allowance: Allowance,
    pub speed: f64,
}

/// A job's slices and their holders.
pub(super) struct SlicePlacement {
    job: JobId,
    /// Empty while the job has no nodes.
    cut: Vec<Range<u32>>,
    /// How many holders each slice should have.
    planned: Vec<usize>,
    holders: BTreeMap<NodeName, Holder>,
    /// Whether etcd has been told of the latest change.
    is_recorded: bool,
}

impl SlicePlacement {
    pub fn new(job: JobId) -> Self {
        Self {
            job,
            cut: Vec::new(),
            planned: Vec::new(),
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
            let Holder { ref peer, slice, allowance, load: Load::Loaded(ref claim), .. } = *holder
            else {
                return None;
            };
            Some(LoadedHolder { peer, ticket: claim.ticket, slice, allowance, speed: holder.speed })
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

    /// The threads of each slice's holders, loaded or not.
    pub fn threads_by_slice(&self) -> Vec<u32> {
        let mut threads = vec![0; self.cut.len()];
        self.holders.values().for_each(|holder| threads[holder.slice] += holder.allowance.threads);
        threads
    }

    /// The speed of a holder's threads, where those of a usual one have 1.
    pub fn speed_of(&self, node: &NodeName) -> f64 {
        self.holders.get(node).map_or(1.0, |holder| holder.speed)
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
            (holder.speed, holder.is_straggler) = (pace.speed, is_straggler);
        }
    }

    /// True if every slice has a holder, though perhaps one that is still loading, and some holder
    /// can combine split laps.
    pub fn is_whole(&self) -> bool {
        self.holders.values().any(|holder| holder.allowance.can_combine)
            && self.counts().iter().all(|&count| count > 0)
    }

    /// True if some slice has fewer holders than it should.
    pub fn has_vacancy(&self) -> bool {
        self.holders.len() < self.planned.iter().sum()
    }

    fn counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.cut.len()];
        self.holders.values().for_each(|holder| counts[holder.slice] += 1);
        counts
    }

    pub fn view(&self) -> Vec<SliceView> {
        let slice =
            |blocks: &Range<u32>| SliceView { example_blocks: blocks.clone(), holders: Vec::new() };
        let mut slices = Vec::from_iter(self.cut.iter().map(slice));
        self.holders.iter().for_each(|(node, it)| slices[it.slice].holders.push(node.clone()));
        slices
    }

    /// Changes to `plan`, whose holders are indexes into `nodes`. A node that keeps its slice is
    /// not disturbed.
    pub fn apply(
        &mut self,
        cluster: &Cluster,
        footprint: &Footprint,
        plan: &[SlicePlan],
        nodes: &[NodeName],
    ) {
        let cut = Vec::from_iter(plan.iter().map(|slice| slice.example_blocks.clone()));
        let places = plan
            .iter()
            .enumerate()
            .flat_map(|(slice, it)| it.holders.iter().map(move |&node| (&nodes[node], slice)));
        let places = BTreeMap::from_iter(places);
        if cut != self.cut {
            self.clear("the data is being cut again");
            let (job, slices, nodes) = (self.job, cut.len(), places.len());
            tracing::info!("job {job}: cut the data into {slices} slices on {nodes} nodes");
            self.cut = cut;
        }
        let moved = self.holders.iter().filter(|(node, it)| places.get(node) != Some(&it.slice));
        let moved = Vec::from_iter(moved.map(|(node, _)| node.clone()));
        // Unless the plan has fewer holders on purpose, a lost holder's place stays open.
        if !moved.is_empty() {
            self.planned.clear();
        }
        self.planned.resize(plan.len(), 0);
        for (planned, slice) in self.planned.iter_mut().zip(plan) {
            *planned = slice.holders.len().max(*planned);
        }
        for node in moved {
            self.remove(&node, "the job is as fast without it there");
        }
        for (node, slice) in places {
            if !self.holders.contains_key(node) {
                self.add(&cluster.members[node], footprint, slice);
            }
        }
    }

    /// Gives the poorest slices up to `most` of the `free` nodes, preferring those that have them
    /// in memory. A slice that still has no holder then takes one from the richest.
    pub fn fill_vacancies(
        &mut self,
        cluster: &Cluster,
        contents: Contents,
        free: &[NodeName],
        most: usize,
    ) {
        let footprint = contents.footprint;
        let fits = |member: &Member, slice: &Range<u32>| {
            footprint.allowance(slice, member.spec.memory_bytes, member.spec.threads).is_some()
        };
        let mut free = Vec::from_iter(free.iter().map(|node| &cluster.members[node]));
        let mut counts = self.counts();
        for _ in 0..most.min(free.len()) {
            let vacant = (0..counts.len()).filter(|&slice| counts[slice] < self.planned[slice]);
            let options = vacant.flat_map(|slice| (0..free.len()).map(move |node| (slice, node)));
            let must_load = |slice: usize, node: usize| {
                free[node].slice_of(contents.schedule) != Some(&self.cut[slice])
            };
            let best = options
                .filter(|&(slice, node)| fits(free[node], &self.cut[slice]))
                .min_by_key(|&(slice, node)| (counts[slice], must_load(slice, node)));
            let Some((slice, node)) = best else { break };
            self.add(free.remove(node), footprint, slice);
            counts[slice] += 1;
        }
        for slice in 0..counts.len() {
            if counts[slice] > 0 {
                continue;
            }
            let donors = self.holders.iter().map(|(node, it)| (&cluster.members[node], it.slice));
            let donor = donors
                .filter(|&(member, from)| counts[from] > 1 && fits(member, &self.cut[slice]))
                .max_by_key(|&(_, from)| counts[from]);
            let Some((member, from)) = donor else { return };
            self.remove(member.name(), "another slice has no holder");
            self.add(member, footprint, slice);
            (counts[from], counts[slice]) = (counts[from] - 1, 1);
        }
    }

    fn add(&mut self, member: &Member, footprint: &Footprint, slice: usize) {
        let spec = &member.spec;
        let allowance = footprint.allowance(&self.cut[slice], spec.memory_bytes, spec.threads);
        let holder = Holder {
            peer: spec.peer.clone(),
            session: member.session.expect("only nodes that are up are given slices"),
            slice,
            allowance: allowance.expect("only nodes that have room are given slices"),
            load: Load::NotBegun,
            speed: 1.0,
            is_straggler: false,
        };
        self.holders.insert(spec.peer.name.clone(), holder);
        self.is_recorded = false;
    }

    /// Fences a holder off. It does nothing if the node is not one.
    pub fn remove(&mut self, node: &NodeName, why: &str) {
        let Some(Holder { slice, load, .. }) = self.holders.remove(node) else { return };
        if let Load::Loading(claim) | Load::Loaded(claim) = load {
            let (job, ticket) = (self.job, claim.ticket);
            tracing::info!(
                "job {job}: fenced {node}, the holder of slice {slice} under ticket {ticket}: {why}"
            );
        }
        self.is_recorded = false;
    }

    /// Gives up every node.
    pub fn clear(&mut self, why: &str) {
        Vec::from_iter(self.nodes().cloned()).iter().for_each(|node| self.remove(node, why));
        self.is_recorded &= self.cut.is_empty();
        self.cut.clear();
        self.planned.clear();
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
                    let (job, slice, ticket) = (self.job, holder.slice, claim.ticket);
                    let blocks = self.cut[slice].clone();
                    tracing::info!(
                        "job {job}: {node} holds slice {slice} (example blocks {blocks:?}) under \
                         ticket {ticket}"
                    );
                    cluster.member_mut(node).slice = Some((schedule.digest, blocks));
                    holder.load = match std::mem::replace(&mut holder.load, Load::NotBegun) {
                        Load::Loading(claim) => Load::Loaded(claim),
                        other => other,
                    };
                }
                Err(fault) => {
                    cluster.member_mut(node).slice = None;
                    faults.push(fault);
                }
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
        let has_stand_in = |slice| {
            self.loaded().any(|it| it.slice == slice && late_since(&it.peer.name).is_none())
        };
        let late = self.holders.iter().filter(|(node, it)| {
            late_since(node).is_some_and(|since| {
                has_stand_in(it.slice) && !is_worth_waiting_for(node, cluster.now - since)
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
            let slice = self.cut[holder.slice].clone();
            let blocks = &contents.example_blocks[slice.start as usize..slice.end as usize];
            let hold = Hold {
                job: self.job,
                schedule: cluster.locate(contents.schedule),
                example_blocks: blocks.iter().map(|&block| cluster.locate(block)).collect(),
                in_memory_of: memory_sources(cluster, contents.schedule, &slice, node),
                working_bytes: holder.allowance.working_bytes,
                slice: slice.clone(),
            };
            changing.push((node, (contents.schedule.digest, slice)));
            let task = Task::Hold(Box::new(hold));
            holder.load = Load::Loading(cluster.start(node, task, holder.allowance.memory_bytes));
        }
        // This comes last, because the nodes may copy their new slices from each other's old ones.
        for (node, next) in changing {
            cluster.member_mut(node).slice.take_if(|held| *held != next);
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
    slice: &Range<u32>,
    node: &NodeName,
) -> Vec<(Peer, Range<u32>)> {
    let mut sources: Vec<(Peer, Range<u32>)> = Vec::new();
    for member in cluster.up().filter(|member| member.name() != node) {
        if let Some(held) = member.slice_of(schedule)
            && held.start < slice.end
            && slice.start < held.end
            && sources.len() < MAX_MEMORY_SOURCES
            && sources.iter().filter(|(_, other)| other == held).count() < 2
        {
            sources.push((member.spec.peer.clone(), held.clone()));
        }
    }
    sources
}
