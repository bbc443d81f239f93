//! A node that does no arithmetic, but takes the time that it would need.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rotamax_base::{Digest, Variant};
use rotamax_wire::{
    BlockRun, Combine, Command, Destination, Durability, FencingToken, Hold, Ingest, LapTiles,
    Located, MakeCopy, Merge, MergeEnd, NodeMetrics, Object, Open, Outcome, Peer, Pin,
    ReadSchedule, Report, Save, Scheduled, Stage, StageEnd, StageInput, StoredCopy, Task,
};

use super::job::{Job, fraction, named};
use crate::object;

/// These costs are those that journal/stages.md measured.
const SECONDS_PER_STAGED_BYTE: f64 = 5e-9;
const SECONDS_PER_LOADED_BYTE: f64 = 12e-9;
const SECONDS_PER_MERGED_ROW: f64 = 60e-9;
const SECONDS_PER_OPENED_ROW: f64 = 15e-9;
const SECONDS_PER_STAGE: f64 = 200e-6;
/// A row's normalizer, or its mass, packed.
const ROW_BYTES: u64 = 3;

/// What a node is made of.
#[derive(Clone, Copy)]
pub struct Machine {
    pub threads: u32,
    pub memory_bytes: u64,
    /// A usual thread has 1.
    pub speed: f64,
    pub link_bytes_per_second: f64,
}

/// One thing that a task does. Its `amount` is what is left of it.
pub struct Step {
    pub kind: Kind,
    pub amount: f64,
}

pub enum Kind {
    /// Seconds of tiles. They wait for a free thread.
    Tiles,
    /// Seconds of other arithmetic, which does not wait.
    Other,
    /// Bytes, from the first of these nodes that answers.
    Receive(Vec<usize>),
    /// Bytes, which the first of these nodes that answers then stores.
    Send(Vec<usize>, Object, Durability),
}

pub struct Running {
    pub steps: VecDeque<Step>,
    pub outcome: Outcome,
    /// When it began to wait for a thread, or to wait for a peer that does not answer.
    pub waiting_since: Option<f64>,
    pub priority: u64,
    pub tile_seconds: f64,
    pub work_seconds: f64,
}

pub struct Node {
    pub machine: Machine,
    pub metrics: NodeMetrics,
    pub copies: BTreeMap<u64, StoredCopy>,
    pub running: BTreeMap<FencingToken, Box<Running>>,
    pub commands: Vec<Command>,
    pub reports: Vec<Report>,
    /// The example blocks in its memory.
    pub slice: Option<BlockRun>,
    /// The epoch of each accumulator, and the epoch and laps of each stage.
    contents: BTreeMap<FencingToken, (u32, Vec<LapTiles>)>,
    holds: BTreeMap<FencingToken, BlockRun>,
    copies_made: u64,
}

pub fn number_of(name: &str) -> usize {
    name.trim_start_matches("node-").parse().unwrap()
}

impl Node {
    pub fn new(machine: Machine) -> Self {
        Self {
            machine,
            metrics: NodeMetrics::default(),
            copies: BTreeMap::new(),
            running: BTreeMap::new(),
            commands: Vec::new(),
            reports: Vec::new(),
            slice: None,
            contents: BTreeMap::new(),
            holds: BTreeMap::new(),
            copies_made: 0,
        }
    }

    pub fn store(&mut self, object: Object, durability: Durability, pin: Pin) {
        self.copies_made += 1;
        let copy = StoredCopy { number: self.copies_made, object, durability, pin };
        self.copies.insert(copy.number, copy);
        self.reports.push(Report::Stored(vec![copy]));
    }

    /// The slice in its memory, as it tells a leader that it joins.
    pub fn held(&self) -> Option<(Digest, BlockRun)> {
        Some((object().digest, self.slice?))
    }

    pub fn release(&mut self, token: FencingToken) {
        self.running.remove(&token);
        self.contents.remove(&token);
        self.holds.remove(&token);
    }

