use futures::FutureExt;
use rotamax_algorithm::{Kernel, pack_normalizers, reference};
use rotamax_base::ErrorKind;
use rotamax_runtime::{Responder, Spawned};
use rotamax_wire::{
    EarlierWork, HandOff, Hold, LapPosition, Leg, LegInput, Located, Merge, MergeEnd, News, Object,
    Orders, Pull, Report, Request, Rotate, Spent,
};
use tokio::sync::mpsc;

use super::*;
use crate::{
    reports::{Reports, Unsent},
    testing::{TIMEOUT, TestNode, World, destination, peer, tiny_job, token},
};

const HOLD: FencingToken = FencingToken { term: 1, serial: 100 };
const OPEN: FencingToken = FencingToken { term: 1, serial: 101 };

/// A node that has the tiny job's objects on its disk, and serves other replicas.
struct Replica {
    node: TestNode,
    executor: Arc<SliceExecutor>,
    hold: Hold,
}

/// The leader's end of a [`Rotate`] task. Dropping it releases the task.
struct Task {
    to: rotamax_wire::Destination,
    orders: mpsc::UnboundedSender<Orders>,
    reports: Unsent,
    _work: Spawned,
}

impl Replica {
    async fn new(world: &Arc<World>, name: &str) -> Self {
        let (node, (schedule, block)) = (world.node(name), tiny_job());
        let executor = SliceExecutor::new(&node.shared, &node.store, &node.peers);
        let served = executor.clone();
        world.listen(name, move |connection, request| {
            let executor = served.clone();
            let serve = async move {
                match request {
                    Request::Pull(it) => {
                        executor.serve_pull(Responder::new(connection, &it), it).await
                    }
                    Request::HandOff(it) => {
                        executor.serve_hand_off(Responder::new(connection, &it), it).await
                    }
                    other => panic!("{other:?} was not expected"),
                }
            };
            serve.boxed()
        });
        let hold = Hold {
            paging: None,
            spool: None,
            job: 1,
            schedule: node.put(&schedule.to_bytes()).await,
            slice: BlockRun::new(0..1, 1),
            example_blocks: vec![node.put(block.as_bytes()).await],
            in_memory_of: Vec::new(),
            working_bytes: 1 << 20,
            is_guest: false,
            is_irreplaceable: false,
            stand_ins: Vec::new(),
        };
        Self { node, executor, hold }
    }

    /// Loads the slice, and opens its first epoch under the token `open`.
    async fn open(&self, open: FencingToken) -> (Held<'_, HeldSlice>, Task) {
        (self.executor.hold(HOLD, self.hold.clone()).await.unwrap(), self.rotate(open, None))
    }

    /// Starts a task whose plan has the same name as the task.
    fn rotate(&self, plan: FencingToken, carries_on: Option<EarlierWork>) -> Task {
        let task = Rotate {
            hold: HOLD,
            epoch: 1,
            normalizers: Vec::new(),
            plan,
            carries_on,
            threads: 1,
            buffer_bytes: 1 << 20,
            counting_interval: None,
        };
        let ((orders, inbox), (sender, reports)) = (mpsc::unbounded_channel(), Reports::channel());
        let executor = self.executor.clone();
        let run = async move { panic!("{:?}", executor.rotate(plan, task, inbox, &sender).await) };
        Task { to: self.here(), orders, reports, _work: self.executor.runtime.spawn(run) }
    }

    async fn merge(&self, accumulator: FencingToken, others: &[(&str, FencingToken)]) -> MergeEnd {
        let sources = others.iter().map(|&(name, token)| (peer(name), token)).collect();
        let merge = Merge { accumulator, blocks: 0..1, sources, to: self.here() };
        self.executor.merge(token(3), merge).await.unwrap()
    }

    fn here(&self) -> rotamax_wire::Destination {
        destination(&[&self.node.shared.spec.peer.name], 1)
    }
}

