//! Reading from another slice replica's memory, and that replica's side of it.

use rotamax_base::{Buffer, Error, Result};
use rotamax_runtime::Responder;
use rotamax_wire::{Failure, Peer, Pull};

use crate::{Node, memory::CachedBlockKey, metrics::Direction, store::Traffic, transfer::blame};

impl Node {
    /// Gives each byte string to `take` as it arrives.
    pub(crate) async fn pull(
        &self,
        peer: &Peer,
        what: Pull,
        mut take: impl FnMut(Buffer) -> Result<()>,
    ) -> Result<(), Failure> {
        let transfer = async {
            let (mut call, lengths) = self.dialer.open(&peer.address, what).await?;
            let began = self.runtime.now();
            for &length in &lengths {
                if length > self.spec.memory_bytes {
                    return Err(Error::damaged(format!("it offers {length} bytes")));
                }
                let mut bytes = Buffer::zeroed(length as usize);
                call.receiver.receive_bytes(&mut bytes).await?;
                take(bytes)?;
            }
            self.count_transfer(Direction::In, lengths.iter().sum(), began);
            call.sender.send(&()).await?;
            call.end();
            Ok(())
        };
        self.unless_suspected(peer, transfer).await.map_err(|error| blame(peer, error))
    }

    pub(crate) async fn pull_all(&self, peer: &Peer, what: Pull) -> Result<Vec<Buffer>, Failure> {
        let mut all = Vec::new();
        let keep = |bytes| {
            all.push(bytes);
            Ok(())
        };
        self.pull(peer, what, keep).await?;
        Ok(all)
    }

    pub(crate) async fn serve_pull(
        &self,
        mut connection: Responder<'_, Pull>,
        what: Pull,
    ) -> Result<()> {
        let refusal = match what {
            Pull::Output(stage) => match self.tasks.outputs.get(stage) {
                Ok(output) => {
                    return self.send_pulled(connection, output.iter().map(|it| &it[..])).await;
                }
                Err(_) => self.reject(format!("a transfer of the output of stage {stage}")),
            },
            Pull::Mass { accumulator, blocks } => match self.tasks.accumulators.get(accumulator) {
                Ok(held) if blocks.clone().all(|block| held.slice().blocks().contains(block)) => {
                    let pack = self.runtime.blocking(move || held.packed_sums(blocks));
                    let sums = connection.keep_waiting(pack).await?;
                    return self.send_pulled(connection, sums.iter().map(Vec::as_slice)).await;
                }
                _ => self.reject(format!("a transfer of the mass of accumulator {accumulator}")),
            },
            Pull::Examples { schedule, number, example_block } => {
                match self.memory.cached_block(CachedBlockKey { schedule, number, example_block }) {
                    Some(cached_block) => {
                        let _turn =
                            connection.keep_waiting(self.store.permit(Traffic::PeerRead)).await?;
                        let encode = self
                            .runtime
                            .blocking(move || cached_block.examples.as_bytes().to_vec());
                        let bytes = connection.keep_waiting(encode).await?;
                        return self.send_pulled(connection, [&bytes[..]]).await;
                    }
                    None => Error::not_found(format!("{example_block:?} is no longer in memory")),
                }
            }
        };
        connection.reply(Err(refusal)).await
    }

    /// The caller's last word shows when the bytes had arrived, which is how the link is timed.
    async fn send_pulled(
        &self,
        mut connection: Responder<'_, Pull>,
        strings: impl IntoIterator<Item = &[u8]>,
    ) -> Result<()> {
        let (began, strings) = (self.runtime.now(), Vec::from_iter(strings));
        let lengths = Vec::from_iter(strings.iter().map(|bytes| bytes.len() as u64));
        let bytes = lengths.iter().sum();
        connection.reply(Ok(lengths)).await?;
        connection.sender.send_byte_strings(&strings).await?;
        connection.receiver.receive::<()>().await?;
        self.count_transfer(Direction::Out, bytes, began);
        Ok(())
    }
}
