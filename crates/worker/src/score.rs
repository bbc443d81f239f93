//! Answering a client's queries from the class blocks on this disk.
//!
//! Queries have threads of their own, half as many as training has, so they never queue behind a
//! lap and never take more than half the processor. A large batch gives up its thread after a few
//! class blocks, so a single row does not queue behind that either.

use std::sync::Arc;

use rotamax_algorithm::BlockStream;
use rotamax_base::{Buffer, Error, Result};
use rotamax_model::{Partial, Query, ReadAt, Selection, row_bytes, streamed_squared_norm};
use rotamax_planner::side_bytes;
use rotamax_runtime::Responder;
use rotamax_wire::{Object, Score, ScoreWork, Scores};

use crate::{Node, memory::MemoryPermit, store::ObjectStore};

/// One turn on a thread scores at most this many class blocks, and stops once it has read this many
/// bytes of them.
const BLOCKS_PER_TURN: usize = 32;
const BYTES_PER_TURN: u64 = 1 << 20;
/// A non-zero takes at least this much on the wire, and at most 2.5 times as much once it is read.
const NONZERO_WIRE_BYTES: u64 = 5;

/// One request's state. It moves to whichever thread is doing the work, and so does its memory.
struct Scoring {
    work: ScoreWork,
    /// The queries as they arrived, until the first turn reads them.
    sent: Option<Buffer>,
    selections: Vec<Selection>,
    scores: Scores,
    permit: MemoryPermit,
    rows_bytes: u64,
    table_bytes: u64,
}

impl Node {
    pub(crate) async fn serve_score(
        self: &Arc<Self>,
        mut connection: Responder<'_, Score>,
        Score { blocks, work }: Score,
    ) -> Result<()> {
        let mut scoring = match connection.keep_waiting(self.make_room(work)).await? {
            Ok(scoring) => scoring,
            Err(error) => return connection.reply(Err(error)).await,
        };
        connection.go_ahead().await?;
        if let ScoreWork::Queries { bytes, .. } = work {
            let sent = scoring.sent.insert(Buffer::zeroed(bytes as usize));
            connection.receiver.receive_bytes(sent).await?;
        }
        match connection.keep_waiting(self.score_blocks(scoring, &blocks)).await? {
            Ok(mut scoring) => connection.reply(Ok(std::mem::take(&mut scoring.scores))).await,
            Err(error) => connection.reply(Err(error)).await,
        }
    }

    /// All the memory is taken at once, so that no two requests each wait for the other's.
    async fn make_room(&self, work: ScoreWork) -> Result<Scoring> {
        let (rows_bytes, nonzeros) = match work {
            ScoreWork::SquaredNorms => (0, 0),
            ScoreWork::Queries { rows, top, bytes } => {
                let answers = u64::from(rows).saturating_mul(row_bytes(0, top) as u64);
                (answers.saturating_add(bytes.saturating_mul(3)), bytes / NONZERO_WIRE_BYTES)
            }
        };
        let side_bytes = side_bytes(self.spec.memory_bytes);
        let every_feature = Selection::memory_bytes(nonzeros.min(side_bytes) as usize) as u64;
        // With twice the least that will do, several blocks can share a table.
        let table_bytes = (2 * every_feature).min(side_bytes / 3);
        let permit = self.memory.permit(rows_bytes.saturating_add(table_bytes)).await;
        let permit = permit.map_err(|failure| failure.error)?;
        let (sent, selections, scores) = Default::default();
        Ok(Scoring { work, sent, selections, scores, permit, rows_bytes, table_bytes })
    }

    async fn score_blocks(&self, mut scoring: Scoring, mut blocks: &[Object]) -> Result<Scoring> {
        while !blocks.is_empty() {
            let turn = self.scorers.clone().acquire_owned().await;
            let (store, blocks) = (self.store.clone(), next_turn(&mut blocks).to_vec());
            let score = move || {
                let _turn = turn;
                scoring.add(&store, &blocks).map(|()| scoring)
            };
            scoring = self.runtime.blocking(score).await?;
        }
        Ok(scoring)
    }
}

/// Takes one turn's blocks from the front of the list.
fn next_turn<'a>(blocks: &mut &'a [Object]) -> &'a [Object] {
    let mut bytes = 0_u64;
    let taken = blocks.iter().take(BLOCKS_PER_TURN).take_while(|block| {
        let has_capacity = bytes < BYTES_PER_TURN;
        bytes = bytes.saturating_add(block.bytes);
        has_capacity
    });
    blocks.split_off(..taken.count()).expect("they were counted in this list")
}

fn open_block(
    store: &Arc<ObjectStore>,
    block: &Object,
) -> Result<BlockStream<impl ReadAt + use<>>> {
    let reader = store.reader(block.digest)?;
    // The length is the client's word, and a shorter one would silently leave out weights.
    if reader.object() != *block {
        return Err(Error::bad_input("a class block does not have the length that was given"));
    }
    BlockStream::open(block.bytes, move |offset, into: &mut [u8]| reader.read_at(offset, into))
}

impl Scoring {
    fn add(&mut self, store: &Arc<ObjectStore>, blocks: &[Object]) -> Result<()> {
        let streams = || blocks.iter().map(|block| open_block(store, block));
        let ScoreWork::Queries { rows, top, .. } = self.work else {
            for block in streams() {
                self.scores.squared_norms.push(streamed_squared_norm(block?)?);
            }
            return Ok(());
        };
        if let Some(sent) = self.sent.take() {
            self.select(decode(sent, rows)?)?;
            self.scores.partials = vec![Partial::new(top); rows as usize];
        }
        let mut partials = &mut self.scores.partials[..];
        self.selections.iter().try_for_each(|selection| {
            let own = partials.split_off_mut(..selection.queries()).expect("one for each query");
            selection.score(streams(), own)
        })
    }

    fn select(&mut self, queries: Vec<Query>) -> Result<()> {
        // One row is never cut, so a very long one needs a larger table than was set aside.
        let longest = queries.iter().map(|query| query.nonzeros.len()).max().unwrap_or(0);
        let least_bytes = self.rows_bytes + Selection::memory_bytes(longest) as u64;
        self.permit.grow_to(least_bytes).map_err(|failure| failure.error.at("a very long row"))?;
        self.selections = Selection::cut(queries, self.table_bytes as usize);
        Ok(())
    }
}

/// The count is checked first, because the memory was set aside for that many rows.
fn decode(sent: Buffer, rows: u32) -> Result<Vec<Query>> {
    if postcard::from_bytes::<u32>(&sent) != Ok(rows) {
        return Err(Error::bad_input("the request does not hold as many rows as it says"));
    }
    postcard::from_bytes(&sent).map_err(Error::bad_input)
}
