//! Has the example blocks and the pages of the catalogue assembled from their sections of the runs.
//!
//! Each node assembles the sections whose home it is. Once it has, it helps the home that has the most
//! left, so a slow or lost node holds up little.
//!
//! A job reserves disk for the runs and one copy of the blocks. So if the disks are short, the last
//! blocks are saved once, and repair makes their other copies when the runs have been removed.

use std::{
    collections::{BTreeSet, BinaryHeap},
    ops::Range,
};

use rotamax_algorithm::Shape;
use rotamax_base::{Digest, Result};
use rotamax_ingest::Run;
use rotamax_planner::STATS_MEMORY_FACTOR;
use rotamax_wire::{Assemble, Assembled, NodeName, NumberedData, Object, StepName};

use super::{
    Context,
    exchange::Exchange,
    homes::Homes,
    reach::is_large,
    steps::{Picked, Slot},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// A step reads at most this much, which bounds what is read again if it fails.
const MOST_STEP_BYTES: u64 = 128 << 20;
/// But it may read this much from each run, because every run costs it two requests for a range.
const BYTES_WORTH_A_RUN: u64 = 8 << 10;
/// A second copy is put off if it would leave less than one part in this many of the disks free.
const SPARE_PARTS_OF_THE_DISKS: u64 = 32;
/// In a large cluster a step calls dozens of nodes, which is worth it only for this much.
const LEAST_STEP_BYTES: u64 = 8 << 20;

struct Running {
    sections: Range<u32>,
    slot: Slot<Assemble>,
    /// How many copies of each section it saves.
    copies: u8,
    /// The node that runs it, if that is the sections' home.
    at_home: Option<NodeName>,
}

/// What the steps read.
pub(super) struct Runs<'a> {
    pub exchange: &'a mut Exchange,
    pub data: &'a NumberedData,
    /// See [`super::parsing::Parsing::digest`].
    pub digest: Digest,
    /// About how large one section is, once it is joined over all the runs.
    pub section_bytes: u64,
}

impl Runs<'_> {
    /// The memory to assemble this many sections. A step with several builds two at once.
    fn memory_bytes(&self, sections: u64) -> u64 {
        let building = if sections == 1 { 2 } else { 4 };
        STATS_MEMORY_FACTOR * self.data.row_stats.bytes + (sections + building) * self.section_bytes
    }
}

/// The steps that assemble one data set.
pub(super) struct Assembly {
    homes: Homes,
    running: Vec<Running>,
    /// What has been assembled from each section. The example blocks come first, and then the pages.
    assembled: Vec<Option<Assembled>>,
    example_blocks: u32,
    /// The example blocks with their numbers, in the order in which they were assembled.
    arrivals: Vec<(u32, Object)>,
    /// How many of the sections lack their output.
    missing: usize,
    /// The count of lost copies when they were last looked for.
    losses: u64,
    /// Whether a step has run out of memory for several sections, so that each gets a step of its own.
    assembles_singly: bool,
    /// Whether the disks have lacked the room for every copy beside the runs.
    saves_once: bool,
}

impl Assembly {
    pub fn new(cluster: &Cluster, shape: Shape) -> Self {
        let (mut homes, sections) = (Homes::new(cluster, shape), Run::first_sample_section(shape));
        (0..sections).for_each(|section| homes.want(section));
        Self {
            homes,
            running: Vec::new(),
            assembled: vec![None; sections as usize],
            example_blocks: shape.example_blocks,
            arrivals: Vec::new(),
            missing: sections as usize,
            losses: cluster.replicas.losses(),
            assembles_singly: false,
            saves_once: false,
        }
    }

    /// All that has been assembled, once nothing is missing.
    pub fn result(&self) -> Option<Vec<Assembled>> {
        (self.missing == 0).then(|| self.assembled.iter().flatten().copied().collect())
    }

    /// The pages of the catalogue, if they have all been assembled.
    pub fn pages(&self) -> Option<Vec<Object>> {
        self.assembled[self.example_blocks as usize..]
            .iter()
            .map(|it| Some((*it)?.object))
            .collect()
    }

    pub fn arrivals(&self) -> &[(u32, Object)] {
        &self.arrivals
    }

