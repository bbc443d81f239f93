//! A job's committed epochs, and how to get back what has been lost of them.
//!
//! A lap is a pure function of the block before it and the normalizers before it. So a lost class
//! block is rebuilt by running its laps again from the last epoch of which it has a copy, and lost
//! normalizers by running their whole epoch again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_wire::{EpochView, NormalizerShard, Object, SavedBlock};

use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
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

/// What an epoch starts from. Both lists are empty before the first epoch of a cold start.
#[derive(Clone, Copy)]
pub(crate) struct Inputs<'a> {
    pub blocks: &'a [SavedBlock],
    pub normalizers: &'a [NormalizerShard],
    /// How many copies to make of the epoch's class blocks, and of its normalizers.
    pub disk_replicas: u8,
    pub normalizer_replicas: u8,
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
    pub blocks: Vec<SavedBlock>,
    pub normalizers: Vec<NormalizerShard>,
}

/// Every epoch that a job has committed, and the rules for which of their objects are kept.
pub(crate) struct CommittedEpochs {
    /// A warm start's first weights. This is empty unless epoch 1 is being run and every one of
    /// these blocks has a copy.
    pub inherited: Vec<SavedBlock>,
    /// The committed epochs in order, starting with epoch 1.
    pub epochs: Vec<Committed>,
    /// For each epoch that a client is reading, the time until which its weights must stay.
    pub read_pins: BTreeMap<u32, Duration>,
    /// How many machines save each object.
    pub disk_replicas: u8,
    /// Whether every epoch's weights are kept, and not only the last.
    pub keep_epochs: bool,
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

    /// How many copies to make of the class blocks that this epoch's laps give. A rebuild makes one,
    /// which is all that it has reserved disk for. Repair adds the others if the epoch is kept.
    pub fn copies_for(&self, epoch: u32) -> u8 {
        if epoch <= self.last_epoch() { 1 } else { self.disk_replicas }
    }

    /// The objects that stay on disk: every epoch's normalizers, and the weights that are kept.
    pub fn kept_objects(&self) -> impl Iterator<Item = &Object> {
        let kept = self.epochs.iter().filter(|committed| self.keeps(committed.view.epoch));
        let blocks = kept.flat_map(|committed| &committed.blocks).map(|block| &block.object);
        blocks.chain(self.epochs.iter().flat_map(|it| &it.normalizers).map(|shard| &shard.object))
    }

    /// The most that one copy of any epoch's class blocks takes.
    pub fn largest_epoch_bytes(&self) -> u64 {
        let bytes = |it: &Committed| it.blocks.iter().map(|block| block.object.bytes).sum();
        self.epochs.iter().map(bytes).max().unwrap_or(0)
    }

    /// What this epoch's laps read, and how many copies they make of what they write.
    pub fn inputs_of(&self, epoch: u32) -> Inputs<'_> {
        let before = self.epoch(epoch - 1);
        Inputs {
            blocks: before.map_or(&self.inherited, |before| &before.blocks),
            normalizers: before.map_or(&[], |before| &before.normalizers),
            disk_replicas: self.copies_for(epoch),
            normalizer_replicas: self.disk_replicas,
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
        for committed in self.epochs.iter().rev() {
            let epoch = committed.view.epoch;
            let block = |class_block: &u32| &committed.blocks[*class_block as usize].object;
            let all = 0..committed.blocks.len() as u32;
            let blocks = committed.blocks.iter().map(|block| &block.object);
            let normalizers = committed.normalizers.iter().map(|shard| &shard.object);
            desired.add(normalizers.clone(), DesiredReplicas::saved(self.disk_replicas));
            old_blocks.extend(needed.iter().map(|class_block| (epoch, block(class_block))));
            if self.keeps(epoch) {
                desired.add(blocks, DesiredReplicas::saved(self.disk_replicas));
            } else if self.read_pins.contains_key(&epoch) {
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
            needed.retain(|class_block| !cluster.replicas.has(block(class_block)));
            if merge {
                needed.extend(all);
            } else if self.keeps(epoch) {
                let delays = if blocks_next_epoch { 1 } else { DELAYS_BEFORE_AN_UNHURRIED_REBUILD };
                needed.extend(all.filter(|class_block| is_lost(block(class_block), delays)));
            }
            if !needed.is_empty() {
                goal = Some(Goal { epoch, class_blocks: needed.clone(), merge });
            }
        }
        for (epoch, block) in old_blocks {
            if cluster.replicas.has(block) && goal.as_ref().is_some_and(|goal| epoch <= goal.epoch)
            {
                desired.add([block], DesiredReplicas::saved(1));
            }
        }
        goal
    }
}
