//! Counts a job's terms in shards, and numbers its features from the shards' histograms.
//!
//! Every step that scatters rows needs every shard's result, so losing one must not mean parsing
//! everything again. While the disks have room to spare, the term lists are kept, and a result that
//! is lost is counted again from its sections of them. Otherwise each result has two copies.

use std::{collections::BTreeSet, ops::Range};

use rotamax_base::Result;
use rotamax_ingest::{counting_memory_bytes, rank_bytes, usual_counting_memory_bytes};
use rotamax_planner::side_bytes;
use rotamax_wire::{
    CountTerms, Durability, NodeName, NumberFeatures, NumberingResult, Object, Sources, StepName,
};

use super::{
    Context,
    advice::TooLarge,
    exchange::{Exchange, Unit},
    parsing::{Parsing, Product},
    prefetching::{Makers, Prefetching},
    reach::{has_at_hand, is_bypassed, is_large},
    steps::{Picked, Slot, even_share, is_spared, part_bytes, scratch_durability},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// A shard is worth a task of its own if its sections of the term lists have this many entries.
const LEAST_SHARD_ENTRIES: u64 = 70_000;
/// Even tiny data is cut into this many shards, so that small jobs take the same paths as large ones.
const FEWEST_SHARDS: u64 = 2;
/// The numbering grows with the shards, and every node needs it. So there are about this many at most,
/// unless there are more nodes or memory demands it.
const USUAL_MOST_SHARDS: u64 = 256;
/// About the size of a shard's histogram, in a large data set.
const HISTOGRAM_BYTES: u64 = 16 << 10;

/// Counts a job's terms, and numbers its features.
#[derive(Default)]
pub(super) struct Counting {
    /// Each has an equal share of the buckets. They are chosen once every piece has been parsed.
    shards: Vec<Slot<CountTerms>>,
    fetching: Prefetching,
    term_lists: Exchange,
    ranks: Exchange,
    /// Whether every piece has been scattered at some time.
    is_scattered: bool,
    numbering: Slot<NumberFeatures>,
}

impl Counting {
    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<()> {
        let mut has_lists = None;
        match parsing.is_complete() {
            true => self.fetching.stop(cx.cluster),
            false => self.fetching.advance(cx.cluster, parsing),
        }
        for slot in &mut self.shards {
            cx.steps.collect(cx.cluster, slot)?;
            // Reading through a slow link is quicker than parsing everything again.
            let (replicas, lists) =
                (&cx.cluster.replicas, parsing.chunks().map(|it| &it.term_list));
            // So is reading the few chunks' sections that are needed once all have been scattered.
            let is_behind_slow_link = |ranks: &Object| {
                let is_heard = |node: &_| !is_bypassed(cx.cluster, node);
                replicas.storage_nodes(ranks).any(is_heard)
            };
            slot.keep_output_if(|ranks| {
                has_at_hand(cx.cluster, [ranks])
                    || (self.is_scattered && is_behind_slow_link(ranks))
                    || (replicas.has(ranks)
                        && !*has_lists.get_or_insert_with(|| replicas.has_all(lists)))
            });
        }
        // A node that has fetched most of its sections gains nothing by a grid.
        if self.is_counted() || self.fetching.homes().len() > 0 {
            self.term_lists.close();
        }
        self.term_lists.collect(cx)?;
        self.ranks.collect(cx)?;
        if let Err(error) = cx.steps.collect(cx.cluster, &mut self.numbering) {
            let bytes = cx.steps.refused_bytes(&self.numbering).ok_or(error)?;
            parsing.note_too_large(TooLarge::new(cx.cluster, "numbering its features", bytes));
        }
        self.numbering.keep_output_if(|result| is_usable(cx.cluster, result));
        Ok(())
    }

    /// What numbering the features has given, if that is known.
    pub fn result(&self) -> Option<&NumberingResult> {
        self.numbering.output()
    }

    /// Whether every shard has its result.
    pub fn is_counted(&self) -> bool {
        !self.shards.is_empty() && self.shards.iter().all(|slot| slot.output().is_some())
    }

    /// Takes the outputs of earlier sessions' steps. Every piece must have been parsed.
    pub fn adopt(&mut self, cluster: &mut Cluster, parsing: &Parsing) {
        // The numbering goes with the ranks, so both must be of the same number of shards.
        for (name, result) in cluster.ingest_notes.take::<NumberFeatures>(parsing.digest()) {
            if is_usable(cluster, &result) && self.has_shards(name.parts as usize) {
                self.numbering.adopt(result);
            }
        }
        for (name, ranks) in cluster.ingest_notes.take::<CountTerms>(parsing.digest()) {
            if cluster.replicas.has(&ranks) && self.has_shards(name.parts as usize) {
                self.shards[name.index as usize].adopt(ranks);
            }
        }
    }

    /// Cuts the terms into this many shards, unless they have been cut. Returns whether there are that many.
    fn has_shards(&mut self, count: usize) -> bool {
        if self.shards.is_empty() {
            self.shards.resize_with(count, Slot::default);
        }
        self.shards.len() == count
    }

    /// Starts the steps that lead to the [`result`](Self::result), unless it is known already.
    pub fn require_result(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<()> {
        if self.numbering.output().is_some() {
            return Ok(());
        }
        let is_counting = !self.shards.is_empty();
        let summary = cx.making_way(is_counting, |cx| parsing.require_summary(cx))?;
        let has_ranks = self.require_ranks(cx, parsing)?;
        let Some(summary) = summary.filter(|_| has_ranks && self.numbering.is_idle()) else {
            return Ok(());
        };
        let (bytes, replicas) = (Object::total_bytes(&summary.parts), cx.submission.replicas);
        let (memory_bytes, chunks) =
            (4 * summary.memory_bytes + bytes, parsing.chunks().count() as u32);
        let picked = cx.steps.pick_near(cx.cluster, &summary.parts[0], memory_bytes);
        let Some(on) = picked.filter(|_| self.ranks.can_read(chunks)) else { return Ok(()) };
        // The step is short, so it is better run again than left waiting.
        let impatient = |sources| Sources { may_wait: false, ..sources };
        let step = NumberFeatures {
            summary: cx.cluster.locate_all(&summary.parts),
            histograms: impatient(self.ranks.sources(cx.cluster, &on.node, chunks)),
            shards: impatient(self.ranks.direct_sources(cx.cluster, &on.node)),
            chunks,
            options: parsing.options().clone(),
            bounds: cx.submission.bounds,
            to: cx.cluster.destination(&on.node, bytes, replicas, Durability::Fsynced),
        };
        let name = StepName::of::<NumberFeatures>(parsing.digest(), 0, self.shards.len());
        cx.steps.start_named(cx.cluster, &mut self.numbering, on, step, Some(name));
        Ok(())
    }

    /// Call it when every piece has been scattered.
    pub fn note_scattered(&mut self) {
        self.is_scattered = true;
        self.ranks.close();
    }

    /// The exchange of the shards' results.
    pub fn ranks(&mut self) -> &mut Exchange {
        &mut self.ranks
    }

    /// Returns whether all the shards' results exist. Otherwise starts the steps that lead to them.
    pub fn require_ranks(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<bool> {
        if !self.shards.is_empty() {
            let made = (0..).zip(&self.shards).filter_map(|(i, slot)| Some((i, slot.output()?)));
            self.ranks.follow(cx.cluster, self.shards.len(), made);
        }
        if self.is_counted() {
            let shards = self.shards.len() as u64;
            self.ranks.open(cx, parsing.piece_count(), || units_of_ranks(parsing, shards));
            return Ok(true);
        }
        if cx.making_way(!self.shards.is_empty(), |cx| self.require_term_lists(cx, parsing))? {
            self.start_shards(cx, parsing);
        }
        Ok(false)
    }

    /// Parses the pieces whose term lists are missing. Returns whether shards may start. They may
    /// if every list exists, or if steps can wait and every missing list is being made again.
    fn require_term_lists(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<bool> {
        let standing = parsing.require_all(cx, &[Product::TermLists])?;
        let lists = (0..).zip(parsing.chunks().map(|chunk| &chunk.term_list));
        Ok(parsing.is_complete()
            && self.term_lists.follow(cx.cluster, parsing.chunks().count(), lists)
            && standing.lets_readers_start(cx.cluster))
    }

    /// Cuts the terms into shards, unless they have been cut.
    fn cut(&mut self, cluster: &Cluster, parsing: &Parsing) -> ShardCut {
        let (lists, buckets) = (ListSize::of(parsing), parsing.buckets());
        if self.shards.is_empty() {
            let count = shard_count(cluster, buckets, lists, self.fetching.homes().len());
            self.has_shards(count);
        }
        ShardCut { lists, buckets, shards: self.shards.len() }
    }

    fn start_shards(&mut self, cx: &mut Context, parsing: &Parsing) {
        let cut = self.cut(cx.cluster, parsing);
        let mut idle = Vec::from_iter((0..cut.shards).filter(|&it| self.shards[it].is_idle()));
        let unit = |shard| Unit { end: cut.buckets_of(shard).end, bytes: cut.size_of(shard).bytes };
        let units = || (0..cut.shards).map(unit).collect();
        cx.making_way(idle.len() < cut.shards, |cx| self.term_lists.open(cx, idle.len(), units));
        idle.retain(|&shard| self.term_lists.can_read(cut.buckets_of(shard).start));
        if self.fetching.homes().len() > 0 && !idle.is_empty() {
            self.start_at_homes(cx, parsing, cut, &mut idle);
        }
        for shard in idle {
            let bytes = cut.size_of(shard).usual_memory_bytes();
            let Some(on) = cx.steps.pick_at(cx.cluster, (shard, cut.shards), bytes) else { return };
            self.start_shard(cx, parsing, cut, (shard, on));
        }
    }

    /// Starts the `idle` shards whose homes are free, and leaves in the list those that should run elsewhere.
    /// A shard waits for a sound home that is counting others, until half of all the shards have ended.
    fn start_at_homes(
        &mut self,
        cx: &mut Context,
        parsing: &Parsing,
        cut: ShardCut,
        idle: &mut Vec<usize>,
    ) {
        let homes: Vec<NodeName> = self.fetching.homes().cloned().collect();
        let home_of = |shard: usize| &homes[shard * homes.len() / cut.shards];
        let (members, tasks) = (&cx.cluster.members, self.shards.iter().flat_map(Slot::task));
        let counting = tasks.filter_map(|task| members.node_of(cx.cluster.tasks.running_in(task)?));
        let mut counting: BTreeSet<NodeName> = counting.cloned().collect();
        idle.retain(|&shard| {
            let (home, bytes) = (home_of(shard), cut.size_of(shard).usual_memory_bytes());
            // Its first shard does not wait for merges of summaries, or go where its lists are not.
            let before = cx.steps.make_way(true);
            cx.steps.make_way(before || !counting.contains(home));
            let picked = cx.steps.try_node(cx.cluster, home, bytes);
            cx.steps.make_way(before);
            counting.extend(picked.is_some().then(|| home.clone()));
            picked.map(|on| self.start_shard(cx, parsing, cut, (shard, on))).is_none()
        });
        if 2 * self.shards.iter().flat_map(Slot::output).count() < cut.shards {
            counting.retain(|it| !is_spared(cx.cluster, &cx.cluster.members[it]));
            idle.retain(|&shard| !counting.contains(home_of(shard)));
        }
    }

    fn start_shard(
        &mut self,
        cx: &mut Context,
        parsing: &Parsing,
        cut: ShardCut,
        (shard, on): (usize, Picked),
    ) {
        let (cluster, node) = (&mut *cx.cluster, &on.node);
        // In a large cluster some node is nearly always away, and all scattering would wait for it.
        let copies = 1 + u8::from(is_large(cluster) || !cluster.members.has_disk_to_spare());
        let (buckets, bytes) = (cut.buckets_of(shard), rank_bytes(cut.size_of(shard).entries));
        let durability = scratch_durability(cluster);
        let step = CountTerms {
            term_lists: self.term_lists.sources(cluster, node, buckets.start),
            buckets,
            plan: parsing.count_plan(),
            options: parsing.options().clone(),
            to: cluster.destination(node, bytes, copies, durability),
        };
        let name = StepName::of::<CountTerms>(parsing.digest(), shard, cut.shards);
        cx.steps.start_named(cluster, &mut self.shards[shard], on, step, Some(name));
    }

    /// Adds its outputs, and the inputs that it still needs, to the objects that must be kept.
    pub fn add_desired(
        &self,
        cluster: &Cluster,
        desired: &mut DesiredObjects,
        parsing: &Parsing,
        replicas: u8,
    ) {
        desired.add(self.shards.iter().flat_map(Slot::output), DesiredReplicas::KEPT);
        // Ranks are small, and to count them again every piece might have to be parsed again.
        let is_leaving = |ranks: &&Object| {
            cluster.replicas.of(&ranks.digest).iter().all(|it| cluster.replicas.is_leaving(it))
        };
        desired.add(
            self.shards.iter().flat_map(Slot::output).filter(is_leaving),
            DesiredReplicas::urgently(1),
        );
        [&self.term_lists, &self.ranks].into_iter().for_each(|it| it.add_desired(desired));
        let has_disk_to_spare = cluster.members.has_disk_to_spare();
        let is_numbered = matches!(self.result(), Some(NumberingResult::Done(..)));
        if !(is_numbered && self.is_counted()) || has_disk_to_spare {
            desired.add(parsing.chunks().map(|chunk| &chunk.term_list), DesiredReplicas::KEPT);
        }
        // A new leader numbers the features again, if the node that did so has been lost.
        if !is_numbered || has_disk_to_spare {
            parsing.add_desired_summaries(desired, has_disk_to_spare);
        }
        if let Some(NumberingResult::Done(data, _)) = self.result() {
            // The copies that were spread to other nodes are kept too.
            desired
                .add([&data.numbering, &data.row_stats, &data.term_table], DesiredReplicas::KEPT);
            desired.add(data.objects(), DesiredReplicas::urgently(replicas));
        }
    }
}

impl Makers for Parsing {
    fn pieces(&self) -> usize {
        self.piece_count()
    }

    fn sources_of(&self, piece: usize) -> Option<Vec<Object>> {
        Some(self.output(piece)?.chunks.iter().map(|chunk| chunk.term_list).collect())
    }

    fn bands(&self, cluster: &Cluster) -> Vec<(NodeName, Range<u32>)> {
        let (members, buckets) = (&cluster.members, self.buckets());
        if members.up_count() > buckets as usize {
            return Vec::new();
        }
        let sound = members.hash_ring().iter().filter(|it| !is_spared(cluster, &members[*it]));
        let homes = sound.clone().count();
        sound.cloned().zip((0..homes).map(|band| even_share(buckets, band, homes))).collect()
    }
}

fn is_usable(cluster: &Cluster, result: &NumberingResult) -> bool {
    match result {
        NumberingResult::Done(data, _) => cluster.replicas.has_all(data.objects()),
        _ => true,
    }
}

/// A step that scatters reads the ranks of one piece's chunks, and the numbering reads the histograms.
fn units_of_ranks(parsing: &Parsing, shards: u64) -> Vec<Unit> {
    let (mut units, mut end) = (Vec::new(), 0);
    for parsed in parsing.outputs() {
        end += parsed.chunks.len() as u32;
        let bytes = rank_bytes(parsed.chunks.iter().map(|chunk| chunk.entries).sum());
        units.push(Unit { end, bytes });
    }
    let bytes = units.iter().map(|unit| unit.bytes).sum::<u64>().min(shards * HISTOGRAM_BYTES);
    units.push(Unit { end: end + 1, bytes });
    units
}

/// How the terms are cut into shards.
#[derive(Clone, Copy)]
struct ShardCut {
    lists: ListSize,
    buckets: u32,
    shards: usize,
}

impl ShardCut {
    fn buckets_of(self, shard: usize) -> Range<u32> {
        even_share(self.buckets, shard, self.shards)
    }

    /// The expected size of a shard's sections.
    fn size_of(self, shard: usize) -> ListSize {
        let share = |all: u64| all / u64::from(self.buckets) * self.buckets_of(shard).len() as u64;
        ListSize { bytes: share(self.lists.bytes), entries: share(self.lists.entries) }
    }
}

/// How large some sections of the term lists are together.
#[derive(Clone, Copy)]
struct ListSize {
    bytes: u64,
    entries: u64,
}

impl ListSize {
    fn of(parsing: &Parsing) -> Self {
        let bytes = parsing.chunks().map(|chunk| chunk.term_list.bytes).sum();
        Self { bytes, entries: parsing.chunks().map(|chunk| chunk.entries).sum() }
    }

    /// The memory that such a shard is given at first. Any more would drive the parsed rows out to the disk.
    fn usual_memory_bytes(self) -> u64 {
        self.bytes + self.bytes / 16 + usual_counting_memory_bytes(self.entries)
    }

    /// The most memory for a shard that is expected to read this much.
    fn most_memory_bytes(self) -> u64 {
        self.bytes + self.bytes / 16 + counting_memory_bytes(self.entries + self.entries / 16)
    }
}

/// There is one shard for each thread that may count, or more if those would not fit in the memory
/// that the nodes have free, or their results on a disk. No shard reaches into the bands of two of the `homes`.
fn shard_count(cluster: &Cluster, buckets: u32, lists: ListSize, homes: usize) -> usize {
    let members =
        || cluster.members.up().filter(|it| !cluster.members.is_full_time_leader(it.name()));
    let threads: u64 = members().map(|member| u64::from(member.spec.threads)).sum();
    let task_bytes = members().map(|member| {
        // One share more is left for parsing a lost piece again, while the shards wait for it.
        let share = cluster.tasks.free_memory_bytes(member) / u64::from(member.spec.threads + 2);
        share.max(side_bytes(member.spec.memory_bytes))
    });
    let to_fit = lists.most_memory_bytes().div_ceil(task_bytes.min().unwrap_or(u64::MAX));
    let to_fit = to_fit.max(rank_bytes(lists.entries).div_ceil(4 * part_bytes(cluster)));
    let nodes = members().filter(|it| !cluster.members.lags(it)).count().max(1) as u64;
    let most = USUAL_MOST_SHARDS.next_multiple_of(nodes);
    let for_speed = threads.min(lists.entries / LEAST_SHARD_ENTRIES).clamp(FEWEST_SHARDS, most);
    // Each node gets equally many.
    let to_fit = if to_fit > most { to_fit.next_multiple_of(nodes) } else { to_fit };
    let homes = homes.max(1) as u64;
    (for_speed / homes * homes).max(to_fit).next_multiple_of(homes).max(homes).min(buckets.into())
        as usize
}
