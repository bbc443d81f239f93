//! Begins the legs that the leader has dealt to this node.

use std::sync::Arc;

use rotamax_wire::{Failure, Leg, LegInput};

use super::{
    Rotation,
    batch::{Batch, Lap},
    outbox::{Activity, Doing},
};

impl Rotation {
    /// Starts a visit for each batch. Checkpoints are claimed at once, before anything can evict them.
    pub(super) fn start(self: &Arc<Self>, batches: Vec<Vec<(Leg, LegInput)>>) {
        let resumes = |legs: &Vec<(Leg, LegInput)>| matches!(legs[0].1, LegInput::Checkpoint);
        let (resumed, new): (Vec<_>, Vec<_>) = batches.into_iter().partition(resumes);
        for batch in Vec::from_iter(resumed.into_iter().map(|legs| self.claim(legs))) {
            self.admit(batch);
        }
        let new = new.into_iter().map(|legs| (legs, self.outbox.begin(Doing::Starting)));
        for (legs, starting) in Vec::from_iter(new) {
            self.add_visit(self.clone().begin(legs, starting));
        }
    }

    /// Starts the visit of a batch whose class blocks are in memory.
    pub(super) fn admit(self: &Arc<Self>, batch: Batch) {
        let (this, staging) = (self.clone(), self.outbox.begin(Doing::Staging));
        let stage = self.run_stage(batch);
        self.add_visit(async move {
            this.see_off(stage.await?, staging).await;
            Ok(())
        });
    }

    /// Makes a batch out of checkpoints. The legs whose checkpoints have gone are returned to the leader.
    fn claim(&self, legs: Vec<(Leg, LegInput)>) -> Batch {
        let mut room = self.epoch.slice().buffer().no_room();
        let claim = |(leg, _): (Leg, _)| Lap { block: room.claim(self.epoch.id(), leg.at), leg };
        let (found, gone): (Vec<_>, Vec<_>) =
            legs.into_iter().map(claim).partition(|lap| lap.block.is_some());
        self.outbox.give_back(gone.into_iter().map(|lap| lap.leg), None);
        Batch::new(found, room, &self.epoch)
    }

    /// Runs the visit of legs that begin at the start of their laps.
    async fn begin(
        self: Arc<Self>,
        legs: Vec<(Leg, LegInput)>,
        starting: Activity,
    ) -> Result<(), Failure> {
        let place = self.starts.acquire().await;
        let (legs, inputs): (Vec<Leg>, Vec<LegInput>) = legs.into_iter().unzip();
        let room_bytes = legs.iter().map(|leg| leg.room_bytes).sum();
        let room = self.epoch.slice().buffer().take_leaving_half(room_bytes).await;
        let staging = self.outbox.begin(Doing::Staging);
        let stored = Vec::from_iter(inputs.into_iter().filter_map(|input| match input {
            LegInput::Stored(located) => Some(located),
            LegInput::Initial | LegInput::Checkpoint => None,
        }));
        let began = self.runtime.now();
        let mut blocks = match self.peers.fetch_many(&stored).await {
            Ok(blocks) => blocks.into_iter().map(Arc::new),
            Err(failure) => {
                self.outbox.give_back(legs, Some(failure));
                return Ok(());
            }
        };
        let laps = legs.into_iter().map(|leg| Lap { leg, block: blocks.next() }).collect();
        let (batch, took) = (Batch::new(laps, room, &self.epoch), self.runtime.now() - began);
        tracing::debug!(target: "stages", ?took, "read {batch}");
        let batch = self.run_stage(batch).await?;
        drop((place, starting));
        self.see_off(batch, staging).await;
        Ok(())
    }
}
