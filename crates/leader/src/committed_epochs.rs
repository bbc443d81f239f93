//! A job's committed epochs, and how to get back what has been lost of them.
//!
//! A lap is a pure function of the block before it and the normalizers before it. So a lost class
//! block is rebuilt by running its laps again from the last epoch of which it has a copy, and lost
//! normalizers by running their whole epoch again.
//!
//! A long list of class blocks is dropped once their weights have been collected, because such
//! lists would otherwise be most of the records. A rebuild does not need them. It remembers the
//! blocks that it makes on its way, and checks the last of them against a list that is kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rotamax_planner::SHORT_LIST_BLOCKS;
use rotamax_wire::{
    EpochView, JobId, NormalizerShard, Object, SavedBlock,
    record::{BLOCKS_PER_PAGE, JobKey, Key},
};

use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
    write_log::WriteLog,
};

/// While nodes are down, whole epochs are run again only after this many repair delays, and only
/// if the next epoch cannot go on without them.
const DELAYS_BEFORE_A_WHOLE_EPOCH: u32 = 3;
/// While nodes are down, an object that no epoch is waiting for is rebuilt only after this many
/// repair delays, because its nodes may well return.
pub(crate) const DELAYS_BEFORE_AN_UNHURRIED_REBUILD: u32 = 20;

/// The laps of one epoch that are to be run. If `merge` is set, their mass is then merged into
/// normalizers, which needs the lap of every class block.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Goal {
    pub epoch: u32,
    pub class_blocks: BTreeSet<u32>,
    pub merge: bool,
}

/// The class blocks that an epoch starts from.
#[derive(Clone, Copy)]
pub(crate) enum StartBlocks<'a> {
    /// It is the first epoch of a cold start, whose laps make their own.
    Initial,
    /// Every class block, in order.
    Listed(&'a [SavedBlock]),
    /// Those that a rebuild has made so far of an epoch whose list has been dropped.
    Rebuilt(&'a BTreeMap<u32, Object>),
}

impl StartBlocks<'_> {
    /// The stored block that this class block's lap starts from, if one is known.
    pub fn get(self, class_block: u32) -> Option<Object> {
        match self {
            Self::Initial => None,
            Self::Listed(blocks) => Some(blocks[class_block as usize].object),
            Self::Rebuilt(blocks) => blocks.get(&class_block).copied(),
        }
    }

    /// Whether this class block's lap needs no stored block, or one that passes `is_there`.
    pub fn is_ready(self, class_block: u32, is_there: impl FnOnce(&Object) -> bool) -> bool {
        matches!(self, Self::Initial) || self.get(class_block).is_some_and(|it| is_there(&it))
    }
}

/// What an epoch starts from. There are no normalizers before the first epoch.
#[derive(Clone, Copy)]
pub(crate) struct Inputs<'a> {
    pub blocks: StartBlocks<'a>,
    pub normalizers: &'a [NormalizerShard],
    /// How many copies to make of the epoch's class blocks, and of its normalizers.
    pub disk_replicas: u8,
    /// How many further copies to make of each class block. A commit does not wait for them, and
    /// they are not repaired.
    pub spare_copies: u8,
}

/// How soon lost objects are to be rebuilt.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rebuild {
    /// The job has failed or is pre-empted, so nothing is rebuilt.
    Never,
    /// Nothing is waiting for them.
    Unhurried,
    /// The next epoch cannot go on without some of the last one's objects.
    Urgent,
}

/// The record of one committed epoch.
pub(crate) struct Committed {
    pub view: EpochView,
    /// It is empty if the list has been dropped. That of an epoch which is kept never is.
    pub blocks: Vec<SavedBlock>,
    pub normalizers: Vec<NormalizerShard>,
    /// If the list has been dropped, the blocks that a rebuild has made again and still needs.
    pub rebuilt: BTreeMap<u32, Object>,
}

impl Committed {
    pub fn new(
        view: EpochView,
        blocks: Vec<SavedBlock>,
        normalizers: Vec<NormalizerShard>,
    ) -> Self {
        Self { view, blocks, normalizers, rebuilt: BTreeMap::new() }
    }

    /// Whether it still has its list of class blocks.
    pub fn is_listed(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// The keys of the records that hold that list.
    pub fn list_keys(&self) -> impl Iterator<Item = JobKey> {
        let pages = self.blocks.len().div_ceil(BLOCKS_PER_PAGE) as u32;
        (0..pages).map(|page| JobKey::Blocks(self.view.epoch, page))
    }

    fn known_blocks(&self) -> StartBlocks<'_> {
        match self.is_listed() {
            true => StartBlocks::Listed(&self.blocks),
            false => StartBlocks::Rebuilt(&self.rebuilt),
        }
    }
}

