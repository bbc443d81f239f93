//! Answers clients' queries from the class blocks on this disk.
//!
//! Queries have threads of their own, half as many as training has, so they never queue behind a
//! lap. A large batch may use them all, but gives each up after a few class blocks. One more thread
//! is for small queries alone, so a single row does not queue behind a batch either.
//!
//! A client decides how slowly its rows arrive. So until they have, a query holds little more than
//! the memory that is set aside for queries, and each user has only a share of that. If it is
//! slow while others wait for memory, it gives way.

mod relay;

use std::{
    cell::RefCell,
    sync::{Arc, Mutex},
};

use futures::future::{BoxFuture, try_join, try_join_all};
use rotamax_algorithm::{BlockStream, LANES, STREAM_PIECE_BYTES};
use rotamax_base::{Buffer, ByteSize, Error, ErrorKind, Failpoint, Result};
use rotamax_model::{Partial, Query, ReadAt, Selection, row_bytes, streamed_squared_norm};
use rotamax_planner::{query_batch_bytes, side_bytes};
use rotamax_runtime::{Responder, Runtime};
use rotamax_wire::{MOST_ANSWER_BYTES, Object, Peer, Score, ScoreWork, Scores};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::relay::Relay;
use crate::{
    call::{Served, wait_for},
    host::Shared,
    memory::{Memory, MemoryPermit},
    peer_client::PeerClient,
    shares::{Share, Shares},
    store::ObjectStore,
};

/// One turn on a thread scores at most this many class blocks.
const BLOCKS_PER_TURN: usize = 64;
/// It stops once it has read this many bytes of them for each row, within these limits. Each turn looks up
/// every non-zero of every row, so a large batch would spend most of its time on that if its turns were short.
const TURN_BYTES_PER_ROW: u64 = 2 << 10;
const TURN_BYTES: [u64; 2] = [1 << 20, 32 << 20];
/// A non-zero takes at least this much on the wire, and at most 2.5 times as much once it is read.
const NONZERO_WIRE_BYTES: u64 = 5;
/// A thread's tables take at most this, unless one row needs more. It is enough for two million features.
const MOST_TABLE_BYTES: u64 = 256 << 20;
/// Queries that need at most this much memory have shares of their own, so that a single row does
/// not wait for a batch.
const SMALL_QUERY_BYTES: u64 = 1 << 20;

/// One request's rows and memory. The threads that work on it share it, so the memory stays taken
/// until the last has stopped.
struct Scoring {
    work: ScoreWork,
    selections: Vec<Selection>,
    permit: MemoryPermit,
    memory: Arc<Memory>,
    /// The memory for the rows and for one set of answers, of which the second is a part.
    rows_bytes: u64,
    answers_bytes: u64,
    /// The memory for one thread's tables.
    table_bytes: u64,
    /// How many bytes of class blocks end a turn.
    turn_bytes: u64,
}

/// The answers from the class blocks that one thread at a time has scored.
struct Lane {
    scores: Scores,
    /// The first lane has the request's own memory. Others run only while the node has more to spare.
    further_memory: Option<MemoryPermit>,
}

/// Scores the rows of each query against the class blocks that it names. The client adds up the
/// answers of all the nodes that it asked.
pub(crate) struct QueryServer {
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    store: Arc<ObjectStore>,
    relay: Relay,
    /// The memory that the node has beside its slice.
    side_bytes: u64,
    /// The most that the rows and answers of a batch may take.
    most_batch_bytes: u64,
    /// How many threads may score one batch.
    threads: usize,
    small_queries: Shares,
    large_queries: Shares,
    /// Has one permit for each thread that may be scoring.
    scorers: Arc<Semaphore>,
    /// Has one more, which only small queries take.
    spare_scorer: Arc<Semaphore>,
}