impl Task {
    /// Deals a class block's whole lap to the replica.
    fn deal(&self, class_block: u32, input: LegInput) {
        let leg = Leg {
            number: class_block,
            at: LapPosition { class_block, part: 0, tile: 0 },
            end: 1,
            counts: Vec::from_iter(Some(0..1)),
            saves: true,
            room_bytes: 1,
            tile_seconds: 1.0,
            spent: Spent::default(),
        };
        let orders = Orders {
            successors: Vec::new(),
            to: vec![self.to.clone()],
            speed: 1.0,
            thread_seconds: 1.0,
            most_batch_bytes: 1 << 20,
            writers: OPEN..OPEN,
            has_more: false,
            batches: vec![vec![(leg, input)]],
        };
        self.orders.send(orders).unwrap();
    }

    async fn news(&mut self) -> News {
        let Some(Report::News(_, news)) = self.reports.next().await else { unreachable!() };
        *news
    }

    /// Runs a class block's whole lap, and returns the block that it makes.
    async fn run_lap(&mut self, class_block: u32) -> Object {
        self.deal(class_block, LegInput::Initial);
        loop {
            if let Some((_, result)) = self.news().await.saved.pop() {
                return result.object;
            }
        }
    }
}

#[test]
fn an_epoch_on_two_replicas_gives_the_bits_of_the_reference() {
    let (schedule, block) = tiny_job();
    let initial = vec![schedule.initial_block(0), schedule.initial_block(1)];
    let examples = [schedule.index(0, &block).unwrap()];
    let expected = reference(&schedule, Kernel::fastest(), &examples, initial, |_| Ok(())).unwrap();
    let shard = rotamax_ingest::sections::join(vec![pack_normalizers(&expected.normalizers[0])]);
    World::run(async |world| {
        let (a, b) = (Replica::new(world, "a").await, Replica::new(world, "b").await);
        let (mut on_a, mut on_b) = (a.open(OPEN).await, b.open(token(7)).await);
        let blocks = [on_a.1.run_lap(0).await, on_b.1.run_lap(1).await];
        assert_eq!(blocks, [0, 1].map(|it| Object::of(expected.blocks[it].as_bytes())));
        let end = a.merge(OPEN, &[("a", OPEN), ("b", token(7))]).await;
        let MergeEnd::Merged { normalizers, loss, .. } = end else { panic!("{end:?}") };
        assert_eq!((normalizers, schedule.mean_loss(loss)), (Object::of(&shard), expected.loss));
    });
}

#[test]
fn a_merge_refuses_mass_that_is_missing_or_counted_twice() {
    World::run(async |world| {
        let replica = Replica::new(world, "a").await;
        let (_slice, mut task) = replica.open(OPEN).await;
        for problem in ["class block 1 was not counted", "class block 0 was counted twice"] {
            task.run_lap(0).await;
            let end = replica.merge(OPEN, &[]).await;
            assert!(matches!(&end, MergeEnd::Miscounted(why) if why.contains(problem)), "{end:?}");
        }
    });
}

#[test]
fn what_a_released_task_has_made_can_be_neither_read_nor_added_to() {
    World::run(async |world| {
        let (replica, other) = (Replica::new(world, "a").await, world.node("b"));
        let (_slice, mut task) = replica.open(OPEN).await;
        task.run_lap(0).await;
        let refusals = async || {
            let mass = Pull::Mass { accumulator: OPEN, blocks: 0..1 };
            let pulled = other.peers.pull(&peer("a"), mass).await.err().map(|it| it.error);
            let offer = HandOff {
                plan: OPEN,
                legs: Vec::new(),
                manner: rotamax_wire::Manner::Asks,
                is_local: false,
            };
            let offered = other.peers.dialer().open(&peer("a"), offer).await.err();
            [pulled, offered].map(|error| error.map(|it| it.kind))
        };
        assert_eq!(refusals().await, [None; 2]);
        drop(task);
        world.runtime.sleep(TIMEOUT).await;
        assert_eq!(refusals().await, [Some(ErrorKind::Fenced); 2]);
        assert_eq!(replica.node.shared.counters.totals().rejections, 2);
    });
}