    /// Removes a task that has no step left, and reports it.
    pub fn finish(&mut self, token: FencingToken) {
        let Running { mut outcome, tile_seconds, work_seconds, .. } =
            *self.running.remove(&token).unwrap();
        if let Outcome::Stage(end) = &mut outcome
            && let StageEnd::Ran { seconds, .. } = &mut **end
        {
            *seconds = tile_seconds as f32;
            self.metrics.arithmetic.amount += work_seconds * 1e6;
            self.metrics.arithmetic.seconds += tile_seconds;
        }
        if let Some(slice) = self.holds.get(&token) {
            self.slice = Some(*slice);
        }
        self.reports.push(Report::Finished(token, Ok(outcome)));
    }

    /// Turns a task into its steps. `me` is this node's number.
    pub fn start(&mut self, me: usize, job: &Job, token: FencingToken, task: Task) {
        let shape = job.layout.shape;
        let block_rows = shape.rows / u64::from(shape.example_blocks);
        let threads = f64::from(self.machine.threads);
        let (mut steps, mut work_seconds) = (Steps { me, list: VecDeque::new() }, 0.0);
        let priority = if let Task::Stage(stage) = &task { stage.priority } else { 0 };
        let outcome = match task {
            Task::Ingest(_) => {
                let layout = job.layout.clone();
                Ingest::wrap(ReadSchedule::wrap(Scheduled {
                    header: None,
                    schedule: object(),
                    layout,
                    parent_blocks: Vec::new(),
                }))
            }
            Task::Hold(hold) => {
                let has = |block: &u32| self.slice.as_ref().is_some_and(|it| it.contains(*block));
                let blocks = hold.slice.blocks().zip(&hold.example_blocks);
                let mut missing = Vec::from_iter(blocks.filter(|(block, _)| !has(block)));
                let turn = (fraction(token.serial) * missing.len() as f64) as usize;
                missing.rotate_left(turn);
                for (number, block) in missing {
                    let in_memory = hold.in_memory_of.iter().filter(|it| it.1.contains(number));
                    let peers = block.storage_nodes.iter().chain(in_memory.map(|it| &it.0));
                    steps.receive(peers, block.object.bytes);
                    // Half of the indexing is hidden behind the next block's transfer.
                    let seconds = block.object.bytes as f64 * SECONDS_PER_LOADED_BYTE / 2.0;
                    steps.push(Kind::Other, seconds / threads);
                }
                // It makes room for them by dropping the example blocks that it no longer needs.
                self.slice = self.slice.and_then(|held| hold.slice.shared_with(held));
                self.holds.insert(token, hold.slice);
                Hold::wrap(())
            }
            Task::Open(open) => {
                let slice = &self.holds[&open.hold];
                for shard in staggered(&open.normalizers, token.serial as usize) {
                    let blocks =
                        shard.blocks.clone().filter(|it| slice.contains(*it)).count() as u64;
                    steps.receive(&shard.object.storage_nodes, blocks * block_rows * ROW_BYTES);
                }
                let rows = (u64::from(slice.count()) * block_rows) as f64;
                steps.push(Kind::Other, rows * SECONDS_PER_OPENED_ROW / threads);
                self.contents.insert(token, (open.epoch, Vec::new()));
                Open::wrap(())
            }
            Task::Stage(stage) => {
                let bytes = stage.laps.iter().map(|lap| job.block_bytes(lap.class_block)).sum();
                match &stage.input {
                    StageInput::Initial => {}
                    StageInput::Stored(blocks) => blocks.iter().for_each(|it| steps.read(it)),
                    StageInput::Output { from, .. } => steps.receive([from], bytes),
                }
                let tiles: f64 = stage.laps.iter().map(|&lap| job.seconds(lap)).sum();
                work_seconds = tiles + bytes as f64 * SECONDS_PER_STAGED_BYTE + SECONDS_PER_STAGE;
                steps.push(Kind::Tiles, work_seconds * (0.9 + 0.2 * fraction(token.serial)));
                self.contents.insert(token, (self.contents[&stage.accumulator].0, stage.laps));
                Stage::wrap(StageEnd::Ran { bytes, seconds: 0.0 })
            }
            Task::Save(Save { stage, to }) => {
                let (epoch, laps) = &self.contents[&stage];
                let object = |&LapTiles { class_block, part, .. }: &LapTiles| {
                    let part = (job.layout.block(class_block).parts > 1).then_some(part);
                    named((epoch, class_block, part), job.block_bytes(class_block))
                };
                let objects = Vec::from_iter(laps.iter().map(object));
                objects.iter().zip(to.iter().cycle()).for_each(|(&it, to)| steps.save(it, to));
                Save::wrap(objects)
            }
            Task::Combine(combine) => {
                let (block, bytes) = (combine.class_block, job.block_bytes(combine.class_block));
                combine.start.iter().chain(&combine.parts).for_each(|it| steps.read(it));
                let all_bytes = bytes as f64 * combine.parts.len() as f64;
                steps.push(Kind::Other, all_bytes * SECONDS_PER_STAGED_BYTE);
                let is_first_part = |epoch: &u32| {
                    named((epoch, block, Some(0_u32)), bytes) == combine.parts[0].object
                };
                let epoch = (1..).find(is_first_part).unwrap();
                let object = named((epoch, block, None::<u32>), bytes);
                steps.save(object, &combine.to);
                Combine::wrap(object)
            }
            Task::Merge(merge) => {
                let rows = merge.blocks.len() as u64 * block_rows;
                let own = merge.sources.iter().position(|it| it.1 == merge.accumulator).unwrap();
                for (peer, _) in staggered(&merge.sources, own) {
                    steps.receive([peer], rows * ROW_BYTES);
                }
                steps.push(Kind::Other, rows as f64 * SECONDS_PER_MERGED_ROW);
                let epoch = self.contents[&merge.accumulator].0;
                let normalizers = named((epoch, &merge.blocks), rows * ROW_BYTES);
                steps.save(normalizers, &merge.to);
                Merge::wrap(MergeEnd::Merged { normalizers, loss: Default::default() })
            }
            Task::MakeCopy(MakeCopy { from, durability }) => {
                steps.read(&from);
                steps.push(Kind::Send(vec![me], from.object, durability), 0.0);
                MakeCopy::wrap(())
            }
            Task::RemakeShard(_) | Task::ListCopies(_) | Task::SaveFromMemory(_) => {
                unreachable!("nothing is lost here")
            }
            Task::VerifyCopies(_) => rotamax_wire::VerifyCopies::wrap(()),
            Task::Archive(_) => rotamax_wire::Archive::wrap(()),
        };
        let steps = steps.list;
        let task = Running {
            steps,
            outcome,
            waiting_since: None,
            priority,
            tile_seconds: 0.0,
            work_seconds,
        };
        self.running.insert(token, Box::new(task));
    }
}

