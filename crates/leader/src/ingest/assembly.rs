//! Has the example blocks and the pages of the catalogue assembled from their sections of the runs.
//!
//! Each node assembles the sections whose home it is. Once it has, it helps the home that has the most
//! left, and then repeats the steps that are late, so a slow or lost node holds up little.
//!
//! A job reserves disk for the runs and one copy of the blocks. So if the disks are short, the other
//! copies are left to [`Mirrors`], which wait for room, and then to repair, once the runs are gone.

use std::{
    collections::{BTreeSet, BinaryHeap},
    ops::Range,
};

use rotamax_algorithm::Shape;
use rotamax_base::{Digest, Result};
use rotamax_ingest::Run;
use rotamax_wire::{
    Assemble, Assembled, AssembledSections, Destination, Durability, NodeName, Object, StepName,
};

use super::{
    Context,
    homes::Homes,
    mirrors::Mirrors,
    reach::is_large,
    room::Room,
    runs::Runs,
    steps::{Picked, Slot, is_spared, must_outlast_leaders},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// A step reads at most this much, which bounds what is read again if it fails.
const MOST_STEP_BYTES: u64 = 128 << 20;
/// But it may read this much from each run, because every run costs it two requests for a range.
const BYTES_WORTH_A_RUN: u64 = 8 << 10;
/// In a large cluster a step calls dozens of nodes, which is worth it only for this much.
const LEAST_STEP_BYTES: u64 = 8 << 20;

/// How a step's sections get their further copies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FurtherCopies {
    /// The step sends what it has built.
    Sent,
    /// Mirrors build them from the runs.
    Mirrored,
    /// Mirrors build them from the step's relays.
    Relayed,
}

struct Running {
    sections: Range<u32>,
    slot: Slot<Assemble>,
    further: FurtherCopies,
    node: NodeName,
    /// Whether that node is the sections' home.
    is_at_home: bool,
}

impl Running {
    /// How many objects it saves beside the first copies, or has promised room for.
    fn further_objects(&self, replicas: u8) -> usize {
        self.sections.len()
            * usize::from(match self.further {
                FurtherCopies::Sent => replicas - 1,
                FurtherCopies::Mirrored => 0,
                FurtherCopies::Relayed => replicas,
            })
    }

    fn start(
        &mut self,
        cx: &mut Context,
        runs: &mut Runs,
        (homes, mut on): (&Homes, Picked),
        room: &mut Room,
    ) {
        let (sections, first) = (self.sections.clone(), self.sections.start);
        on.memory_bytes = runs.memory_bytes(sections.len() as u64);
        room.add(&on.node, sections.len());
        let (bytes, copies) = (runs.built_bytes(), cx.submission.replicas);
        let mut destination = || homes.destination(cx, (&on.node, first), bytes, copies);
        let to = match self.further {
            FurtherCopies::Sent => sections.clone().map(|_| destination()).collect(),
            _ => vec![Destination { copies: 1, ..destination() }; sections.len()],
        };
        let relay_to = (self.further == FurtherCopies::Relayed).then(|| Destination {
            candidates: vec![cx.cluster.members[&on.node].spec.peer.clone()],
            copies: 1,
            durability: Durability::Scratch,
        });
        let step = Assemble { relay_to, ..runs.step(cx.cluster, &on.node, (sections, &[]), to) };
        let parts = Run::first_sample_section(runs.data.shape) as usize;
        let name = StepName::of::<Assemble>(runs.digest, first as usize, parts);
        cx.steps.start_named(cx.cluster, &mut self.slot, on, step, Some(name));
    }
}

