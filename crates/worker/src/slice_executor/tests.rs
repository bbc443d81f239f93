use futures::FutureExt;
use rotamax_algorithm::{Kernel, pack_normalizers, reference};
use rotamax_base::ErrorKind;
use rotamax_runtime::Responder;
use rotamax_wire::{
    Hold, LapTiles, Merge, MergeEnd, Object, Open, Pull, Request, Stage, StageEnd, StageInput,
};

use super::*;
use crate::testing::{TestNode, World, destination, peer, tiny_job, token};

const HOLD: FencingToken = FencingToken { term: 1, serial: 100 };
const OPEN: FencingToken = FencingToken { term: 1, serial: 101 };

/// A node that has the tiny job's objects on its disk, and serves pulls.
struct Replica {
    node: TestNode,
    executor: Arc<SliceExecutor>,
    hold: Hold,
}

impl Replica {
    async fn new(world: &Arc<World>, name: &str) -> Self {
        let (node, (schedule, block)) = (world.node(name), tiny_job());
        let executor = SliceExecutor::new(&node.shared, &node.store, &node.peers);
        let served = executor.clone();
        world.listen(name, move |connection, request| {
            let (Request::Pull(it), executor) = (request, served.clone()) else { unreachable!() };
            async move { executor.serve_pull(Responder::new(connection, &it), it).await }.boxed()
        });
        let hold = Hold {
            job: 1,
            schedule: node.put(&schedule.to_bytes()).await,
            slice: BlockRun::new(0..1, 1),
            example_blocks: vec![node.put(block.as_bytes()).await],
            in_memory_of: Vec::new(),
            working_bytes: 1 << 20,
        };
        Self { node, executor, hold }
    }

    /// Loads the slice, and opens its first epoch under the token `open`.
    async fn open(&self, open: FencingToken) -> (Held<'_, HeldSlice>, Held<'_, Accumulator>) {
        let slice = self.executor.hold(HOLD, self.hold.clone()).await.unwrap();
        let task = Open { hold: HOLD, epoch: 1, normalizers: Vec::new() };
        (slice, self.executor.open_epoch(open, task).await.unwrap())
    }

    /// Runs a class block's whole lap, and returns the block that it makes.
    async fn run_lap(&self, accumulator: FencingToken, class_block: u32) -> Object {
        let _output =
            self.executor.run_stage(token(1), lap(accumulator, class_block)).await.unwrap();
        self.executor.save_output(token(2), token(1), &[self.here()]).await.unwrap()[0]
    }

    async fn merge(&self, others: &[(&str, FencingToken)]) -> MergeEnd {
        let sources = others.iter().map(|&(name, token)| (peer(name), token)).collect();
        let merge = Merge { accumulator: OPEN, blocks: 0..1, sources, to: self.here() };
        self.executor.merge(token(3), merge).await.unwrap()
    }

    fn here(&self) -> rotamax_wire::Destination {
        destination(&[&self.node.shared.spec.peer.name], 1)
    }
}

fn lap(accumulator: FencingToken, class_block: u32) -> Stage {
    Stage {
        accumulator,
        laps: vec![LapTiles { class_block, part: 0, first: 0, count: 1 }],
        counts: true,
        capacity_bytes: 1 << 20,
        input: StageInput::Initial,
        priority: 0,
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
        let _held = (a.open(OPEN).await, b.open(token(7)).await);
        let blocks = [a.run_lap(OPEN, 0).await, b.run_lap(token(7), 1).await];
        assert_eq!(blocks, [0, 1].map(|it| Object::of(expected.blocks[it].as_bytes())));
        let end = a.merge(&[("a", OPEN), ("b", token(7))]).await;
        let MergeEnd::Merged { normalizers, loss } = end else { panic!("{end:?}") };
        assert_eq!((normalizers, schedule.mean_loss(loss)), (Object::of(&shard), expected.loss));
    });
}

#[test]
fn a_merge_refuses_mass_that_is_missing_or_counted_twice() {
    World::run(async |world| {
        let replica = Replica::new(world, "a").await;
        let _held = replica.open(OPEN).await;
        for problem in ["class block 1 was not counted", "class block 0 was counted twice"] {
            replica.run_lap(OPEN, 0).await;
            let end = replica.merge(&[]).await;
            assert!(matches!(&end, MergeEnd::Miscounted(why) if why.contains(problem)), "{end:?}");
        }
    });
}

#[test]
fn what_a_released_task_has_made_can_be_neither_read_nor_added_to() {
    World::run(async |world| {
        let (replica, puller) = (Replica::new(world, "a").await, world.node("b"));
        let held = replica.open(OPEN).await;
        let output = replica.executor.run_stage(token(1), lap(OPEN, 0)).await.unwrap();
        let pull = async |what| {
            puller.peers.pull_all(&peer("a"), what).await.err().map(|it| it.error.kind)
        };
        let mass = Pull::Mass { accumulator: OPEN, blocks: 0..1 };
        assert_eq!([pull(Pull::Output(token(1))).await, pull(mass.clone()).await], [None; 2]);

        // This stage has found its accumulator, but has not yet been given a thread.
        let mut late = Box::pin(replica.executor.run_stage(token(2), lap(OPEN, 1)));
        assert!((&mut late).now_or_never().is_none());
        drop((held, output));
        assert_eq!(late.await.err().unwrap().error.kind, ErrorKind::Fenced);
        let refusals = [pull(Pull::Output(token(1))).await, pull(mass).await];
        assert_eq!(refusals, [Some(ErrorKind::Fenced); 2]);
        assert_eq!(replica.node.shared.counters.totals().rejections, 2);
    });
}

#[test]
fn a_stage_that_cannot_get_its_input_leaves_the_accumulator_usable() {
    World::run(async |world| {
        let replica = Replica::new(world, "a").await;
        let _held = replica.open(OPEN).await;
        let input = StageInput::Output { from: peer("down"), stage: token(9) };
        let (end, _) =
            replica.executor.run_stage(token(1), Stage { input, ..lap(OPEN, 0) }).await.unwrap();
        assert!(matches!(end, StageEnd::NotStarted(it) if it.peer.as_deref() == Some("down")));
        replica.run_lap(OPEN, 0).await;
        replica.run_lap(OPEN, 1).await;
        assert!(matches!(replica.merge(&[]).await, MergeEnd::Merged { .. }));
    });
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
        let _held = (a.open(OPEN).await, b.open(OPEN).await);
        assert_eq!(a.run_lap(OPEN, 0).await, b.run_lap(OPEN, 0).await);
    });
}