/// Tasks that read from the same nodes begin at different ones, as real tasks do.
fn staggered<T>(items: &[T], first: usize) -> impl Iterator<Item = &T> {
    items.iter().cycle().skip(first % items.len().max(1)).take(items.len())
}

struct Steps {
    me: usize,
    list: VecDeque<Step>,
}

impl Steps {
    fn push(&mut self, kind: Kind, amount: f64) {
        self.list.push_back(Step { kind, amount });
    }

    fn receive<'a>(&mut self, from: impl IntoIterator<Item = &'a Peer>, bytes: u64) {
        let from = Vec::from_iter(from.into_iter().map(|peer| number_of(&peer.name)));
        if !from.contains(&self.me) {
            self.push(Kind::Receive(from), bytes as f64);
        }
    }

    fn read(&mut self, from: &Located) {
        self.receive(&from.storage_nodes, from.object.bytes);
    }

    /// Each copy has a spare candidate of its own, while there are any.
    fn save(&mut self, object: Object, to: &Destination) {
        let peers = Vec::from_iter(to.candidates.iter().map(|peer| number_of(&peer.name)));
        let (first, spare) = peers.split_at(peers.len().min(to.copies.into()));
        let mut spare = BTreeSet::from_iter(spare);
        for &peer in first {
            let spare = if peer == self.me { None } else { spare.pop_first() };
            let peers = [&peer].into_iter().chain(spare).copied().collect();
            self.push(Kind::Send(peers, object, to.durability), object.bytes as f64);
        }
    }
}