/// The steps that assemble one data set.
pub(super) struct Assembly {
    homes: Homes,
    running: Vec<Running>,
    mirrors: Mirrors,
    /// Whether mirrors read the runs even if the disks have room for the further copies at once.
    prefers_mirrors: bool,
    /// Whether each node has so much of the data that it matters where each block is made.
    is_large: bool,
    /// What has been assembled from each section. The example blocks come first, and then the pages.
    assembled: Vec<Option<Assembled>>,
    example_blocks: u32,
    /// The example blocks with their numbers, in the order in which they were assembled.
    arrivals: Vec<(u32, Object)>,
    /// How many of the sections lack their output, and are not [skipped](Self::skip_all_but).
    missing: usize,
    skipped: Vec<u32>,
    /// How many this leader's own steps have assembled.
    made: usize,
    /// The count of lost copies when they were last looked for.
    losses: u64,
    /// Whether a step has run out of memory for several sections, so that each gets a step of its own.
    assembles_singly: bool,
}

impl Assembly {
    /// For `spare_nodes`, see [`Homes::new`].
    pub fn new(cluster: &Cluster, shape: Shape, spare_nodes: usize) -> Self {
        let (mut homes, sections) =
            (Homes::new(cluster, shape, spare_nodes), Run::first_sample_section(shape));
        (0..sections).for_each(|section| homes.want(section));
        let share_bytes = shape.data_bytes() / homes.nodes().len() as u64;
        let is_large = share_bytes >= cluster.scale.least_preloaded_bytes;
        Self {
            is_large,
            // A slow node would have to send its runs twice.
            prefers_mirrors: is_large
                && cluster
                    .members
                    .up()
                    .all(|it| it.spec.threads >= cluster.scale.least_mirroring_threads)
                && cluster.slow_peers.is_empty()
                && !cluster.members.up().any(|it| cluster.members.lags(it)),
            homes,
            running: Vec::new(),
            mirrors: Mirrors::default(),
            assembled: vec![None; sections as usize],
            example_blocks: shape.example_blocks,
            arrivals: Vec::new(),
            missing: sections as usize,
            skipped: Vec::new(),
            made: 0,
            losses: cluster.replicas.losses(),
            assembles_singly: false,
        }
    }

    /// Whether every section has been assembled, and no mirror is left.
    pub fn is_complete(&self) -> bool {
        self.missing == 0 && self.mirrors.is_empty() && self.skipped.is_empty()
    }

    /// Starts no step for any section but these, until it is told to [skip nothing](Self::skip_nothing).
    pub fn skip_all_but(&mut self, sections: &BTreeSet<u32>) {
        let others = (0..self.assembled.len() as u32).filter(|it| !sections.contains(it));
        self.skipped = others.filter(|&it| !self.homes.take(it..it + 1).is_empty()).collect();
        self.missing -= self.skipped.len();
    }

    pub fn is_skipping(&self) -> bool {
        !self.skipped.is_empty()
    }

    pub fn skip_nothing(&mut self) {
        self.missing += self.skipped.len();
        self.skipped.drain(..).for_each(|it| self.homes.want(it));
    }

    /// Call it if runs have been lost. They are not worth making again for mirrors alone.
    pub fn note_lost_runs(&mut self) {
        if self.missing == 0 {
            self.mirrors = Mirrors::default();
        }
    }

    /// Leaves the mirrors that cannot start to repair, if nothing else is left.
    pub fn give_up_idle_mirrors(&mut self) {
        if self.missing == 0 && !self.mirrors.is_running() {
            self.mirrors = Mirrors::default();
        }
    }

    /// All that has been assembled, once it is complete.
    pub fn result(&self) -> Option<Vec<Assembled>> {
        self.is_complete().then(|| self.assembled.iter().flatten().copied().collect())
    }

    /// The pages of the catalogue, if they have all been assembled.
    pub fn pages(&self) -> Option<Vec<Object>> {
        self.assembled[self.example_blocks as usize..]
            .iter()
            .map(|it| Some((*it)?.object))
            .collect()
    }

    /// Each home with its example blocks, if the data is large and no step has been started.
    pub fn untouched_bands(&self) -> Option<Vec<(NodeName, Range<u32>)>> {
        (self.is_large && self.missing == self.assembled.len() && !self.is_running())
            .then(|| self.homes.bands())
    }

