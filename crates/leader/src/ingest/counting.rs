//! Counts a job's terms in shards, and numbers its features from the shards' histograms.
//!
//! Every step that scatters rows needs every shard's result, so losing one must not mean parsing
//! everything again. While the disks have room to spare, the term lists are kept, and a result that
//! is lost is counted again from its sections of them. Otherwise each result has two copies.

use std::ops::Range;

use rotamax_base::Result;
use rotamax_ingest::{counting_memory_bytes, rank_bytes};
use rotamax_planner::side_bytes;
use rotamax_wire::{
    CountTerms, Durability, Ingest, NumberFeatures, NumberingResult, Object, Sources,
};

use super::{
    Context,
    advice::TooLarge,
    backlog::Standing,
    exchange::{Exchange, MAX_READING_NODES, readers_wait, reading_nodes},
    parsing::Parsing,
    steps::{Slot, part_bytes},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
    tasks::TaskHandle,
};

/// A shard is worth a task of its own if its sections of the term lists take this much.
const LEAST_SHARD_BYTES: u64 = 1 << 20;
/// Even tiny data is cut into this many shards, so that small jobs take the same paths as large ones.
const FEWEST_SHARDS: u64 = 2;
/// Every step that scatters reads from every shard, so there are no more unless memory demands it.
const USUAL_MOST_SHARDS: u64 = 2 * MAX_READING_NODES as u64;

/// Counts a job's terms, and numbers its features.
#[derive(Default)]
pub(super) struct Counting {
    /// Each shard's buckets. They are chosen once every piece has been parsed.
    shards: Vec<(Range<u32>, Slot<CountTerms>)>,
    term_lists: Exchange,
    ranks: Exchange,
    numbering: Slot<NumberFeatures>,
}

impl Counting {
    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<()> {
        for (_, slot) in &mut self.shards {
            cx.steps.collect(cx.cluster, slot)?;
            slot.keep_output_if(|ranks| cx.cluster.replicas.has(ranks));
        }
        if let Err(error) = cx.steps.collect(cx.cluster, &mut self.numbering) {
            let bytes = cx.steps.refused_bytes(&self.numbering).ok_or(error)?;
            parsing.note_too_large(TooLarge::new(cx.cluster, "numbering its features", bytes));
        }
        self.numbering.keep_output_if(|result| match result {
            NumberingResult::Done(data, _) => {
                data.objects().iter().all(|it| cx.cluster.replicas.has(it))
            }
            _ => true,
        });
        Ok(())
    }

    /// What numbering the features has given, if that is known.
    pub fn result(&self) -> Option<&NumberingResult> {
        self.numbering.output()
    }

    /// Whether every shard has its result.
    pub fn is_counted(&self) -> bool {
        !self.shards.is_empty() && self.shards.iter().all(|(_, slot)| slot.output().is_some())
    }

    /// Starts the steps that lead to the [`result`](Self::result), unless it is known already.
    pub fn require_result(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<()> {
        if self.numbering.output().is_some() {
            return Ok(());
        }
        let summary = parsing.require_summary(cx)?;
        let shards = self.require_ranks(cx, parsing, [])?;
        let Some((summary, shards)) = summary.zip(shards).filter(|_| self.numbering.is_idle())
        else {
            return Ok(());
        };
        let (bytes, replicas) = (Object::total_bytes(&summary.parts), cx.submission.replicas);
        let memory_bytes = 4 * summary.memory_bytes + bytes;
        let Some(on) = cx.steps.pick_near(cx.cluster, &summary.parts[0], memory_bytes) else {
            return Ok(());
        };
        let step = NumberFeatures {
            summary: cx.cluster.locate_all(&summary.parts),
            // The step is short, so it is better run again than left waiting.
            shards: Sources { may_wait: false, ..shards },
            chunks: parsing.chunks().count() as u32,
            options: parsing.options().clone(),
            bounds: cx.submission.bounds,
            to: cx.cluster.destination(&on.node, bytes, replicas, Durability::Fsynced),
        };
        cx.steps.start(cx.cluster, &mut self.numbering, on, step);
        Ok(())
    }

    /// Returns where the shards' results are, if they all exist. Otherwise starts the steps that
    /// lead to them. `readers` are the running steps that read them.
    pub fn require_ranks<'a>(
        &mut self,
        cx: &mut Context,
        parsing: &mut Parsing,
        readers: impl IntoIterator<Item = &'a TaskHandle<Ingest>>,
    ) -> Result<Option<Sources>> {
        let made = (0..).zip(&self.shards).filter_map(|(i, (_, slot))| Some((i, slot.output()?)));
        self.ranks.follow(cx.cluster, made, readers);
        if self.is_counted() {
            return Ok(Some(self.ranks.sources(cx.cluster)));
        }
        if self.require_term_lists(cx, parsing)? {
            self.start_shards(cx, parsing);
        }
        Ok(None)
    }