/// Every epoch that a job has committed, and the rules for which of their objects are kept.
pub(crate) struct CommittedEpochs {
    /// A warm start's first weights. This is empty unless epoch 1 is being run and every one of
    /// these blocks has a copy.
    pub inherited: Arc<[SavedBlock]>,
    /// The committed epochs in order, starting with epoch 1.
    pub epochs: Vec<Committed>,
    /// For each epoch that a client is reading, the time until which its weights must stay.
    pub read_pins: BTreeMap<u32, Duration>,
    /// How many machines save each object.
    pub disk_replicas: u8,
    /// Whether every epoch's weights are kept, and not only the last.
    pub keep_epochs: bool,
    pub backup: EpochsInBackup,
}

/// A job's last epoch waits for this many failure timeouts before it is backed up.
const TIMEOUTS_BEFORE_THE_LAST_BACKUP: u32 = 8;

/// The epochs whose weights the store of backups has or is getting. Their lists of class blocks are kept.
#[derive(Clone, Copy, Default)]
pub(crate) struct EpochsInBackup {
    /// The newest that it has whole.
    whole: Option<u32>,
    /// A later one, whose weights stay on the nodes until it is whole too.
    pub begun: Option<u32>,
    /// When this leader first found the job ended.
    ended_at: Option<Duration>,
}

impl CommittedEpochs {
    /// The number of the last committed epoch, or 0 if there is none.
    pub fn last_epoch(&self) -> u32 {
        self.epochs.len() as u32
    }

    pub fn epoch(&self, epoch: u32) -> Option<&Committed> {
        self.epochs.get(epoch.checked_sub(1)? as usize)
    }

    /// Whether this epoch's weights are kept and repaired. Other epochs' weights are removed.
    pub fn keeps(&self, epoch: u32) -> bool {
        self.keep_epochs || epoch == self.last_epoch()
    }

    /// How many copies to make of what this epoch's laps and merges give. A rebuild makes one, which
    /// is all that it has reserved disk for. Repair adds the others to what is kept.
    pub fn copies_for(&self, epoch: u32) -> u8 {
        if epoch <= self.last_epoch() { 1 } else { self.disk_replicas }
    }

    /// The objects that stay on disk: every epoch's normalizers, and the weights that are kept.
    pub fn kept_objects(&self) -> impl Iterator<Item = &Object> {
        let kept = self.epochs.iter().filter(|committed| self.keeps(committed.view.epoch));
        let blocks = kept.flat_map(|committed| &committed.blocks).map(|block| &block.object);
        blocks.chain(self.epochs.iter().flat_map(|it| &it.normalizers).map(|shard| &shard.object))
    }

    /// Drops the long lists of the epochs whose weights nobody keeps or reads. Do not call it during
    /// a rebuild, which may be about to start from one of them.
    pub fn drop_old_lists(&mut self, job: JobId, log: &mut WriteLog) {
        for epoch in 1..self.last_epoch() {
            let is_in_use = self.keeps(epoch)
                || self.read_pins.contains_key(&epoch)
                || [self.backup.whole, self.backup.begun].contains(&Some(epoch));
            let committed = &mut self.epochs[epoch as usize - 1];
            if !is_in_use && committed.blocks.len() > SHORT_LIST_BLOCKS as usize {
                // The first page goes first, and a new leader takes the others to be stale.
                committed.list_keys().for_each(|key| log.delete(Key::Job(job, key)));
                committed.blocks = Vec::new();
            }
        }
    }

    /// Chooses the epoch to back up, and returns the objects that the store should have, the most urgent first.
    ///
    /// An epoch that has been begun is finished, or else none might ever be whole. The one before it stays until then.
    ///
    /// Once a run's job `has_ended`, its model is written, often to the same store, and the run is then over. So the last
    /// epoch is begun only if that takes long, or a node is leaving.
    pub fn plan_backup(&mut self, cluster: &Cluster, has_ended: bool) -> Vec<Object> {
        let Cluster { replicas, members, .. } = cluster;
        let ended_at = self.backup.ended_at.or(has_ended.then_some(cluster.now));
        let wait = TIMEOUTS_BEFORE_THE_LAST_BACKUP * cluster.timeouts.failure_timeout;
        let can_wait = ended_at.is_some_and(|it| cluster.now < it + wait)
            && members.up().all(|it| it.leaving.is_none());
        let blocks = |epoch: Option<u32>| {
            let listed = epoch.and_then(|it| self.epoch(it)).into_iter().flat_map(|it| &it.blocks);
            listed.map(|block| block.object)
        };
        let is_whole = |it: &&Committed| {
            let normalizers = it.normalizers.iter().map(|shard| shard.object);
            let mut objects = blocks(Some(it.view.epoch)).chain(normalizers);
            it.is_listed() && objects.all(|object| replicas.backed_up().has(&object))
        };
        let whole = self.epochs.iter().rev().find(is_whole).map(|it| it.view.epoch);
        let can_finish = |&epoch: &u32| {
            Some(epoch) > whole
                && blocks(Some(epoch)).all(|block| replicas.has_or_can_restore(&block))
                && !members.up().any(|it| members.is_crowded(it))
        };
        let last = Some(self.last_epoch()).filter(|&last| last > whole.unwrap_or(0));
        let begun = self.backup.begun.filter(can_finish).or(last.filter(|_| !can_wait));
        let waits = can_wait && last.is_some() && begun != last;
        let epochs = &self.epochs[..self.epochs.len() - usize::from(waits)];
        let normalizers = epochs.iter().flat_map(|it| &it.normalizers).map(|it| it.object);
        let objects = normalizers.chain(blocks(whole)).chain(blocks(begun)).collect();
        self.backup = EpochsInBackup { whole, begun, ended_at };
        objects
    }

