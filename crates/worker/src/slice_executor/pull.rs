//! Serves what this node has in memory to other slice replicas.

use futures::future::join_all;
use rotamax_base::Error;
use rotamax_runtime::Responder;
use rotamax_wire::Pull;

use super::SliceExecutor;
use crate::{
    call::{CallError, Served, wait_for},
    memory::CachedBlockKey,
    metrics::Direction,
    store::Traffic,
};

impl SliceExecutor {
    /// Serves [`Pull`]. It refuses to send anything that a released task had made.
    pub async fn serve_pull(&self, mut connection: Responder<'_, Pull>, what: Pull) -> Served {
        let reject =
            |what| CallError::Refused(self.counters.reject(format!("a transfer of {what}")));
        match what {
            Pull::Mass { accumulator, blocks } => {
                let held = self.epochs.get(accumulator).ok();
                let held = held
                    .filter(|held| blocks.clone().all(|it| held.slice().blocks().contains(it)))
                    .ok_or_else(|| reject(format!("the mass of accumulator {accumulator}")))?;
                let held = wait_for(&mut connection, held.accumulator()).await?;
                let share = blocks.len().div_ceil(self.threads as usize).max(1);
                let pack = |first: u32| {
                    let (held, end) = (held.clone(), blocks.end.min(first + share as u32));
                    self.runtime.blocking(move || held.packed_sums(first..end))
                };
                let packs = join_all(blocks.clone().step_by(share).map(pack));
                let sums = connection.keep_waiting(packs).await?;
                self.send(connection, sums.iter().flatten().map(Vec::as_slice).collect()).await
            }
            Pull::Examples { schedule, number, example_block } => {
                let key = CachedBlockKey { schedule, number, example_block };
                let gone =
                    || Error::not_found(format!("example block {number} is no longer in memory"));
                let cached = self.memory.cached_block(key).ok_or_else(gone);
                let cached = cached.map_err(CallError::Refused)?;
                let _permit = connection.keep_waiting(self.store.permit(Traffic::PeerRead)).await?;
                let encode = self.runtime.blocking(move || cached.examples.as_bytes().to_vec());
                let bytes = connection.keep_waiting(encode).await?;
                self.send(connection, vec![&bytes]).await
            }
        }
    }

    /// Sends some byte strings. The caller acknowledges them, which lets this node time its link.
    async fn send(&self, mut connection: Responder<'_, Pull>, strings: Vec<&[u8]>) -> Served {
        let began = self.runtime.now();
        let lengths = Vec::from_iter(strings.iter().map(|bytes| bytes.len() as u64));
        let bytes = lengths.iter().sum();
        connection.reply(Ok(lengths)).await?;
        connection.sender.send_byte_strings(&strings).await?;
        connection.receiver.receive::<()>().await?;
        self.counters.count_transfer(Direction::Out, bytes, began..self.runtime.now());
        Ok(())
    }
}
