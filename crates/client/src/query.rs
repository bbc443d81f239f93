//! Scores rows on the nodes that store the class blocks, so that no weights are downloaded.
//!
//! The blocks are divided among their storage nodes. If a node fails or is slow, its whole share is
//! divided again among the others, and only the first complete answer for that share is used. So
//! however many nodes are asked, each block is merged exactly once.
//!
//! A large batch would fill the client's link if it went to every node. So it goes to one node of each
//! *group*, which relays it to the others and adds up their answers. See journal/queries.md.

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
use rotamax_wire::{
    MOST_ANSWER_BYTES, ModelView, NodeName, Peer, RelayedShare, Score, ScoreWork, Scores,
};

use crate::{Client, Model, StoredModel, hedge::is_transient, read_pin::blame};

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
/// A batch is relayed if that saves the client's link this many bytes. A smaller one is better off without the
/// further hops, and with a hedge for each node.
const RELAY_SAVING_BYTES: usize = 4 << 20;
/// Each dealing of shares may wait for a silent node. After this many, every node is asked directly.
const RELAYED_DEALINGS: u32 = 2;
/// Two requests that list this many blocks fit in one user's share of a node's memory for messages.
const MOST_GROUP_BLOCKS: usize = 1 << 14;
/// A group's hedge allows this long for each byte of its rows and answers to be relayed.
const HEDGE_AFTER_NANOS_PER_RELAYED_BYTE: u64 = 1000;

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
        let body = Query::encode_all(queries);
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

    /// A model that is being moved may need several tries, each of which keeps what the last has scored.
    async fn gather(&self, work: ScoreWork, body: &[u8]) -> Result<Scores> {
        let (client, blocks) = (self.read_pin.client(), self.read_pin.view().blocks.len());
        let gathered =
            &Mutex::new(Gathered { unscored: (0..blocks).collect(), ..Default::default() });
        let attempt = |view: Arc<ModelView>| async move {
            let (receiving, lacking) = Default::default();
            let mut round = Round { client, view: &view, work, body, receiving, lacking };
            gathered.lock().unwrap().tries += 1;
            loop {
                let unscored = gathered.lock().unwrap().unscored.clone();
                let Answer { scores, absent } =
                    round.score_blocks(unscored, Tried::default()).await?;
                gathered.lock().unwrap().add(scores, absent.iter().map(|it| it.0).collect());
                if absent.is_empty() {
                    return Ok(());
                }
                round.lacking.extend(absent);
            }
        };
        while let Err(error) = self.read_pin.retry(QUERY_LIMIT, attempt).await {
            let has_advanced = std::mem::take(&mut gathered.lock().unwrap().has_advanced);
            if !has_advanced || !is_transient(&error) {
                return Err(error);
            }
        }
        Ok(std::mem::take(&mut gathered.lock().unwrap().scores))
    }
}

/// What the tries at one batch have achieved.
#[derive(Default)]
struct Gathered {
    scores: Scores,
    unscored: Vec<usize>,
    tries: u32,
    /// Whether a try after the first has scored any block since this was last cleared.
    has_advanced: bool,
}

impl Gathered {
    fn add(&mut self, scores: Scores, unscored: Vec<usize>) {
        self.has_advanced |= self.tries > 1 && unscored.len() < self.unscored.len();
        self.scores.merge(scores);
        self.unscored = unscored;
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
        let (mut bytes, mut sets) = (0, BTreeSet::new());
        let fitting = queries.iter().take(most_rows).take_while(|query| {
            let new_set = query.allowed.as_ref().filter(|&it| sets.insert(it.clone()));
            bytes += row_bytes(query.nonzeros.len(), top) + new_set.map_or(0, |it| 3 * it.bytes());
            bytes <= most_bytes
        });
        queries.split_off(..fitting.count().max(1))
    })
}

/// The scores from some blocks, but for those that are `absent` from the nodes that were asked for them.
#[derive(Default)]
struct Answer {
    scores: Scores,
    absent: Vec<(usize, NodeName)>,
}

impl Answer {
    fn merge(&mut self, other: Self) {
        self.scores.merge(other.scores);
        self.absent.extend(other.absent);
    }
}