/// It would be so quick that the nodes which do use their links would be taken for stragglers.
#[test]
fn a_hand_off_within_a_machine_is_no_measure_of_its_link() {
    World::run(async |world| {
        let (replica, other) = (Replica::new(world, "a").await, world.node("b"));
        let (_slice, mut task) = replica.open(OPEN).await;
        task.run_lap(0).await;
        let block = vec![0; 1 << 18];
        for (number, is_local) in [(7, true), (8, false)] {
            let at = LapPosition { class_block: 1, part: 0, tile: 1 };
            let (counts, spent) = Default::default();
            let leg = Leg {
                number,
                at,
                end: 1,
                counts,
                saves: false,
                room_bytes: 1,
                tile_seconds: 1.0,
                spent,
            };
            let (legs, manner) = (vec![(leg, block.len() as u64)], rotamax_wire::Manner::Sends);
            let offer = HandOff { plan: OPEN, legs, manner, is_local };
            other.peers.dialer().call_with_bytes(&peer("a"), offer, &[&block]).await.unwrap();
            let received = replica.node.shared.counters.totals().receiving;
            assert_eq!(received.amount == 0.0, is_local);
        }
    });
}

#[test]
fn a_leg_that_cannot_get_its_input_is_returned_and_leaves_the_accumulator_usable() {
    World::run(async |world| {
        let replica = Replica::new(world, "a").await;
        let (_slice, mut task) = replica.open(OPEN).await;
        let input = Located { object: Object::of(b"block"), storage_nodes: vec![peer("down")] };
        task.deal(0, LegInput::Stored(input));
        let News { returned, faults, .. } = task.news().await;
        assert_eq!((returned.len(), faults[0].peer.as_deref()), (1, Some("down")));
        task.run_lap(0).await;
        task.run_lap(1).await;
        assert!(matches!(replica.merge(OPEN, &[]).await, MergeEnd::Merged { .. }));
    });
}

#[test]
fn a_new_leader_s_task_gets_the_mass_and_the_results_unless_their_memory_was_needed() {
    for needs_memory in [false, true] {
        World::run(async |world| {
            let mut replica = Replica::new(world, "a").await;
            let memory = replica.node.shared.memory.clone();
            let most_bytes =
                (20..).map(|bits| 1 << bits).take_while(|&it| memory.can_hold(it)).last();
            replica.hold.working_bytes = most_bytes.unwrap();
            let (slice, mut task) = replica.open(OPEN).await;
            let block = task.run_lap(0).await;
            replica.executor.keep_for_adoption();
            drop((slice, task));
            world.runtime.sleep(TIMEOUT).await;
            if needs_memory {
                memory.permit(replica.hold.working_bytes).await.unwrap();
            }

            let _slice = replica.executor.hold(HOLD, replica.hold.clone()).await.unwrap();
            let later = FencingToken { term: 2, serial: 1 };
            let mut task = replica.rotate(later, Some(EarlierWork::OfLastLeader));
            let holdings = task.news().await.holdings.unwrap();
            let saved = holdings.saved.first().map(|it| it.object);
            assert_eq!(holdings.plan.zip(saved), (!needs_memory).then_some((OPEN, block)));
            task.run_lap(1).await;
            let is_merged = matches!(replica.merge(later, &[]).await, MergeEnd::Merged { .. });
            assert_eq!([is_merged, !holdings.counted.is_empty()], [!needs_memory; 2]);
        });
    }
}

#[test]
fn an_example_block_with_no_stored_copy_comes_from_the_cache_of_another_replica() {
    World::run(async |world| {
        let (a, mut b) = (Replica::new(world, "a").await, Replica::new(world, "b").await);
        drop(a.open(OPEN).await);
        let block = &mut b.hold.example_blocks[0];
        b.node.store.remove(&[b.node.store.find(block.object.digest).unwrap().number]);
        assert!(b.executor.hold(HOLD, b.hold.clone()).await.is_err());
        b.hold.in_memory_of = vec![(peer("a"), b.hold.slice)];
        let (mut on_a, mut on_b) = (a.open(OPEN).await, b.open(OPEN).await);
        assert_eq!(on_a.1.run_lap(0).await, on_b.1.run_lap(0).await);
    });
}