impl QueryServer {
    pub fn new(shared: &Shared, store: &Arc<ObjectStore>, peers: &Arc<PeerClient>) -> Self {
        let side_bytes = side_bytes(shared.spec.memory_bytes);
        let threads = shared.spec.threads.div_ceil(2) as usize;
        Self {
            runtime: shared.runtime.clone(),
            memory: shared.memory.clone(),
            store: store.clone(),
            relay: Relay::new(shared, peers),
            side_bytes,
            // A row is a little longer on the wire than a client counts it.
            most_batch_bytes: (query_batch_bytes(shared.spec.memory_bytes) / 4 * 5)
                .max(side_bytes / 5),
            threads,
            small_queries: Shares::new(&shared.runtime, side_bytes / 2, 3),
            large_queries: Shares::new(&shared.runtime, side_bytes / 2, 3),
            scorers: Arc::new(Semaphore::new(threads)),
            spare_scorer: Arc::new(Semaphore::new(1)),
        }
    }

    /// Serves [`Score`]. The rows are received only once there is memory for them. `members` asks the leader
    /// which nodes there are.
    ///
    /// A future holds copies of those that it is given or wraps, and is built on a small stack. So the parts
    /// are boxed.
    pub async fn serve(
        &self,
        mut connection: Responder<'_, Score>,
        request: Score,
        caller: &str,
        members: BoxFuture<'_, Result<Vec<Peer>>>,
    ) -> Served {
        assert!(!Failpoint::FaultyQueries.is_on(), "the failpoint of queries");
        let (work, user) = (request.work, request.relayed_for.as_deref().unwrap_or(caller));
        let reserve = Box::pin(self.reserve_memory(&request, user));
        let ((scoring, share), mut sent) = (wait_for(&mut connection, reserve).await?, None);
        let receive = async {
            connection.go_ahead().await?;
            if let ScoreWork::Queries { bytes, .. } = work {
                connection.receive_from_client(sent.insert(Buffer::zeroed(bytes as usize))).await?;
            }
            Ok(())
        };
        share.unless_wanted_or(|| self.memory.is_wanted(), receive).await?;
        let (sent, answers_bytes) = (sent.map(Arc::new), scoring.answers_bytes);
        let relayed =
            Box::pin(self.relay.ask(&request, (sent.clone(), answers_bytes), user, members));
        let own = Box::pin(self.score_blocks(scoring, sent, &request.blocks));
        let score = async {
            let (others, (mut scores, permit)) = try_join(async { Ok(relayed.await) }, own).await?;
            let merge = move || {
                others.merge_into(&mut scores);
                (scores, permit)
            };
            Ok(if request.relayed.is_empty() {
                merge()
            } else {
                self.runtime.blocking(merge).await
            })
        };
        let (scores, _permit) = wait_for(&mut connection, Box::pin(score)).await?;
        let send = async { Ok(connection.reply(Ok(scores)).await?) };
        share.unless_wanted_or(|| self.memory.is_wanted(), send).await
    }

    /// Takes all of a request's memory at once, so that two requests cannot wait for each other's.
    /// Only a very long row needs more later.
    async fn reserve_memory(&self, request: &Score, user: &str) -> Result<(Scoring, Share)> {
        let relayed = request.relayed.iter().map(|share| share.blocks.len());
        let (work, blocks) = (request.work, request.blocks.len() + relayed.sum::<usize>());
        let (rows, answers_bytes, sent_bytes) = match work {
            ScoreWork::SquaredNorms => (0, 0, 0),
            ScoreWork::Queries { rows, top, bytes } => {
                let top = top.min(u32::try_from(blocks * LANES).unwrap_or(u32::MAX));
                let answers = u64::from(rows).saturating_mul(row_bytes(0, top) as u64);
                self.check_size(rows, answers, bytes)?;
                (u64::from(rows), answers, bytes)
            }
        };
        let (side_bytes, rows_bytes) = (self.side_bytes, answers_bytes + 3 * sent_bytes);
        let table_bytes = ample_table_bytes(sent_bytes / NONZERO_WIRE_BYTES);
        let table_bytes = table_bytes.min(side_bytes / 3).min(MOST_TABLE_BYTES);
        let bytes = rows_bytes + table_bytes;
        let shares =
            if bytes <= SMALL_QUERY_BYTES { &self.small_queries } else { &self.large_queries };
        let share = shares.take(user, bytes).await;
        let bytes = bytes.min(side_bytes.max(5 * self.most_batch_bytes));
        let permit = match share.is_privileged() {
            true => self.memory.permit(bytes).await,
            false => self.memory.permit_patiently(bytes).await,
        };
        let (permit, memory) = (permit.map_err(|failure| failure.error)?, self.memory.clone());
        // Every thread should get a turn.
        let own_bytes = request.blocks.iter().map(|it| it.bytes).fold(0, u64::saturating_add);
        let turn_bytes = (rows * TURN_BYTES_PER_ROW).min(own_bytes / self.threads as u64);
        let (turn_bytes, selections) = (turn_bytes.clamp(TURN_BYTES[0], TURN_BYTES[1]), Vec::new());
        let scoring = Scoring {
            work,
            selections,
            permit,
            memory,
            rows_bytes,
            answers_bytes,
            table_bytes,
            turn_bytes,
        };
        Ok((scoring, share))
    }