    /// How many sections are still to be assembled.
    pub fn missing(&self) -> usize {
        self.missing
    }

    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Takes the outputs of earlier sessions' steps, for the sections that no step has been started for.
    pub fn adopt(&mut self, cluster: &mut Cluster, digest: Digest) {
        for (name, outputs) in cluster.ingest_notes.take::<Assemble>(digest) {
            for (section, output) in (name.index..).zip(outputs) {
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
            let mut outputs = ended.slot.take_output().into_iter().flatten();
            ended.sections.for_each(|section| self.settle(cx.cluster, section, outputs.next()));
        }
        if std::mem::replace(&mut self.losses, cx.cluster.replicas.losses()) != self.losses {
            for (section, assembled) in (0..).zip(&mut self.assembled) {
                if assembled.take_if(|it| !cx.cluster.replicas.has(&it.object)).is_some() {
                    self.missing += 1;
                    self.homes.want(section);
                }
            }
        }
        Ok(())
    }

    /// Stops every step.
    pub fn cancel(&mut self) {
        self.running.drain(..).flat_map(|it| it.sections).for_each(|it| self.homes.want(it));
    }

    /// Starts steps for the sections that are neither assembled nor being assembled.
    pub fn start_steps(&mut self, cx: &mut Context, runs: &mut Runs) {
        let (least_bytes, mut behind) = (runs.memory_bytes(1), BinaryHeap::new());
        for home in 0..self.homes.nodes().len() {
            while self.can_start(home, runs) {
                let Some(on) =
                    cx.steps.try_node(cx.cluster, &self.homes.nodes()[home], least_bytes)
                else {
                    behind.push((self.homes.backlog(home), home));
                    break;
                };
                self.start_step(cx, runs, home, on);
            }
        }
        if behind.is_empty() {
            return;
        }
        let mut helpers = self.helpers(cx.cluster);
        while let Some((_, home)) = behind.pop() {
            let mut picked = None;
            while picked.is_none()
                && let Some(helper) = helpers.pop()
            {
                picked = cx.steps.try_node(cx.cluster, &helper, least_bytes);
            }
            // Every node may be quarantined, or full of other jobs' slices.
            let last_resort =
                || self.running.is_empty().then(|| cx.steps.pick_any(cx.cluster, least_bytes))?;
            let Some(on) = picked.or_else(last_resort) else { return };
            helpers.insert(0, on.node.clone());
            self.start_step(cx, runs, home, on);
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
        let busy = BTreeSet::from_iter(
            self.busy_homes().chain(self.running.iter().flat_map(|it| &it.at_home)),
        );
        cluster.members.hash_ring().iter().filter(|node| !busy.contains(node)).cloned().collect()
    }

    fn start_step(&mut self, cx: &mut Context, runs: &mut Runs, home: usize, mut on: Picked) {
        let first = self.homes.next_section(home).expect("a section is wanted");
        let end = first.saturating_add(self.most_sections(cx.cluster, runs, &on.node));
        let sections = self.homes.take(first..end.min(runs.exchange.neighbours(first).end));
        on.memory_bytes = runs.memory_bytes(sections.len() as u64);
        self.saves_once = self.saves_once || !self.has_room_to_replicate(cx, runs, sections.len());
        let (bytes, copies) =
            (runs.section_bytes, if self.saves_once { 1 } else { cx.submission.replicas });
        let to =
            sections.clone().map(|_| self.homes.destination(cx.cluster, &on.node, bytes, copies));
        let step = Assemble {
            to: to.collect(),
            sections: sections.clone(),
            runs: runs.exchange.sources(cx.cluster, &on.node, first),
            stats: cx.cluster.locate(runs.data.row_stats),
        };
        let at_home = Some(on.node.clone()).filter(|node| *node == self.homes.nodes()[home]);
        let name = StepName::of::<Assemble>(runs.digest, first as usize, self.assembled.len());
        let mut slot = Slot::default();
        cx.steps.start_named(cx.cluster, &mut slot, on, step, Some(name));
        self.running.push(Running { sections, slot, copies, at_home });
    }

    /// Whether this many more sections can have all their copies, and each later one still has room for one.
    fn has_room_to_replicate(&self, cx: &Context, runs: &Runs, sections: usize) -> bool {
        let (data, replicas) = (runs.data, u64::from(cx.submission.replicas));
        // Rescaling can make a block larger than its sections.
        let rescaled_bytes = data.shape.data_bytes() / u64::from(self.example_blocks);
        let bytes = runs.section_bytes.max(u64::from(data.scaled_columns > 0) * rescaled_bytes);
        let further = |it: &Running| it.sections.len() * usize::from(it.copies - 1);
        let copies = self.missing + self.running.iter().map(further).sum::<usize>();
        let wanted_bytes = (copies as u64 + sections as u64 * (replicas - 1)) * bytes
            + replicas * data.order.sample_bytes;
        let room_bytes = cx.cluster.members.staying().map(|member| {
            let margin_bytes = member.spec.disk_bytes / SPARE_PARTS_OF_THE_DISKS + bytes;
            member.free_disk_bytes().saturating_sub(margin_bytes)
        });
        wanted_bytes <= room_bytes.fold(0, u64::saturating_add)
    }

    /// How many sections a step on this node may have. A home has several steps for each that it can run
    /// at once, so that others can take over most of a slow one's, and the first blocks are ready early.
    fn most_sections(&self, cluster: &Cluster, runs: &Runs, node: &NodeName) -> u32 {
        if self.assembles_singly {
            return 1;
        }
        let (member, section_bytes) = (&cluster.members[node], runs.section_bytes.max(1));
        let at_once = u64::from(member.spec.threads + 1);
        let steps = 3 * at_once * self.homes.nodes().len() as u64;
        let even = u64::from(runs.data.shape.example_blocks).div_ceil(steps);
        let worthwhile = if is_large(cluster) { LEAST_STEP_BYTES / section_bytes } else { 0 };
        let memory_bytes = (cluster.tasks.ingest_memory_bytes(member) / (2 * at_once))
            .min(cluster.tasks.free_memory_bytes(member));
        let fitting = memory_bytes.saturating_sub(runs.memory_bytes(0)) / section_bytes;
        let most_bytes = MOST_STEP_BYTES.max(BYTES_WORTH_A_RUN * runs.exchange.count() as u64);
        even.max(worthwhile).min(most_bytes / section_bytes).min(fitting).max(1) as u32
    }

    /// Adds its outputs to the objects that must be saved.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8, needs_runs: bool) {
        let objects = self.assembled.iter().flatten().map(|it| &it.object);
        if self.saves_once && needs_runs {
            desired.add(objects.clone(), DesiredReplicas::KEPT);
            return desired.add(objects, DesiredReplicas::urgently(1));
        }
        desired.add(objects, DesiredReplicas::urgently(replicas));
    }
}
