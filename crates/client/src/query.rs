//! Scores rows on the nodes that store the class blocks, so that no weights are downloaded.
//!
//! The blocks are divided among their storage nodes. If a node fails or is slow, its whole share is
//! divided again among the others, and only the first complete answer for that share is used. So
//! however many nodes are asked, each block is merged exactly once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::{BoxFuture, Either, select},
    stream::{self, FuturesUnordered},
};
use rotamax_base::{Error, Result};
use rotamax_model::{Partial, Query, row_bytes};
use rotamax_runtime::STEP_BYTES;
use rotamax_wire::{MOST_ANSWER_BYTES, ModelView, NodeName, Peer, Score, ScoreWork, Scores};

use crate::{Client, Model, StoredModel, read_pin::blame};

/// A query is retried for this long. Together with the timeouts of its last try, a query that
/// cannot be answered fails within 5 s on a cluster with the default timeouts.
const QUERY_LIMIT: Duration = Duration::from_millis(1500);
/// Other nodes are asked for a share after this long, plus the next two allowances for its size.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
/// This is far slower than any healthy node, so that large batches are seldom scored twice.
const HEDGE_AFTER_PER_ROW_AND_BLOCK: Duration = Duration::from_micros(100);
/// A node reads every byte of its blocks for each batch. This too is far slower than a healthy
/// node.
const HEDGE_AFTER_NANOS_PER_BYTE: u64 = 50;
/// A link is not known to be slow until a step has crossed it. A hedge allows this long for that if
/// several nodes are being sent rows and none has answered.
const FIRST_STEP_TIME: Duration = Duration::from_millis(1500);
/// Meanwhile it looks for an answer this often.
const ANSWER_CHECK: Duration = Duration::from_millis(10);
/// The nodes can score one batch while they receive the next.
const PARALLEL_BATCHES: usize = 2;

impl Model {
    /// Returns each query's `top` best classes and its normalizer. The bits are the same as those
    /// of scoring the model on one machine.
    pub async fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        let top = top.min(self.catalogue.shape().classes);
        let batches = batches(queries, top, self.read_pin.view().batch_bytes as usize);
        let scoring: Vec<_> = batches.map(|it| self.score_batch(it, top)).collect();
        stream::iter(scoring).buffered(PARALLEL_BATCHES).try_concat().await
    }

    /// The memory of the queries and answers with which one call of [`Self::score`] keeps the nodes busy.
    pub fn ample_batch_bytes(&self) -> usize {
        2 * PARALLEL_BATCHES * self.read_pin.view().batch_bytes as usize
    }

    async fn score_batch(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        let body = postcard::to_stdvec(queries).map_err(Error::bad_input)?;
        let work = ScoreWork::Queries { rows: queries.len() as u32, top, bytes: body.len() as u64 };
        let partials = self.gather(work, &body).await?.partials;
        let is_whole = |partial: &Partial| partial.classes_seen() == self.catalogue.shape().classes;
        if partials.len() != queries.len() || !partials.iter().all(is_whole) {
            return Err(not_exactly_once());
        }
        Ok(partials)
    }
}

impl StoredModel {
    /// Returns `‖W‖²`. The nodes have to read every weight for it.
    pub async fn squared_norm(&self) -> Result<f64> {
        let mut norms = self.gather(ScoreWork::SquaredNorms, &[]).await?.squared_norms;
        norms.sort_by_key(|&(block, _)| block);
        if !norms.iter().map(|&(block, _)| block as usize).eq(0..self.read_pin.view().blocks.len())
        {
            return Err(not_exactly_once());
        }
        Ok(norms.iter().map(|&(_, norm)| norm).sum())
    }

    async fn gather(&self, work: ScoreWork, body: &[u8]) -> Result<Scores> {
        let client = self.read_pin.client();
        let attempt = |view: Arc<ModelView>| async move {
            let everything = (0..view.blocks.len()).collect();
            let round = Round { client, view: &view, work, body, receiving: Mutex::default() };
            round.score_blocks(everything, Vec::new()).await
        };
        self.read_pin.retry(QUERY_LIMIT, attempt).await
    }
}

fn not_exactly_once() -> Error {
    Error::damaged(
        "the nodes' answers do not cover each class exactly once, which is a bug in rotamax",
    )
}

/// Cuts the queries into batches that fit in the memory which every node keeps free for queries.
fn batches(mut queries: &[Query], top: u32, most_bytes: usize) -> impl Iterator<Item = &[Query]> {
    let most_rows = MOST_ANSWER_BYTES / row_bytes(0, top);
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = queries.iter().take(most_rows).take_while(|query| {
            bytes += row_bytes(query.nonzeros.len(), top);
            bytes <= most_bytes
        });
        queries.split_off(..fitting.count().max(1))
    })
}

