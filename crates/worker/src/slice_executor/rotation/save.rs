//! Saves the class blocks of the legs that have ended on this node.

use rotamax_wire::{Destination, Durability, LapResult, Object};

use super::{Rotation, batch::Batch, outbox::Activity};

impl Rotation {
    /// Saves those of a batch's legs that ask for it. A part of a split lap gets one scratch copy,
    /// because it is needed only until it is combined.
    pub(super) async fn save(&self, mut ended: Batch, _saving: Option<Activity>) {
        ended.laps.retain(|lap| lap.leg.saves);
        let parts = ended.split_off(|lap| self.layout().block(lap.leg.at.class_block).parts > 1);
        for (mut batch, are_parts) in [(parts, true), (ended, false)] {
            if batch.laps.is_empty() {
                continue;
            }
            let began = self.runtime.now();
            let objects = self.save_until_stored(&batch, are_parts).await;
            tracing::debug!(target: "stages", took = ?self.runtime.now() - began, "saved {batch}");
            for (lap, object) in batch.laps.drain(..).zip(objects) {
                let (class_block, part) = (lap.leg.at.class_block, lap.leg.at.part);
                let result = LapResult { class_block, part: are_parts.then_some(part), object };
                self.epoch.note_saved(result);
                self.outbox.note_saved(&lap.leg, result);
            }
        }
    }

    /// After each failure it waits for orders, which name other disks or come when there is space.
    async fn save_until_stored(&self, batch: &Batch, are_parts: bool) -> Vec<Object> {
        let blocks = Vec::from_iter(batch.laps.iter().filter_map(|lap| lap.block.clone()));
        loop {
            let to = self.next_destinations(blocks.len(), are_parts);
            let failure = match self.peers.save_many(&blocks, &to, self.token).await {
                Ok(objects) => return objects,
                Err(failure) => failure,
            };
            let serial = self.standing.lock().serial;
            self.outbox.send_now(|news| {
                news.faults.push(failure);
                news.unsaved_bytes.extend(blocks.iter().map(|block| block.len() as u64));
            });
            self.standing.until(|it| (it.serial > serial).then_some(())).await;
        }
    }

    /// Returns the destinations whose turn it is to take this many class blocks.
    fn next_destinations(&self, blocks: usize, are_parts: bool) -> Vec<Destination> {
        let all = &mut self.standing.lock().to;
        let mut next = Vec::from_iter(all.iter().take(blocks).cloned());
        all.rotate_left(next.len());
        for to in next.iter_mut().filter(|_| are_parts) {
            (to.copies, to.durability) = (1, Durability::Scratch);
        }
        next
    }
}