    /// Refuses a batch that the client should have cut, and a row that could never be scored. A
    /// row's table takes over 16 times its bytes, so one that fills the side memory fills the node.
    fn check_size(&self, rows: u32, answers_bytes: u64, sent_bytes: u64) -> Result<()> {
        let (bytes, most) = match rows {
            1 => (sent_bytes, self.side_bytes),
            _ if answers_bytes > MOST_ANSWER_BYTES as u64 => {
                (answers_bytes, MOST_ANSWER_BYTES as u64)
            }
            _ => (answers_bytes.saturating_add(sent_bytes), self.most_batch_bytes),
        };
        if bytes <= most {
            return Ok(());
        }
        Err(Error::no_capacity(format!(
            "a query of {rows} rows takes {}, and this node takes at most {} at once; send fewer or \
             shorter rows, or give the nodes more --memory",
            ByteSize(bytes),
            ByteSize(most)
        )))
    }

    /// Returns the answers, and the memory that they take.
    async fn score_blocks(
        &self,
        mut scoring: Scoring,
        sent: Option<Arc<Buffer>>,
        blocks: &[Object],
    ) -> Result<(Scores, MemoryPermit)> {
        if let (Some(sent), ScoreWork::Queries { rows, .. }) = (sent, scoring.work) {
            let turn = self.take_turn(&scoring).await;
            let select = move || {
                let _turn = turn;
                scoring.select(sent, rows).map(|()| scoring)
            };
            scoring = self.runtime.blocking(select).await?;
        }
        let (mut unscored, mut turns) = (blocks, 0);
        while turns < self.threads && !next_turn(&mut unscored, scoring.turn_bytes).is_empty() {
            turns += 1;
        }
        let further = (1..turns).map_while(|_| scoring.memory_for_a_lane()).map(Some);
        let lanes = Vec::from_iter([None].into_iter().chain(further));
        let (scoring, unscored) = (Arc::new(scoring), Mutex::new(blocks));
        let run = |further_memory| {
            self.run_lane(&scoring, Lane { scores: Scores::default(), further_memory }, &unscored)
        };
        let mut total = Scores::default();
        for lane in try_join_all(lanes.into_iter().map(run)).await? {
            total.merge(lane.scores);
        }
        // The tables' memory is given back first, because the reply may be read slowly.
        let Scoring { mut permit, rows_bytes, .. } =
            Arc::into_inner(scoring).expect("every turn has ended");
        permit.shrink_to(rows_bytes);
        Ok((total, permit))
    }

    /// Takes turns until no blocks are left, or until the lane's further memory is wanted.
    async fn run_lane(
        &self,
        scoring: &Arc<Scoring>,
        mut lane: Lane,
        unscored: &Mutex<&[Object]>,
    ) -> Result<Lane> {
        while !(lane.further_memory.is_some() && self.memory.is_wanted()) {
            let blocks = next_turn(&mut unscored.lock().unwrap(), scoring.turn_bytes).to_vec();
            if blocks.is_empty() {
                break;
            }
            let turn = self.take_turn(scoring).await;
            let (store, scoring) = (self.store.clone(), scoring.clone());
            let score = move || {
                let added = scoring.add(&store, blocks, &mut lane.scores);
                drop((scoring, turn));
                added.map(|()| lane)
            };
            lane = self.runtime.blocking(score).await?;
        }
        lane.further_memory.iter_mut().for_each(|it| it.shrink_to(scoring.answers_bytes));
        Ok(lane)
    }

