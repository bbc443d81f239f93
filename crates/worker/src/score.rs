//! Answering a client's queries from the class blocks on this disk.
//!
//! Queries have threads of their own, half as many as training has, so they never queue behind a
//! lap and never take more than half the processor. A large batch gives up its thread after each
//! class block, so a single row does not queue behind that either.

use std::sync::Arc;

use rotamax_algorithm::PackedHeader;
use rotamax_base::{Buffer, Error, Result};
use rotamax_host::Connection;
use rotamax_model::{Partial, Query, Selection, packed_squared_norm, row_bytes};
use rotamax_protocol::{Object, ScoreRequest, ScoreWork, Scores, plan::side_bytes};

use crate::{Node, memory::Lease, store::Reader};

/// About this many rows are scored against a class block in one turn on a thread.
const ROWS_PER_TURN: usize = 64;
/// A non-zero takes at least this much on the wire, and at most 2.5 times as much once it is read.
const NONZERO_WIRE_BYTES: u64 = 5;
const WIDEST_BLOCK: usize = 64;

/// One request's state. It moves to whichever thread is doing the work, and so does its memory.
struct Scoring {
    work: ScoreWork,
    /// The queries as they arrived, until the first block shows how to cut them.
    sent: Option<Buffer>,
    selections: Vec<Selection>,
    scores: Scores,
    lease: Lease,
    rows_bytes: u64,
    table_bytes: u64,
}

impl Node {
    pub(crate) async fn serve_score(
        self: &Arc<Self>,
        connection: &mut Connection,
        ScoreRequest { blocks, work }: ScoreRequest,
    ) -> Result<()> {
        let mut scoring = match connection.keep_waiting(self.make_room(work)).await? {
            Ok(scoring) => scoring,
            Err(error) => return connection.reply::<()>(Err(error)).await,
        };
        connection.reply(Ok(())).await?;
        if let ScoreWork::Queries { bytes, .. } = work {
            let sent = scoring.sent.insert(Buffer::zeroed(bytes as usize));
            connection.receiver.receive_bytes(sent).await?;
        }
        match connection.keep_waiting(self.score_blocks(scoring, &blocks)).await? {
            Ok(scoring) => connection.reply(Ok(&scoring.scores)).await,
            Err(error) => connection.reply::<()>(Err(error)).await,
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
        let every_feature =
            Selection::memory_bytes(nonzeros.min(side_bytes) as usize, WIDEST_BLOCK);
        let table_bytes = (every_feature as u64).min(side_bytes / 3);
        let lease = self.memory.lease(rows_bytes.saturating_add(table_bytes)).await;
        let lease = lease.map_err(|failure| failure.error)?;
        let (sent, selections, scores) = Default::default();
        Ok(Scoring { work, sent, selections, scores, lease, rows_bytes, table_bytes })
    }

    async fn score_blocks(&self, mut scoring: Scoring, blocks: &[Object]) -> Result<Scoring> {
        let blocks_per_turn = match scoring.work {
            ScoreWork::Queries { rows, .. } => ROWS_PER_TURN.div_ceil(rows.max(1) as usize),
            ScoreWork::SquaredNorms => 1,
        };
        for blocks in blocks.chunks(blocks_per_turn) {
            let turn = self.scorers.clone().acquire_owned().await;
            let (store, blocks) = (self.store.clone(), blocks.to_vec());
            let score = move || {
                let _turn = turn;
                blocks.iter().try_for_each(|block| scoring.add(&store.reader(block.digest)?))?;
                Ok::<_, Error>(scoring)
            };
            scoring = self.runtime.blocking(score).await?;
        }
        Ok(scoring)
    }
}

impl Scoring {
    fn add(&mut self, block: &Reader) -> Result<()> {
        let read_at = |offset, into: &mut [u8]| block.read_at(offset, into);
        let ScoreWork::Queries { rows, top, .. } = self.work else {
            self.scores.squared_norms.push(packed_squared_norm(read_at)?);
            return Ok(());
        };
        if let Some(sent) = self.sent.take() {
            let mut front = [0; PackedHeader::BYTES];
            read_at(0, &mut front)?;
            self.select(decode(sent, rows)?, PackedHeader::parse(&front)?.width())?;
            self.scores.partials = vec![Partial::new(top); rows as usize];
        }
        let mut partials = &mut self.scores.partials[..];
        self.selections.iter().try_for_each(|selection| {
            let own = partials.split_off_mut(..selection.queries()).expect("one for each query");
            selection.score(read_at, own)
        })
    }

    fn select(&mut self, queries: Vec<Query>, width: usize) -> Result<()> {
        // One row is never cut, so a very long one needs a larger table than was set aside.
        let longest = queries.iter().map(|query| query.nonzeros.len()).max().unwrap_or(0);
        let least_bytes = self.rows_bytes + Selection::memory_bytes(longest, width) as u64;
        self.lease.grow_to(least_bytes).map_err(|failure| failure.error.at("a very long row"))?;
        self.selections = Selection::cut(queries, width, self.table_bytes as usize);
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