/// One try at getting an answer from every class block.
struct Round<'a> {
    client: &'a Client,
    view: &'a ModelView,
    work: ScoreWork,
    /// The encoded queries, which are sent to each node.
    body: &'a [u8],
    /// The nodes that have begun to receive a body of several steps since any node last answered.
    receiving: Mutex<BTreeSet<NodeName>>,
}

impl Round<'_> {
    /// Divides `blocks` among those of their storage nodes that have not been `tried`, and merges
    /// the answers.
    fn score_blocks(
        &self,
        blocks: Vec<usize>,
        tried: Vec<NodeName>,
    ) -> BoxFuture<'_, Result<Scores>> {
        async move {
            let mut shares: BTreeMap<&NodeName, (&Peer, Vec<usize>)> = BTreeMap::new();
            for block in blocks {
                let load = |peer: &&Peer| {
                    let assigned = shares.get(&peer.name).map_or(0, |(_, share)| share.len());
                    (self.client.is_suspect(&peer.address), assigned)
                };
                let storage_nodes = self.view.blocks[block].storage_nodes.iter();
                let peer =
                    storage_nodes.filter(|peer| !tried.contains(&peer.name)).min_by_key(load);
                let peer = peer.ok_or_else(|| {
                    Error::unavailable(format!("no copy of class block {block} can be reached"))
                })?;
                shares.entry(&peer.name).or_insert((peer, Vec::new())).1.push(block);
            }
            let mut answers = FuturesUnordered::new();
            for (peer, share) in shares.into_values() {
                answers.push(self.hedged(peer, share, &tried));
            }
            let mut total = Scores::default();
            while let Some(scores) = answers.next().await {
                total.merge(scores?);
            }
            Ok(total)
        }
        .boxed()
    }

    /// Asks `peer` for its share. If it fails or is slow, the other storage nodes are asked too.
    async fn hedged(&self, peer: &Peer, share: Vec<usize>, tried: &[NodeName]) -> Result<Scores> {
        let others = || {
            self.client.suspect(&peer.address);
            self.score_blocks(share.clone(), [tried, std::slice::from_ref(&peer.name)].concat())
        };
        let asked = self.ask(peer, &share).map_err(|error| blame(peer, &error)).boxed();
        let alarm = self.sleep_until_late(peer, &share).boxed();
        let (own, later) = match select(asked, alarm).await {
            Either::Left((Ok(scores), _)) => return Ok(scores),
            Either::Left((Err(own), _)) => (own, others().await),
            Either::Right(((), slow)) => match select(slow, others()).await {
                Either::Left((Ok(scores), _)) | Either::Right((Ok(scores), _)) => {
                    return Ok(scores);
                }
                Either::Left((Err(own), others)) => (own, others.await),
                Either::Right((Err(later), slow)) => match slow.await {
                    Ok(scores) => return Ok(scores),
                    Err(own) => (own, Err(later)),
                },
            },
        };
        later.map_err(|later| Error::unavailable(format!("{later}; {own}")))
    }

    /// Returns when the delay of `peer` can no longer be put down to the client's link.
    async fn sleep_until_late(&self, peer: &Peer, share: &[usize]) {
        let (Client { link, runtime, .. }, began) = (self.client, self.client.runtime.now());
        let is_one_of_several = || {
            let receiving = self.receiving.lock().unwrap();
            receiving.len() > 1 && receiving.contains(&peer.name)
        };
        link.sleep_until_idle(self.hedge_delay(share)).await;
        while is_one_of_several() && runtime.now() < began + FIRST_STEP_TIME {
            link.sleep_until_idle(ANSWER_CHECK).await;
        }
    }

    fn hedge_delay(&self, share: &[usize]) -> Duration {
        let rows = match self.work {
            ScoreWork::Queries { rows, .. } => rows,
            ScoreWork::SquaredNorms => 1,
        };
        let bytes: u64 = share.iter().map(|&block| self.view.blocks[block].object.bytes).sum();
        HEDGE_AFTER
            + Duration::from_nanos(HEDGE_AFTER_NANOS_PER_BYTE * bytes)
            + HEDGE_AFTER_PER_ROW_AND_BLOCK * rows * share.len() as u32
    }

    async fn ask(&self, peer: &Peer, share: &[usize]) -> Result<Scores> {
        let blocks = share.iter().map(|&block| self.view.blocks[block].object).collect();
        let request = Score { blocks, work: self.work };
        let transfer = self.client.link.begin(self.body.len() as u64).await;
        let mut call = self.client.dialer.open_to_send(peer, request).await?;
        if self.body.len() > STEP_BYTES {
            self.receiving.lock().unwrap().insert(peer.name.clone());
        }
        let reply = call.send_and_await_reply(|it| it.send_bytes(self.body), || transfer.moved());
        let scores = transfer.watch(reply).await?;
        self.receiving.lock().unwrap().clear();
        call.end();
        Ok(scores)
    }
}