    async fn take_turn(&self, scoring: &Scoring) -> OwnedSemaphorePermit {
        let is_small = scoring.rows_bytes + scoring.table_bytes <= SMALL_QUERY_BYTES;
        let turn = tokio::select! {
            biased;
            turn = self.scorers.clone().acquire_owned() => turn,
            turn = self.spare_scorer.clone().acquire_owned(), if is_small => turn,
        };
        turn.expect("the semaphores are never closed")
    }
}

/// A table of twice the least size that will do for this many non-zeros can be shared by several blocks.
fn ample_table_bytes(nonzeros: u64) -> u64 {
    2 * Selection::memory_bytes(nonzeros as usize) as u64
}

/// Takes one turn's blocks from the front of the list.
fn next_turn<'a>(blocks: &mut &'a [Object], turn_bytes: u64) -> &'a [Object] {
    let mut bytes = 0_u64;
    let taken = blocks.iter().take(BLOCKS_PER_TURN).take_while(|block| {
        let has_capacity = bytes < turn_bytes;
        bytes = bytes.saturating_add(block.bytes);
        has_capacity
    });
    blocks.split_off(..taken.count()).expect("they were counted in this list")
}

/// Opens a class block. `reserve` is given the size of its front, before that is read.
fn open_block(
    store: &Arc<ObjectStore>,
    block: &Object,
    reserve: &dyn Fn(usize) -> Result<()>,
) -> Result<BlockStream<impl ReadAt + use<>>> {
    let reader = store.reader(block.digest)?;
    // The length comes from the client, and one that is too short would silently leave out weights.
    if reader.object() != *block {
        return Err(Error::bad_input(format!(
            "the request says that class block {:?} has {} bytes, but it has {}",
            block.digest,
            block.bytes,
            reader.object().bytes
        )));
    }
    let read_at = move |offset, into: &mut [u8]| reader.read_at(offset, into);
    BlockStream::open_within(block.bytes, read_at, reserve)
}

/// Opens each of the blocks that this node has, in turn. The others are added to `absent`.
fn open_present(
    store: &Arc<ObjectStore>,
    blocks: &[Object],
    reserve: &dyn Fn(usize) -> Result<()>,
    absent: &mut Vec<Object>,
) -> impl Iterator<Item = Result<BlockStream<impl ReadAt + use<>>>> {
    blocks.iter().filter_map(move |block| match open_block(store, block, reserve) {
        Err(error) if error.kind == ErrorKind::NotFound => {
            absent.push(*block);
            None
        }
        opened => Some(opened),
    })
}

impl Scoring {
    /// Adds the share of these blocks to `scores`, and lists those that are absent.
    fn add(
        &self,
        store: &Arc<ObjectStore>,
        mut blocks: Vec<Object>,
        scores: &mut Scores,
    ) -> Result<()> {
        // Any uploaded object can be named as a block, and may claim any number of columns. The
        // table's memory allows for a front of one piece.
        let (memory, fronts) = (self.memory.clone(), RefCell::new(Vec::new()));
        let reserve = |bytes: usize| {
            if bytes > STREAM_PIECE_BYTES {
                let shortage = || memory.shortage(bytes as u64).error.at("a class block's columns");
                fronts.borrow_mut().push(memory.try_permit(bytes as u64).ok_or_else(shortage)?);
            }
            Ok(())
        };
        let ScoreWork::Queries { rows, top, .. } = self.work else {
            for block in open_present(store, &blocks, &reserve, &mut scores.absent) {
                scores.squared_norms.push(streamed_squared_norm(block?)?);
            }
            return Ok(());
        };
        scores.partials.resize(rows as usize, Partial::new(top));
        let mut partials = &mut scores.partials[..];
        for (number, selection) in self.selections.iter().enumerate() {
            fronts.borrow_mut().clear();
            let own = partials.split_off_mut(..selection.queries()).expect("one for each query");
            let mut absent = Vec::new();
            selection.score(open_present(store, &blocks, &reserve, &mut absent), own)?;
            if number > 0 && !absent.is_empty() {
                return Err(Error::unavailable("a class block was removed while it was read"));
            }
            blocks.retain(|block| !absent.contains(block));
            scores.absent.extend(absent);
        }
        Ok(())
    }