    /// The homes in their order, if the data is large.
    pub fn homes(&self) -> &[NodeName] {
        if self.is_large { self.homes.nodes() } else { &[] }
    }

    pub fn arrivals(&self) -> &[(u32, Object)] {
        &self.arrivals
    }

    /// How many sections are still to be assembled.
    pub fn missing(&self) -> usize {
        self.missing
    }

    pub fn is_running(&self) -> bool {
        !self.running.is_empty() || self.mirrors.is_running()
    }

    /// Takes the outputs of earlier sessions' steps, for the sections that no step has been started for.
    pub fn adopt(&mut self, cluster: &mut Cluster, digest: Digest) {
        for (name, outputs) in cluster.ingest_notes.take::<Assemble>(digest) {
            for (section, output) in (name.index..).zip(outputs.made) {
                if !self.homes.take(section..section + 1).is_empty() {
                    self.settle(cluster, section, Some(output));
                }
            }
        }
    }

    /// Keeps what has been made of a section, or else wants the section again.
    fn settle(&mut self, cluster: &Cluster, section: u32, output: Option<Assembled>) {
        self.assembled[section as usize] = output.filter(|it| cluster.replicas.has(&it.object));
        match self.assembled[section as usize] {
            Some(Assembled { object, .. }) => {
                self.missing -= 1;
                self.arrivals.extend((section < self.example_blocks).then_some((section, object)));
            }
            None => self.homes.want(section),
        }
    }

    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for Running { sections, slot, .. } in &mut self.running {
            // What several sections need together says nothing about whether the job fits.
            if sections.len() > 1 && slot.has_run_out_of_memory(cx.cluster) {
                slot.cancel();
                self.assembles_singly = true;
            }
            cx.steps.collect(cx.cluster, slot)?;
        }
        for mut ended in Vec::from_iter(self.running.extract_if(.., |it| it.slot.task().is_none()))
        {
            let output = ended.slot.take_output();
            let mut made = output.iter().flat_map(|it| it.made.iter().copied());
            self.made += made.clone().count();
            ended.sections.clone().for_each(|it| self.settle(cx.cluster, it, made.next()));
            if let Some(output) = output.filter(|_| ended.further != FurtherCopies::Sent) {
                self.add_mirrors(cx, ended.sections, output);
            }
        }
        if std::mem::replace(&mut self.losses, cx.cluster.replicas.losses()) != self.losses {
            for (section, assembled) in (0..).zip(&mut self.assembled) {
                if assembled.take_if(|it| !cx.cluster.replicas.has(&it.object)).is_some() {
                    self.missing += 1;
                    self.homes.want(section);
                }
            }
        }
        self.homes.hold_laggards_back(cx.cluster);
        self.mirrors.collect(cx)
    }

    /// Has mirrors make the further copies of what a step has saved.
    fn add_mirrors(&mut self, cx: &mut Context, sections: Range<u32>, output: AssembledSections) {
        let first = output.made[0].object;
        let Some(node) = cx.cluster.replicas.storage_nodes(&first).next().cloned() else { return };
        let copies = cx.submission.replicas;
        let to = self.homes.destination(cx, (&node, sections.start), first.bytes, copies);
        self.mirrors.add(cx.cluster, (sections, output.relays.unwrap_or_default()), &to);
    }

    /// Stops every step.
    pub fn cancel(&mut self) {
        self.mirrors = Mirrors::default();
        self.running.drain(..).flat_map(|it| it.sections).for_each(|it| self.homes.want(it));
    }

    /// Starts steps for the sections that are neither assembled nor being assembled.
    pub fn start_steps(&mut self, cx: &mut Context, runs: &mut Runs) {
        let room = &mut self.room(cx, runs);
        self.start_orphaned_pages(cx, runs, room);
        self.mirrors.start_relayed(cx, runs, room);
        let (least_bytes, mut behind) = (runs.memory_bytes(1), BinaryHeap::new());
        for home in 0..self.homes.nodes().len() {
            while self.can_start(home, runs) {
                let Some(on) = self.try_node(cx, &self.homes.nodes()[home], least_bytes, room)
                else {
                    behind.push((self.homes.backlog(home), home));
                    break;
                };
                self.start_step(cx, runs, (home, on), room);
            }
        }
        self.mirrors.start_steps(cx, runs, room);
        let mut helpers = self.helpers(cx.cluster);
        if behind.is_empty() {
            self.repeat_late_steps(cx, runs, room);
            self.mirrors.give_to(cx, runs, &helpers, room);
        }
        while let Some((_, home)) = behind.pop() {
            let mut picked = None;
            while picked.is_none()
                && let Some(helper) = helpers.pop()
            {
                picked = self.try_node(cx, &helper, least_bytes, room);
            }
            // Every node may be quarantined, or full of other jobs' slices.
            let last_resort =
                || self.running.is_empty().then(|| cx.steps.pick_any(cx.cluster, least_bytes))?;
            let Some(on) = picked.or_else(last_resort) else { return };
            helpers.insert(0, on.node.clone());
            self.start_step(cx, runs, (home, on), room);
            behind.extend(self.can_start(home, runs).then(|| (self.homes.backlog(home), home)));
        }
    }

    fn can_start(&self, home: usize, runs: &Runs) -> bool {
        self.homes.next_section(home).is_some_and(|section| runs.exchange.can_read(section))
    }

    /// The homes that have sections for which no step has been started.
    pub fn busy_homes(&self) -> impl Iterator<Item = &NodeName> {
        let homes = self.homes.nodes().iter().enumerate();
        homes.filter(|it| self.homes.backlog(it.0) > 0).map(|it| it.1)
    }

    /// The nodes that have assembled all their own sections.
    fn helpers(&self, cluster: &Cluster) -> Vec<NodeName> {
        let at_home = self.running.iter().filter(|it| it.is_at_home).map(|it| &it.node);
        let busy = BTreeSet::from_iter(
            self.busy_homes().chain(at_home).chain(self.mirrors.running().map(|it| it.0)),
        );
        cluster.members.hash_ring().iter().filter(|node| !busy.contains(node)).cloned().collect()
    }

    /// Picks this node if it is free. A small job's sections can be saved elsewhere, but a large one's
    /// should be left to a node that can keep them.
    fn try_node(&self, cx: &Context, node: &NodeName, bytes: u64, room: &Room) -> Option<Picked> {
        let picked = cx.steps.try_node(cx.cluster, node, bytes);
        picked.filter(|_| !self.is_large || room.on(cx.cluster, node) > 0)
    }

    /// The schedule needs the pages, so those whose homes are unwell do not wait for a node to be idle.
    fn start_orphaned_pages(&mut self, cx: &mut Context, runs: &mut Runs, room: &mut Room) {
        for home in 0..self.homes.nodes().len() {
            if self.homes.next_section(home) >= Some(self.example_blocks)
                && self.can_start(home, runs)
                && let member = cx.cluster.members.get(&self.homes.nodes()[home])
                && member.is_none_or(|it| !it.up || is_spared(cx.cluster, it))
                && let Some(on) = cx.steps.pick_any(cx.cluster, runs.memory_bytes(1))
            {
                self.start_step(cx, runs, (home, on), room);
            }
        }
    }

    fn start_step(
        &mut self,
        cx: &mut Context,
        runs: &mut Runs,
        (home, on): (usize, Picked),
        room: &mut Room,
    ) {
        let first = self.homes.next_section(home).expect("a section is wanted");
        let most = self.most_sections(cx.cluster, runs, &on.node) as usize;
        let end = first + most.min(room.on(cx.cluster, &on.node)).max(1) as u32;
        let sections = self.homes.take(first..end.min(runs.exchange.neighbours(first).end));
        let count = sections.len();
        let copies = count * usize::from(cx.submission.replicas - 1);
        let is_relayed =
            self.is_large && runs.is_compact(cx.cluster) && first < self.example_blocks;
        let further = if is_relayed && copies > 0 && room.promise(copies + count) {
            FurtherCopies::Relayed
        } else if self.prefers_mirrors || !room.promise(copies) {
            FurtherCopies::Mirrored
        } else {
            FurtherCopies::Sent
        };
        let (node, is_at_home) = (on.node.clone(), on.node == self.homes.nodes()[home]);
        let mut running = Running { sections, slot: Slot::default(), further, node, is_at_home };
        running.start(cx, runs, (&self.homes, on), room);
        self.running.push(running);
    }

    /// Starts the steps that are late once more, on other nodes.
    fn repeat_late_steps(&mut self, cx: &mut Context, runs: &mut Runs, room: &mut Room) {
        for late in self.running.iter_mut().filter(|it| it.slot.is_late()) {
            let count = late.sections.len();
            if let Some(on) = cx.steps.pick_any(cx.cluster, runs.memory_bytes(count as u64))
                && runs.exchange.can_read(late.sections.start)
                && room.on(cx.cluster, &on.node) >= count
                && room.promise(count + late.further_objects(cx.submission.replicas))
            {
                (late.node, late.is_at_home) = (on.node.clone(), false);
                late.start(cx, runs, (&self.homes, on), room);
            }
        }
    }

    fn room(&self, cx: &Context, runs: &Runs) -> Room {
        let further = self.running.iter().map(|it| it.further_objects(cx.submission.replicas));
        let further: usize = further.chain(self.mirrors.running().map(|it| it.1)).sum();
        let mut room = Room::new(cx, runs, self.missing + further);
        let running = self.running.iter().map(|it| (&it.node, it.sections.len()));
        running.chain(self.mirrors.running()).for_each(|(node, count)| room.add(node, count));
        room
    }

    /// How many sections a step on this node may have. A home has several steps for each that it can run
    /// at once, so that others can take over most of a slow one's, and the first blocks are ready early.
    fn most_sections(&self, cluster: &Cluster, runs: &Runs, node: &NodeName) -> u32 {
        if self.assembles_singly {
            return 1;
        }
        let (member, section_bytes) = (&cluster.members[node], runs.section_bytes().max(1));
        let at_once = u64::from(member.spec.threads + 1);
        let steps = 3 * at_once * self.homes.nodes().len() as u64;
        let even = u64::from(runs.data.shape.example_blocks).div_ceil(steps);
        let worthwhile = if is_large(cluster) { LEAST_STEP_BYTES / section_bytes } else { 0 };
        let memory_bytes = (cluster.tasks.ingest_memory_bytes(member) / (2 * at_once))
            .min(cluster.tasks.free_memory_bytes(member));
        let fitting = memory_bytes.saturating_sub(runs.memory_bytes(0)) / section_bytes;
        let most_bytes = MOST_STEP_BYTES.max(BYTES_WORTH_A_RUN * runs.exchange.count() as u64);
        // The running steps are lost with their leader. If they have no more sections than it has seen made,
        // a good part of every term is kept, however short the terms are.
        let at_stake = match must_outlast_leaders(cluster) {
            true => self.made as u64 / (at_once * self.homes.nodes().len() as u64),
            false => u64::MAX,
        };
        even.max(worthwhile).min(most_bytes / section_bytes).min(fitting).min(at_stake).max(1)
            as u32
    }

    /// Adds its outputs to the objects that must be saved.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        desired.add(self.mirrors.relays(), DesiredReplicas::KEPT);
        let mut has_later_copy = vec![false; self.assembled.len()];
        self.mirrors.sections().flatten().for_each(|it| has_later_copy[it as usize] = true);
        for (assembled, has_later_copy) in self.assembled.iter().zip(has_later_copy) {
            let object = assembled.as_ref().map(|it| &it.object);
            let all = DesiredReplicas::urgently(replicas);
            desired.add(object, if has_later_copy { DesiredReplicas::KEPT } else { all });
        }
    }
}
