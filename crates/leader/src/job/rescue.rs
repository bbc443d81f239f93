//! Has example blocks that have lost every copy saved again from the nodes' memory.
//!
//! A node keeps the stored bytes of the blocks that it has loaded for as long as it has memory or
//! disk to spare, and does not report when it drops them. So each node that has loaded a lost block is asked.
//! If none has those bytes and no files could give them again, one saves the block in the form that it trains
//! on. The job records that object as the block's [stand-in](StandIns).

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Digest, RELEASE};
use rotamax_wire::{BlockForm, Durability, NodeName, Object, SaveFromMemory, record::StandIns};

use super::Job;
use crate::{
    cluster::Cluster, committed_epochs::DELAYS_BEFORE_AN_UNHURRIED_REBUILD, membership::Member,
    tasks::TaskHandle,
};

/// One job saves at most this many blocks at once from one node.
const MAX_SAVES_PER_NODE: usize = 16;

/// The rescue of one job's example blocks, by their numbers.
#[derive(Default)]
pub(super) struct Rescue {
    saves: BTreeMap<u32, (Asked, TaskHandle<SaveFromMemory>)>,
    /// For each block that is being looked for, the answers that a node lacks it.
    lacking: BTreeMap<u32, BTreeSet<Asked>>,
}

/// A node, and the form of a block for which it is asked.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Asked {
    node: NodeName,
    is_indexed: bool,
}

/// An example block that has no copy.
struct LostBlock {
    number: u32,
    original: Object,
    /// An earlier stand-in, which has no copy either.
    stand_in: Option<Object>,
    may_get_stand_in: bool,
}

impl LostBlock {
    /// The object that the job trains from.
    fn wanted(&self) -> Object {
        self.stand_in.unwrap_or(self.original)
    }
}

/// The nodes that are up, and have loaded the example block with this number for this schedule.
pub(super) fn holders(
    cluster: &Cluster,
    schedule: Object,
    number: u32,
) -> impl Iterator<Item = &NodeName> {
    let has_it = move |it: &&Member| it.slice_of(schedule).is_some_and(|run| run.contains(number));
    cluster.members.up().filter(has_it).map(Member::name)
}

impl Job {
    /// Its stand-ins that this release can load, each with the number of its example block.
    pub(super) fn stand_ins(&self) -> impl Iterator<Item = (u32, &Object)> {
        let usable = self.progress.stand_ins.iter().filter(|it| it.release == RELEASE);
        usable.flat_map(|it| &it.blocks).map(|(&number, object)| (number, object))
    }

    pub(super) fn stand_in(&self, number: u32) -> Option<&Object> {
        self.progress.stand_ins.as_ref().filter(|it| it.release == RELEASE)?.blocks.get(&number)
    }

    /// Collects the saves that have ended, and starts others. Returns the objects that have no copy, and
    /// whose blocks may yet be saved in this way.
    pub(super) fn review_rescue(&mut self, cluster: &mut Cluster) -> BTreeSet<Digest> {
        let Some(schedule) = self.schedule.filter(|_| self.data.is_some()) else {
            // Its tasks would keep their copies for ever.
            self.rescue = Rescue::default();
            return BTreeSet::new();
        };
        let saved = self.rescue.collect(cluster);
        self.record_stand_ins(cluster, saved);
        let has_use_for_more = self.files().is_none()
            && !self.is_halted()
            && !self.needs_no_model_on_nodes()
            && self.stand_ins().count() + self.rescue.saves.len() < StandIns::MOST;
        let blocks = (0..).zip(self.data.iter().flat_map(|data| &data.example_blocks));
        let lost = blocks.filter_map(|(number, &original)| {
            let stand_in = self.stand_in(number).copied();
            let wanted = stand_in.unwrap_or(original);
            (!cluster.replicas.has(&wanted)).then(|| {
                let may_get_stand_in = has_use_for_more && cluster.is_missing(&wanted);
                LostBlock { number, original, stand_in, may_get_stand_in }
            })
        });
        let lost = Vec::from_iter(lost);
        let hopeful = self.rescue.start(cluster, schedule, &lost, self.submission.replicas);
        if let Some(laps) = self.work.laps_mut() {
            let is_beyond_rescue = |it: &&LostBlock| {
                cluster.is_missing(&it.wanted()) && !hopeful.contains(&it.wanted().digest)
            };
            let numbers = lost.iter().filter(is_beyond_rescue).map(|it| it.number);
            laps.training.set_beyond_rescue(numbers.collect());
        }
        hopeful
    }