    /// Reads the rows that were `sent`, and cuts them into selections whose tables fit.
    fn select(&mut self, sent: Arc<Buffer>, rows: u32) -> Result<()> {
        let grown = self.permit.grow_to(self.rows_bytes + self.table_bytes);
        grown.map_err(|failure| failure.error)?;
        let queries = decode(sent, rows)?;
        let lengths = queries.iter().map(|query| query.nonzeros.len());
        // Each selection reads every block, so they are as few as the node has memory to spare for.
        let whole_bytes = Selection::memory_bytes(lengths.clone().sum()) as u64;
        let wanted = (0..).map(|halvings| whole_bytes.min(MOST_TABLE_BYTES) >> halvings);
        let mut wanted = wanted.take_while(|&bytes| bytes > self.table_bytes);
        if let Some(bytes) = wanted.find(|&bytes| self.memory.has_to_spare(2 * bytes))
            && self.permit.grow_to(self.rows_bytes + bytes).is_ok()
        {
            self.table_bytes = bytes;
        }
        // One row is never cut, so a very long one needs a larger table than was set aside.
        let longest = lengths.max().unwrap_or(0);
        let least_bytes = Selection::memory_bytes(longest) as u64;
        let grown = self.permit.grow_to(self.rows_bytes + least_bytes);
        grown.map_err(|failure| failure.error.at(format!("a row has {longest} non-zeros")))?;
        self.selections = Selection::cut(queries, self.table_bytes as usize);
        self.table_bytes = self.table_bytes.max(least_bytes);
        Ok(())
    }

    /// Takes the memory for one more thread's answers and tables, if nothing else wants it.
    fn memory_for_a_lane(&self) -> Option<MemoryPermit> {
        let bytes = self.answers_bytes + self.table_bytes;
        self.memory.has_to_spare(bytes).then(|| self.memory.try_permit(bytes))?
    }
}