    /// What this epoch's laps read, and how many copies they make of what they write.
    pub fn inputs_of(&self, epoch: u32) -> Inputs<'_> {
        let before = self.epoch(epoch - 1);
        Inputs {
            blocks: match before {
                Some(before) => before.known_blocks(),
                None if self.inherited.is_empty() => StartBlocks::Initial,
                None => StartBlocks::Listed(&self.inherited),
            },
            normalizers: before.map_or(&[], |before| &before.normalizers),
            disk_replicas: self.copies_for(epoch),
            spare_copies: 0,
        }
    }

    /// Adds the objects that must be kept to `desired`. If anything is lost, returns the earliest
    /// laps that must be run again.
    ///
    /// It walks back from the last epoch. `needed` holds the class blocks whose laps must be run in
    /// the epoch after this one. Each of them that has no copy here must be rebuilt here too.
    pub fn review(
        &mut self,
        cluster: &Cluster,
        desired: &mut DesiredObjects,
        rebuild: Rebuild,
    ) -> Option<Goal> {
        self.read_pins.retain(|_, &mut until| cluster.now < until);
        let (mut goal, mut needed, mut old_blocks) = (None, BTreeSet::new(), Vec::new());
        let are_all_up = cluster.members.are_all_up();
        let is_lost = |object: &Object, delays: u32| {
            cluster.replicas.is_lost_for(object, if are_all_up { 1 } else { delays })
        };
        let all = 0..self.epochs.last().map_or(0, |last| last.blocks.len() as u32);
        for epoch in (1..=self.last_epoch()).rev() {
            let rebuilt = &mut self.epochs[epoch as usize - 1].rebuilt;
            rebuilt.retain(|at, block| needed.contains(at) && cluster.replicas.has(block));
            let committed = &self.epochs[epoch as usize - 1];
            let block = |class_block: &u32| committed.known_blocks().get(*class_block);
            let blocks = committed.blocks.iter().map(|block| &block.object);
            let normalizers = committed.normalizers.iter().map(|shard| &shard.object);
            desired.add(normalizers.clone(), DesiredReplicas::saved(self.disk_replicas));
            let is_there = |block: &Object| cluster.replicas.has_or_can_restore(block);
            let copied = needed.iter().filter_map(block).filter(is_there);
            old_blocks.extend(copied.map(|block| (epoch, block)));
            if self.keeps(epoch) {
                desired.add(blocks, DesiredReplicas::saved(self.disk_replicas));
            } else if self.read_pins.contains_key(&epoch) || self.backup.begun == Some(epoch) {
                desired.add(blocks, DesiredReplicas::KEPT);
            }

            if rebuild == Rebuild::Never {
                continue;
            }
            let blocks_next_epoch = rebuild == Rebuild::Urgent && epoch == self.last_epoch();
            let delays = match blocks_next_epoch || !needed.is_empty() {
                true => DELAYS_BEFORE_A_WHOLE_EPOCH,
                false => DELAYS_BEFORE_AN_UNHURRIED_REBUILD,
            };
            let merge = normalizers.clone().any(|object| is_lost(object, delays));
            needed.retain(|at| block(at).is_none_or(|block| !is_there(&block)));
            if merge {
                needed.extend(all.clone());
            } else if self.keeps(epoch) {
                let delays = if blocks_next_epoch { 1 } else { DELAYS_BEFORE_AN_UNHURRIED_REBUILD };
                let is_lost = |at: &u32| block(at).is_some_and(|block| is_lost(&block, delays));
                needed.extend(all.clone().filter(is_lost));
            }
            if !needed.is_empty() {
                goal = Some(Goal { epoch, class_blocks: needed.clone(), merge });
            }
        }
        for (epoch, block) in old_blocks {
            if goal.as_ref().is_some_and(|goal| epoch <= goal.epoch) {
                desired.add([&block], DesiredReplicas::saved(1));
            }
        }
        goal
    }
}
