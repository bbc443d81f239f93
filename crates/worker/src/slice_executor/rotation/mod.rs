//! One replica's part in one plan: it runs stages, and hands class blocks on, without the leader.
//!
//! A batch of legs comes from the leader's orders (`start`) or from another replica (`hand_off`). It runs
//! the tiles that this node has the example blocks for (`stage`). The legs that have then ended are
//! saved (`save`), and the others go to a successor. The `router` shares the work evenly between neighbours.
//! The leader hears of ends and results only now and then (`outbox`).
//!
//! `leader/src/training/epoch/mod.rs` shows why this counts each tile's mass once, and cannot deadlock.

mod batch;
mod hand_off;
mod outbox;
mod plans;
mod router;
mod save;
mod stage;
mod start;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    sync::{Arc, Mutex},
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use rotamax_algorithm::Layout;
use rotamax_runtime::Runtime;
use rotamax_wire::{Destination, EarlierWork, Failure, FencingToken, Orders, Rotate, Timeouts};
use tokio::sync::{Semaphore, mpsc};

pub(super) use self::plans::Plans;
use self::{
    batch::Batch,
    hand_off::Unsent,
    outbox::Outbox,
    plans::Presence,
    router::{OFFERS_PER_THREAD, Router},
};
use super::{
    SliceExecutor,
    epoch::{OpenEpoch, Turn},
    watched::Watched,
};
use crate::{cores::Cores, metrics::Counters, peer_client::PeerClient, reports::Reports};

/// The work on one batch, from its arrival until it has left the node.
type Visit = BoxFuture<'static, Result<(), Failure>>;

/// What the latest orders have said, besides the successors and the batches.
#[derive(Default)]
struct Standing {
    /// How many orders have come.
    serial: u64,
    to: Vec<Destination>,
    speed: f32,
    most_batch_bytes: u64,
}

/// What the batches of one plan share on this node. Every running stage has a handle on it, so the
/// epoch's [`Turn`] passes on only when they have all stopped.
struct Rotation {
    /// The [`Rotate`] task.
    token: FencingToken,
    plan: FencingToken,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    counters: Arc<Counters>,
    peers: Arc<PeerClient>,
    epoch: Arc<OpenEpoch>,
    cores: Cores,
    /// Limits the batches that are being offered at once, because each takes a connection.
    offers: Semaphore,
    unsent: Mutex<Unsent>,
    /// Limits the batches that have begun here, and have not had their first stage.
    starts: Semaphore,
    router: Mutex<Router>,
    /// For each leg that has been handed to this node, how many stages it had had when it last was.
    arrivals: Mutex<BTreeMap<u32, u32>>,
    standing: Watched<Standing>,
    outbox: Arc<Outbox>,
    visits: mpsc::UnboundedSender<Visit>,
    is_stopped: Watched<bool>,
    _turn: Turn,
}

impl SliceExecutor {
    /// Runs [`Rotate`]. Once a later task has carried on the epoch, it only waits to be released.
    pub async fn rotate(
        &self,
        token: FencingToken,
        task: Rotate,
        inbox: mpsc::UnboundedReceiver<Orders>,
        reports: &Reports,
    ) -> Result<Infallible, Failure> {
        let slice = self.slices.get(task.hold)?;
        if !slice.is_guest() {
            self.note_epoch(slice.job(), task.epoch);
        }
        let is_this_epoch =
            |it: &Arc<OpenEpoch>| it.number() == task.epoch && Arc::ptr_eq(it.slice(), &slice);
        let earlier = task.carries_on.and_then(|work| match work {
            EarlierWork::OfTask(earlier) => self.epochs.get(earlier).ok(),
            EarlierWork::OfLastLeader => self.unadopted().filter(is_this_epoch),
        });
        if self.unadopted().is_some_and(|it| it.number() <= task.epoch) {
            self.drop_unadopted();
        }
        let epoch = earlier.unwrap_or_else(|| OpenEpoch::new(token, task.epoch, slice));
        let _held = self.epochs.insert(token, epoch.clone());
        tokio::select! {
            biased;
            () = epoch.replaced(token) => {}
            failed = self.take_part(token, &task, &epoch, inbox, reports) => return failed,
        }
        pending().await
    }