    /// Parses the pieces whose term lists are missing. Returns whether shards may start. They may
    /// if every list exists, or if steps can wait and every missing list is being made again.
    fn require_term_lists(&mut self, cx: &mut Context, parsing: &mut Parsing) -> Result<bool> {
        let standing = parsing.require_all(cx, |cluster, parsed| {
            cluster.replicas.has_all(parsed.chunks.iter().map(|chunk| &chunk.term_list))
        })?;
        let may_start = standing == Standing::Done
            || (standing == Standing::Running && readers_wait(cx.cluster));
        if !parsing.is_complete() {
            return Ok(false);
        }
        let lists = (0..).zip(parsing.chunks().map(|chunk| &chunk.term_list));
        let readers = self.shards.iter().flat_map(|(_, slot)| slot.task());
        self.term_lists.follow(cx.cluster, lists, readers);
        Ok(may_start && self.term_lists.seen() == parsing.chunks().count())
    }

    fn start_shards(&mut self, cx: &mut Context, parsing: &Parsing) {
        let list_bytes: u64 = parsing.chunks().map(|chunk| chunk.term_list.bytes).sum();
        if self.shards.is_empty() {
            let shards = share_buckets(cx.cluster, parsing.buckets(), list_bytes);
            self.shards = shards.map(|buckets| (buckets, Slot::default())).collect();
        }
        let nodes = reading_nodes(cx.cluster);
        for (buckets, slot) in self.shards.iter_mut().filter(|(_, slot)| slot.is_idle()) {
            let share = list_bytes / u64::from(parsing.buckets()) * buckets.len() as u64;
            let Some(on) = cx.steps.pick(cx.cluster, &nodes, shard_memory_bytes(share)) else {
                return;
            };
            // In a large cluster some node is nearly always away, and all scattering would wait for it.
            let copies = if readers_wait(cx.cluster) || !cx.cluster.members.has_disk_to_spare() {
                2
            } else {
                1
            };
            let step = CountTerms {
                buckets: buckets.clone(),
                term_lists: self.term_lists.sources(cx.cluster),
                options: parsing.options().clone(),
                to: cx.cluster.destination(
                    &on.node,
                    rank_bytes(share),
                    copies,
                    Durability::Scratch,
                ),
            };
            cx.steps.start(cx.cluster, slot, on, step);
        }
    }

    /// Adds its outputs, and the inputs that it still needs, to the objects that must be kept.
    pub fn add_desired(
        &self,
        cluster: &Cluster,
        desired: &mut DesiredObjects,
        parsing: &Parsing,
        replicas: u8,
    ) {
        desired.add(self.shards.iter().flat_map(|(_, slot)| slot.output()), DesiredReplicas::KEPT);
        let is_done = self.is_counted() && matches!(self.result(), Some(NumberingResult::Done(..)));
        if !is_done || cluster.members.has_disk_to_spare() {
            desired.add(parsing.chunks().map(|chunk| &chunk.term_list), DesiredReplicas::KEPT);
        }
        if let Some(NumberingResult::Done(data, _)) = self.result() {
            // The copies that were spread to other nodes are kept too.
            desired.add([&data.numbering, &data.stats], DesiredReplicas::KEPT);
            desired.add(data.objects(), DesiredReplicas::urgently(replicas));
        } else {
            parsing.add_desired_summaries(desired, cluster.members.has_disk_to_spare());
        }
    }
}

/// The memory for a shard whose sections of the term lists take about this much.
fn shard_memory_bytes(input_bytes: u64) -> u64 {
    let input_bytes = input_bytes + input_bytes / 16;
    input_bytes + counting_memory_bytes(input_bytes)
}

/// Cuts the buckets into one shard for each thread that may count, or into more if those would not
/// fit in the memory that the nodes have free, or their results on a disk.
fn share_buckets(
    cluster: &Cluster,
    buckets: u32,
    list_bytes: u64,
) -> impl Iterator<Item = Range<u32>> + use<> {
    let nodes = reading_nodes(cluster);
    let members = || nodes.iter().map(|node| &cluster.members[node]);
    let threads: u64 = members().map(|member| u64::from(member.spec.threads)).sum();
    let task_bytes = members().map(|member| {
        let share = cluster.tasks.free_memory_bytes(member) / u64::from(member.spec.threads + 1);
        share.max(side_bytes(member.spec.memory_bytes))
    });
    let to_fit = shard_memory_bytes(list_bytes).div_ceil(task_bytes.min().unwrap_or(u64::MAX));
    let to_fit = to_fit.max(rank_bytes(list_bytes).div_ceil(4 * part_bytes(cluster)));
    let for_speed =
        threads.min(list_bytes / LEAST_SHARD_BYTES).clamp(FEWEST_SHARDS, USUAL_MOST_SHARDS);
    let shards = for_speed.max(to_fit).min(buckets.into());
    let first_bucket = move |shard: u64| (shard * u64::from(buckets) / shards) as u32;
    (0..shards).map(move |shard| first_bucket(shard)..first_bucket(shard + 1))
}