/// The blocks that one node is to score.
struct Share<'a> {
    peer: &'a Peer,
    blocks: Vec<usize>,
}

/// The nodes that have failed to score some blocks, and how often those have been dealt.
#[derive(Default)]
struct Tried {
    nodes: Vec<NodeName>,
    dealings: u32,
}

/// One try at getting an answer from every class block.
struct Round<'a> {
    client: &'a Client,
    view: &'a ModelView,
    work: ScoreWork,
    /// The encoded queries, which are sent to each group.
    body: &'a [u8],
    /// The nodes that have begun to receive a body of several steps since any node last answered.
    receiving: Mutex<BTreeSet<NodeName>>,
    /// The copies that the view lists, and their nodes do not have.
    lacking: BTreeSet<(usize, NodeName)>,
}

impl Round<'_> {
    /// Divides `blocks` among those of their storage nodes that have not been `tried`, and merges
    /// the answers.
    fn score_blocks(&self, blocks: Vec<usize>, tried: Tried) -> BoxFuture<'_, Result<Answer>> {
        async move {
            let shares = self.deal(blocks, &tried.nodes)?;
            let saving = self.traffic_bytes() * shares.len().saturating_sub(1);
            let is_relayed = saving >= RELAY_SAVING_BYTES && tried.dealings < RELAYED_DEALINGS;
            let groups = groups(&shares, if is_relayed { MOST_GROUP_BLOCKS } else { 0 });
            let mut answers = FuturesUnordered::from_iter(groups.map(|it| self.hedged(it, &tried)));
            let mut total = Answer::default();
            while let Some(answer) = answers.next().await {
                total.merge(answer?);
            }
            Ok(total)
        }
        .boxed()
    }

    /// Returns the shares in the order of their nodes' names.
    fn deal(&self, blocks: Vec<usize>, tried: &[NodeName]) -> Result<Vec<Share<'_>>> {
        let mut shares: BTreeMap<&NodeName, Share> = BTreeMap::new();
        for block in blocks {
            let load = |peer: &&Peer| {
                let assigned = shares.get(&peer.name).map_or(0, |share| share.blocks.len());
                (self.client.is_suspect(&peer.address), assigned)
            };
            let may_have = |peer: &&Peer| {
                !tried.contains(&peer.name) && !self.lacking.contains(&(block, peer.name.clone()))
            };
            let storage_nodes = self.view.blocks[block].storage_nodes.iter();
            let peer = storage_nodes.filter(may_have).min_by_key(load).ok_or_else(|| {
                Error::unavailable(format!("no copy of class block {block} can be reached"))
            })?;
            shares
                .entry(&peer.name)
                .or_insert(Share { peer, blocks: Vec::new() })
                .blocks
                .push(block);
        }
        Ok(shares.into_values().collect())
    }

    /// About the size of the rows and of one node's answers, as they are sent.
    fn traffic_bytes(&self) -> usize {
        match self.work {
            ScoreWork::Queries { rows, top, .. } => {
                self.body.len() + rows as usize * row_bytes(0, top) / 4
            }
            ScoreWork::SquaredNorms => 0,
        }
    }

    /// Asks a group's first node. If it fails or is slow, the group's blocks are dealt again without it.
    async fn hedged(&self, group: &[Share<'_>], tried: &Tried) -> Result<Answer> {
        let peer = group[0].peer;
        let others = || self.deal_again(group.iter(), &[peer], tried);
        let asked = self.ask(group).map_err(|error| blame(peer, &error)).boxed();
        let alarm = self.sleep_until_late(group).boxed();
        let failed = |own, later| Error::unavailable(format!("{later}; {own}"));
        let scores = match select(asked, alarm).await {
            Either::Left((Ok(scores), _)) => scores,
            Either::Left((Err(own), _)) => return others().await.map_err(|it| failed(own, it)),
            Either::Right(((), slow)) => match select(slow, others()).await {
                Either::Left((Ok(scores), _)) => scores,
                Either::Right((Ok(answer), _)) => return Ok(answer),
                Either::Left((Err(own), others)) => {
                    return others.await.map_err(|it| failed(own, it));
                }
                Either::Right((Err(later), slow)) => {
                    slow.await.map_err(|own| failed(own, later))?
                }
            },
        };
        self.complete(group, scores, tried).await
    }

    /// Finds the blocks that a group's `scores` leave out, and has others score those of unanswered shares.
    async fn complete(
        &self,
        group: &[Share<'_>],
        mut scores: Scores,
        tried: &Tried,
    ) -> Result<Answer> {
        let digests = BTreeSet::from_iter(scores.absent.drain(..).map(|it| it.digest));
        let asked =
            group.iter().flat_map(|it| it.blocks.iter().map(|&block| (block, &it.peer.name)));
        let absent = asked.filter(|it| digests.contains(&self.view.blocks[it.0].object.digest));
        let unanswered = BTreeMap::from_iter(scores.unanswered.drain(..));
        let mut answer = Answer { scores, absent: absent.map(|it| (it.0, it.1.clone())).collect() };
        if !unanswered.is_empty() {
            let shares = group.iter().filter(|share| unanswered.contains_key(&share.peer.name));
            let peers = shares.clone().map(|share| share.peer);
            let failed = Vec::from_iter(peers.filter(|peer| unanswered[&peer.name].is_some()));
            let why = |later| match failed
                .first()
                .and_then(|it| Some((it, unanswered[&it.name].as_ref()?)))
            {
                Some((peer, own)) => Error::unavailable(format!("{later}; {}", blame(peer, own))),
                None => later,
            };
            answer.merge(self.deal_again(shares, &failed, tried).await.map_err(why)?);
        }
        Ok(answer)
    }

    /// Has the blocks of these shares scored without the nodes that have `failed`.
    fn deal_again<'s>(
        &self,
        shares: impl Iterator<Item = &'s Share<'s>>,
        failed: &[&Peer],
        tried: &Tried,
    ) -> BoxFuture<'_, Result<Answer>> {
        failed.iter().for_each(|peer| self.client.suspect(&peer.address));
        let nodes =
            tried.nodes.iter().chain(failed.iter().map(|peer| &peer.name)).cloned().collect();
        let blocks = shares.flat_map(|share| &share.blocks).copied().collect();
        self.score_blocks(blocks, Tried { nodes, dealings: tried.dealings + 1 })
    }

    /// Returns when the delay of a group can no longer be put down to the client's link.
    async fn sleep_until_late(&self, group: &[Share<'_>]) {
        let (Client { link, runtime, .. }, began) = (self.client, self.client.runtime.now());
        let is_one_of_several = || {
            let receiving = self.receiving.lock().unwrap();
            receiving.len() > 1 && receiving.contains(&group[0].peer.name)
        };
        let scoring = group.iter().map(|share| self.hedge_delay(&share.blocks)).max();
        let relayed_bytes = if group.len() > 1 { self.traffic_bytes() as u64 } else { 0 };
        let relaying = Duration::from_nanos(HEDGE_AFTER_NANOS_PER_RELAYED_BYTE * relayed_bytes);
        link.sleep_until_idle(scoring.unwrap_or_default() + relaying).await;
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

    async fn ask(&self, group: &[Share<'_>]) -> Result<Scores> {
        let objects =
            |share: &Share| share.blocks.iter().map(|&it| self.view.blocks[it].object).collect();
        let relayed =
            |share: &Share| RelayedShare { node: share.peer.clone(), blocks: objects(share) };
        let (peer, relayed) = (group[0].peer, group[1..].iter().map(relayed).collect());
        let request = Score { relayed, ..Score::alone(objects(&group[0]), self.work) };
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

/// Cuts the shares into groups, which have at most this many blocks unless they are of one share.
fn groups<'a>(
    mut shares: &'a [Share<'a>],
    most_blocks: usize,
) -> impl Iterator<Item = &'a [Share<'a>]> {
    std::iter::from_fn(move || {
        let mut blocks = 0;
        let fitting = shares.iter().take_while(|share| {
            blocks += share.blocks.len();
            blocks <= most_blocks
        });
        shares.split_off(..fitting.count().max(1))
    })
}