    async fn take_part(
        &self,
        token: FencingToken,
        task: &Rotate,
        epoch: &Arc<OpenEpoch>,
        inbox: mpsc::UnboundedReceiver<Orders>,
        reports: &Reports,
    ) -> Result<Infallible, Failure> {
        let &Rotate { plan, threads, buffer_bytes, .. } = task;
        let presence = self.plans.enter(plan, token);
        let turn = epoch.take_turn(token).await;
        epoch.slice().buffer().set_capacity(buffer_bytes);
        let outbox = Outbox::new(token, reports.clone(), task);
        if task.carries_on.is_some() {
            let holdings = epoch.holdings(&turn)?;
            outbox.send_now(|news| news.holdings = Some(holdings));
        }
        let (visits, new_visits) = mpsc::unbounded_channel();
        let rotation = Arc::new(Rotation {
            token,
            plan,
            timeouts: self.timeouts,
            runtime: self.runtime.clone(),
            counters: self.counters.clone(),
            peers: self.peers.clone(),
            epoch: epoch.clone(),
            cores: Cores::new(self.runtime.clone(), threads),
            offers: Semaphore::new((OFFERS_PER_THREAD * threads) as usize),
            unsent: Mutex::default(),
            starts: Semaphore::new(threads as usize + 1),
            router: Mutex::new(Router::new(threads, self.timeouts, self.runtime.now())),
            arrivals: Mutex::default(),
            standing: Watched::default(),
            outbox,
            visits,
            is_stopped: Watched::default(),
            _turn: turn,
        });
        let open = async {
            if !epoch.has_accumulator() {
                let (slice, began) = (epoch.slice().clone(), self.runtime.now());
                let made = self.new_accumulator(token, slice, task.epoch, &task.normalizers);
                epoch.set_accumulator(made.await?);
                let took = self.runtime.now() - began;
                tracing::debug!(target: "stages", ?took, "opened epoch {}", task.epoch);
            }
            Ok(rotation.outbox.send_now_and_then(&*self.runtime, self.timeouts).await)
        };
        tokio::select! {
            biased;
            failed = open => failed,
            never = rotation.outbox.send_counts(&*self.runtime) => Ok(never),
            failed = self.run_visits(&rotation, &presence, inbox, new_visits) => failed,
        }
    }

    /// Takes orders, and gives each visit a task of its own, so that several threads can share the
    /// encrypting of their transfers. It returns when a visit has failed.
    async fn run_visits(
        &self,
        rotation: &Arc<Rotation>,
        presence: &Presence<'_>,
        mut inbox: mpsc::UnboundedReceiver<Orders>,
        mut new_visits: mpsc::UnboundedReceiver<Visit>,
    ) -> Result<Infallible, Failure> {
        let (mut visits, job) = (FuturesUnordered::new(), rotation.epoch.slice().job());
        loop {
            tokio::select! {
                biased;
                Some(ended) = visits.next() => ended?,
                Some(orders) = inbox.recv() => {
                    rotation.take_orders(orders);
                    presence.open_to_hand_offs(rotation);
                }
                Some(visit) = new_visits.recv() => {
                    let (runtime, (done, ended)) = (self.runtime.clone(), tokio::sync::oneshot::channel());
                    let task = self.runtime.spawn(async move {
                        let ended = runtime.isolate(Some(job), visit).await;
                        let _ = done.send(ended.unwrap_or_else(|panic| Err(panic.into())));
                    });
                    visits.push(async move {
                        let _task = task;
                        ended.await.unwrap_or(Ok(()))
                    });
                }
            }
        }
    }
}

impl Rotation {
    fn layout(&self) -> &Layout {
        self.epoch.slice().schedule().layout()
    }

    fn take_orders(self: &Arc<Self>, orders: Orders) {
        let Orders {
            successors,
            to,
            speed,
            thread_seconds,
            most_batch_bytes,
            writers,
            has_more,
            batches,
        } = orders;
        self.epoch.note_plan(self.plan);
        self.router.lock().unwrap().note_orders(successors, thread_seconds);
        self.outbox.note_orders(writers, has_more);
        self.standing
            .change(|it| *it = Standing { serial: it.serial + 1, to, speed, most_batch_bytes });
        self.start(batches);
    }

    /// Has `visit` run until it ends or the rotation is stopped.
    fn add_visit(&self, visit: impl Future<Output = Result<(), Failure>> + Send + 'static) {
        let _ = self.visits.send(visit.boxed());
    }

    /// Sees off a batch that has had its stage. It saves the legs that have ended, and hands on the others.
    async fn see_off(self: &Arc<Self>, mut batch: Batch, staging: outbox::Activity) {
        let ended = batch.split_off(|lap| lap.leg.tiles_left() == 0);
        let saving = self.outbox.note_ended(ended.legs());
        drop(staging);
        let batches = batch.into_pieces(self.standing.lock().most_batch_bytes);
        let hand_offs = join_all(batches.into_iter().map(|batch| self.hand_on(batch)));
        futures::join!(self.save(ended, saving), hand_offs);
    }
}