    fn record_stand_ins(&mut self, cluster: &mut Cluster, saved: Vec<(u32, Object)>) {
        if saved.is_empty() {
            return;
        }
        let mut blocks = BTreeMap::from_iter(self.stand_ins().map(|(number, it)| (number, *it)));
        for (number, object) in saved {
            blocks.insert(number, object);
            self.work
                .laps_mut()
                .into_iter()
                .for_each(|it| it.training.use_stand_in(number, object));
        }
        self.progress.stand_ins = Some(StandIns { release: RELEASE.to_owned(), blocks });
        self.save_progress(cluster);
    }
}

impl Rescue {
    /// Starts the saves that are due. See [`Job::review_rescue`] for what it returns.
    fn start(
        &mut self,
        cluster: &mut Cluster,
        schedule: Object,
        lost: &[LostBlock],
        replicas: u8,
    ) -> BTreeSet<Digest> {
        self.lacking.retain(|number, _| lost.binary_search_by_key(number, |it| it.number).is_ok());
        let mut hopeful = BTreeSet::new();
        for block in lost {
            let (number, wanted) = (block.number, block.wanted());
            let mut unasked = self.unasked(cluster, schedule, block);
            let is_being_saved = self.saves.contains_key(&number);
            hopeful.extend((is_being_saved || !unasked.is_empty()).then_some(wanted.digest));
            // Nodes that are down will probably return, and the job trains on meanwhile.
            let is_due = cluster.is_missing(&wanted)
                || cluster.replicas.is_lost_for(&wanted, DELAYS_BEFORE_AN_UNHURRIED_REBUILD);
            if is_being_saved || !is_due {
                continue;
            }
            unasked.retain(|it| {
                self.saves.values().filter(|(on, _)| on.node == it.node).count()
                    < MAX_SAVES_PER_NODE
            });
            // The nodes take turns, so that a save which has failed is tried elsewhere.
            if let Some(place) = cluster.next_hashed_turn().checked_rem(unasked.len()) {
                let asked = unasked.swap_remove(place);
                let form = match asked.is_indexed {
                    false => BlockForm::Original(block.original),
                    true => {
                        let loaded_from = vec![wanted.digest, block.original.digest];
                        BlockForm::Indexed { schedule: schedule.digest, number, loaded_from }
                    }
                };
                let to =
                    cluster.destination(&asked.node, wanted.bytes, replicas, Durability::Fsynced);
                let handle = cluster.start(&asked.node, SaveFromMemory { form, to }, 0);
                self.saves.insert(number, (asked, handle));
            }
        }
        hopeful
    }

    /// What is left to ask for a block. The indexed form comes only once no node has the original.
    fn unasked(&self, cluster: &Cluster, schedule: Object, block: &LostBlock) -> Vec<Asked> {
        let lacking = self.lacking.get(&block.number);
        let in_form = |is_indexed| {
            let all = holders(cluster, schedule, block.number);
            let all = all.map(|node| Asked { node: node.clone(), is_indexed });
            Vec::from_iter(all.filter(|it| lacking.is_none_or(|lacking| !lacking.contains(it))))
        };
        let originals = if block.stand_in.is_none() { in_form(false) } else { Vec::new() };
        if originals.is_empty() && block.may_get_stand_in { in_form(true) } else { originals }
    }

    /// Takes in the saves that have ended, and returns the new stand-ins.
    fn collect(&mut self, cluster: &mut Cluster) -> Vec<(u32, Object)> {
        let mut stand_ins = Vec::new();
        self.saves.retain(|&number, (asked, handle)| {
            match cluster.tasks.poll(handle) {
                Ok(None) => return true,
                Ok(Some(Some(saved))) => {
                    tracing::warn!("{} has saved {:?} from its memory", asked.node, saved.digest);
                    stand_ins.extend(asked.is_indexed.then_some((number, saved)));
                }
                Ok(Some(None)) => _ = self.lacking.entry(number).or_default().insert(asked.clone()),
                Err(fault) => _ = cluster.members.blame(&fault.node, &fault.failure),
            }
            false
        });
        stand_ins
    }
}