/// Decodes the queries. Their count is checked first, because memory was set aside for only that
/// many.
fn decode(sent: Arc<Buffer>, rows: u32) -> Result<Vec<Query>> {
    if postcard::from_bytes::<u32>(&sent) != Ok(rows) {
        return Err(Error::bad_input(format!(
            "the request does not hold the {rows} rows that it announced"
        )));
    }
    Query::decode_all(&sent)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rotamax_base::ErrorKind;
    use rotamax_wire::Request;

    use super::*;
    use crate::testing::{TestNode, World, tiny_job};

    /// Starts a node that answers queries, and returns it with the class blocks that it has.
    async fn start(world: &Arc<World>) -> (TestNode, Vec<Object>) {
        let (node, (schedule, _), mut blocks) = (world.node("a"), tiny_job(), Vec::new());
        for index in 0..2 {
            blocks.push(node.put(schedule.initial_block(index).as_bytes()).await.object);
        }
        let (scorers, server) =
            (Arc::new(Semaphore::new(3)), QueryServer::new(&node.shared, &node.store, &node.peers));
        let server = Arc::new(QueryServer { threads: 3, scorers, ..server });
        world.listen("a", move |connection, request| {
            let (Request::Score(it), server) = (request, server.clone()) else { unreachable!() };
            async move {
                server
                    .serve(
                        Responder::new(connection, &it),
                        it,
                        "ann",
                        async { Ok(Vec::new()) }.boxed(),
                    )
                    .await
            }
            .boxed()
        });
        (node, blocks)
    }

    /// Sends two queries in a request that says that it has `rows` of them.
    async fn ask(node: &TestNode, blocks: &[Object], rows: u32) -> Result<Scores> {
        let queries = vec![Query { class: Some(0), nonzeros: vec![(0, 1.0)], allowed: None }; 2];
        let sent = Query::encode_all(&queries);
        let work = ScoreWork::Queries { rows, top: 4, bytes: sent.len() as u64 };
        let mut call =
            node.peers.dialer().open_to_send("a", Score::alone(blocks.to_vec(), work)).await?;
        call.sender.send_bytes(&sent).await?;
        call.next_reply().await
    }

    #[test]
    fn the_answers_for_parts_of_a_model_add_up_to_the_answer_for_all_of_it() {
        World::run(async |world| {
            let (node, blocks) = start(world).await;
            let bytes = |scores: &Scores| postcard::to_stdvec(scores).unwrap();
            let whole = bytes(&ask(&node, &blocks, 2).await.unwrap());
            let mut parts = ask(&node, &blocks[..1], 2).await.unwrap();
            assert_ne!(bytes(&parts), whole);
            parts.merge(ask(&node, &blocks[1..], 2).await.unwrap());
            assert_eq!((bytes(&parts), parts.partials.len()), (whole, 2));
        });
    }

    #[test]
    fn several_threads_give_the_answer_that_one_gives_when_memory_is_short() {
        World::run(async |world| {
            let (node, blocks) = start(world).await;
            let blocks = blocks.repeat(2 * BLOCKS_PER_TURN);
            let (memory, together) = (&node.shared.memory, ask(&node, &blocks, 2).await.unwrap());
            // There are four turns, and each counts the four classes once.
            assert_eq!(together.partials[0].classes_seen(), 16);
            let mut taken = Vec::from_iter(std::iter::from_fn(|| memory.try_permit(1 << 20)));
            taken.truncate(taken.len() - 2);
            assert_eq!(ask(&node, &blocks, 2).await.unwrap().partials, together.partials);
        });
    }

    #[test]
    fn a_request_that_misstates_its_sizes_or_cannot_fit_is_refused() {
        World::run(async |world| {
            let (node, blocks) = start(world).await;
            let refusal =
                async |blocks: &[Object], rows| ask(&node, blocks, rows).await.unwrap_err().kind;
            let short = Object { bytes: blocks[0].bytes - 1, ..blocks[0] };
            assert_eq!(refusal(&[short], 2).await, ErrorKind::BadInput);
            assert_eq!(refusal(&blocks, 1).await, ErrorKind::BadInput);
            assert_eq!(refusal(&blocks, u32::MAX).await, ErrorKind::NoCapacity);
        });
    }

    #[test]
    fn a_block_that_the_node_lacks_is_named_and_the_others_are_scored() {
        World::run(async |world| {
            let ((node, blocks), moved) = (start(world).await, Object::of(b"elsewhere"));
            let scores = ask(&node, &[blocks[0], moved, blocks[1]], 2).await.unwrap();
            assert_eq!(scores.absent, [moved]);
            assert_eq!(scores.partials, ask(&node, &blocks, 2).await.unwrap().partials);
        });
    }

    #[test]
    fn a_turn_ends_after_enough_bytes_or_blocks() {
        let block = |bytes| Object { bytes, ..Object::of(&[]) };
        let all = [vec![block(999), block(1)], vec![block(1); BLOCKS_PER_TURN + 1]].concat();
        let mut rest = &all[..];
        assert_eq!([(); 3].map(|()| next_turn(&mut rest, 1000).len()), [2, BLOCKS_PER_TURN, 1]);
    }

    #[test]
    fn the_columns_that_a_block_claims_take_a_permit_after_its_header_is_checked() {
        const COLUMNS: u32 = 1 << 19;
        World::run(async |world| {
            let (node, _) = start(world).await;
            let mut crafted = tiny_job().0.initial_block(0).as_bytes().to_vec();
            crafted[36..40].copy_from_slice(&COLUMNS.to_le_bytes());
            crafted.resize(crafted.len() + 8 * COLUMNS as usize, 0);
            let sound = node.put(&crafted).await.object;
            crafted[..8].fill(0);
            let damaged = node.put(&crafted).await.object;
            ask(&node, &[sound], 2).await.unwrap();

            let memory = &node.shared.memory;
            let mut taken = Vec::from_iter(std::iter::from_fn(|| memory.try_permit(1 << 20)));
            taken.truncate(taken.len() - 2);
            assert_eq!(ask(&node, &[sound], 2).await.unwrap_err().kind, ErrorKind::NoCapacity);
            assert_ne!(ask(&node, &[damaged], 2).await.unwrap_err().kind, ErrorKind::NoCapacity);
        });
    }
}
