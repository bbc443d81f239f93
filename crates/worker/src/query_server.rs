//! Answers clients' queries from the class blocks on this disk.
//!
//! Queries have threads of their own, half as many as training has, so they never queue behind a
//! lap and never take more than half the processor. A large batch gives up its thread after a few
//! class blocks, so a single row does not queue behind that either.

use std::sync::Arc;

use rotamax_algorithm::BlockStream;
use rotamax_base::{Buffer, Error, Failpoint, Result};
use rotamax_model::{Partial, Query, ReadAt, Selection, row_bytes, streamed_squared_norm};
use rotamax_planner::side_bytes;
use rotamax_runtime::{Responder, Runtime};
use rotamax_wire::{Object, Score, ScoreWork, Scores};
use tokio::sync::Semaphore;

use crate::{
    call::{Served, wait_for},
    host::Shared,
    memory::{Memory, MemoryPermit},
    store::ObjectStore,
};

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

/// Scores the rows of each query against the class blocks that it names. The client adds up the
/// answers of all the nodes that it asked.
pub(crate) struct QueryServer {
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    store: Arc<ObjectStore>,
    /// The memory that the node has beside its slice.
    side_bytes: u64,
    /// Has one permit for each thread that may be scoring.
    scorers: Arc<Semaphore>,
}

impl QueryServer {
    pub fn new(shared: &Shared, store: &Arc<ObjectStore>) -> Self {
        Self {
            runtime: shared.runtime.clone(),
            memory: shared.memory.clone(),
            store: store.clone(),
            side_bytes: side_bytes(shared.spec.memory_bytes),
            scorers: Arc::new(Semaphore::new(shared.spec.threads.div_ceil(2) as usize)),
        }
    }

    /// Serves [`Score`]. The rows are received only once there is memory for them.
    pub async fn serve(&self, mut connection: Responder<'_, Score>, request: Score) -> Served {
        assert!(!Failpoint::FaultyQueries.is_on(), "the failpoint of queries");
        let Score { blocks, work } = request;
        let mut scoring = wait_for(&mut connection, self.reserve_memory(work)).await?;
        connection.go_ahead().await?;
        if let ScoreWork::Queries { bytes, .. } = work {
            let sent = scoring.sent.insert(Buffer::zeroed(bytes as usize));
            connection.receiver.receive_bytes(sent).await?;
        }
        let mut scoring = wait_for(&mut connection, self.score_blocks(scoring, &blocks)).await?;
        Ok(connection.reply(Ok(std::mem::take(&mut scoring.scores))).await?)
    }

    /// Takes all of a request's memory at once, so that two requests cannot wait for each other's.
    async fn reserve_memory(&self, work: ScoreWork) -> Result<Scoring> {
        let (rows_bytes, nonzeros) = match work {
            ScoreWork::SquaredNorms => (0, 0),
            ScoreWork::Queries { rows, top, bytes } => {
                let answers = u64::from(rows).saturating_mul(row_bytes(0, top) as u64);
                (answers.saturating_add(bytes.saturating_mul(3)), bytes / NONZERO_WIRE_BYTES)
            }
        };
        let side_bytes = self.side_bytes;
        let every_feature = Selection::memory_bytes(nonzeros.min(side_bytes) as usize) as u64;
        // A table of twice the least size that will do can be shared by several blocks.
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
    // The length comes from the client, and one that is too short would silently leave out weights.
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

/// Decodes the queries. Their count is checked first, because memory was set aside for only that
/// many.
fn decode(sent: Buffer, rows: u32) -> Result<Vec<Query>> {
    if postcard::from_bytes::<u32>(&sent) != Ok(rows) {
        return Err(Error::bad_input("the request does not hold as many rows as it says"));
    }
    postcard::from_bytes(&sent).map_err(Error::bad_input)
}
