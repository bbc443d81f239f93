//! The records are in a store of objects. Every verdict of the log is checked too.

use futures::future::join_all;
use rotamax_runtime::{Compare, Operation, Transaction};
use rotamax_sim::{
    FaultRates, count_of, etcd, network,
    record_store::{self, Capacity},
};
use rotamax_wire::AdminChange;
use rotamax_worker::LEADER_KEY;

use crate::*;

async fn start_on_a_store(nodes: usize) -> Cluster {
    record_store::choose(nodes as u32, Duration::from_millis(50));
    Cluster::start(NodePlan::large(nodes)).await
}

#[test]
fn a_leader_wakes_after_the_entries_that_follow_its_last_have_been_removed() {
    on_many_seeds(|| async {
        let cluster = start_on_a_store(4).await;
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        cluster.settle().await;
        let leader = cluster.leader().await;
        let move_on = async {
            let removed = count_of("record log: entries removed");
            while count_of("record log: entries removed") < removed + 30 {
                let _ = cluster.status(job).await;
                // Only a change makes an entry.
                let _ = cluster.client.change(AdminChange::SetExpiry(Some(1 << 30))).await;
            }
        };
        cluster.pause(leader, move_on).await;
        assert_ne!(cluster.leader().await, leader);
        assert_finishes(&cluster, job).await;
        cluster.settle().await;
        assert!(record_store::object_count() < 40, "the log is not kept short");
    });
}

/// Takes the lead from whoever has it, writes for a while, falls silent, and writes again without a look at
/// the log. A real leader does that only if it wakes in the middle of a transaction.
async fn lead_carelessly(node: usize) {
    const PREFIX: &str = "rotamax/unreached/";
    let (log, leader) = (record_store::lone_client(node), || LEADER_KEY.to_owned());
    for round in 0..10 {
        let lease = log.grant(3).await.ok();
        let then = vec![
            Operation::Delete { key: leader() },
            Operation::Put { key: leader(), value: vec![node as u8], lease },
        ];
        let Ok(won) = log.transact(Transaction { when: Vec::new(), then }).await else { continue };
        for step in 0..20 {
            let key = format!("{PREFIX}{}", (7 * step + round) % 23);
            let change = match step % 4 {
                0 => Operation::Delete { key },
                _ => Operation::Put { key, value: vec![node as u8; 50 * step], lease: None },
            };
            let read = Operation::Read { prefix: format!("{PREFIX}{}", ["", "1", "2"][step % 3]) };
            let when = vec![Compare::CreatedAt { key: leader(), revision: won.revision }];
            let _ = log.transact(Transaction { when, then: vec![change, read] }).await;
            if step == 17 {
                sleep(seconds(10 + 7 * node as u64)).await;
            }
        }
    }
}

#[test]
fn no_entry_is_confirmed_whose_number_has_been_used_before() {
    on_many_seeds(|| async {
        record_store::choose(3, Duration::from_millis(10));
        FaultRates { unknown_outcome: 0.01, ..FaultRates::default() }.begin();
        join_all((0..3).map(lead_carelessly)).await;
        assert!(count_of("record log: numbers used again") > 0);
        assert!(count_of("record log: verdicts checked") > 300);
    });
}

#[test]
fn a_job_outlives_all_its_machines() {
    on_many_seeds(|| async {
        let cluster = start_on_a_store(4).await;
        let plan = JobPlan { epochs: 4, ..JobPlan::default() }.prepare();
        let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
        first_commit(job).await;
        for node in cluster.nodes() {
            cluster.lose_power(node);
            disk::replace(node, Default::default());
        }
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_thousand_nodes_replace_a_silent_leader_with_few_requests() {
    replace_the_leader_of_a_thousand(false, 8_000);
}

#[test]
fn a_thousand_nodes_of_a_run_need_even_fewer() {
    replace_the_leader_of_a_thousand(true, 2_000);
}

fn replace_the_leader_of_a_thousand(is_run: bool, most_requests: u64) {
    let test = async move {
        record_store::choose(1000, Duration::from_millis(50));
        if is_run {
            record_store::keep_backups();
        }
        let cluster = Cluster::start(NodePlan::large(1000)).await;
        sleep(seconds(10)).await;
        let counts = || ["record log: requests", "record log: conflicts"].map(count_of);
        let at_first = counts();
        sleep(seconds(10)).await;
        let (before, began, leader) = (counts(), now(), cluster.leader().await);
        assert!(before[0] - at_first[0] < 200, "{at_first:?} {before:?}");
        cluster.lose_power(leader);
        as_soon_as("another leads", async || etcd::leader().is_some_and(|it| it.0 != leader)).await;
        let elected = now() - began;
        eventually("the others have joined it", async || {
            let view = cluster.client.cluster().await;
            view.is_ok_and(|view| view.nodes.iter().filter(|it| it.up).count() == 999)
        })
        .await;
        let [requests, conflicts] = [0, 1].map(|it| counts()[it] - before[it]);
        let joined = now() - began;
        println!("idle: {} requests; elected after {elected:?}", before[0] - at_first[0]);
        println!("joined after {joined:?}: {requests} requests, {conflicts} conflicts");
        assert!(joined < seconds(20) && requests < most_requests && conflicts < 50);
    };
    simulate(0, test).assert_clean();
}

async fn await_all(cluster: &Cluster, nodes: usize) {
    eventually("all have joined the leader", async || {
        let view = cluster.client.cluster().await;
        view.is_ok_and(|view| view.nodes.iter().filter(|it| it.up).count() == nodes)
    })
    .await;
}

/// A store that serves 200 requests a second, or lists 2,000 names.
const SMALL_STORE: Capacity =
    Capacity { request: Duration::from_millis(5), name: Duration::from_micros(500) };

#[test]
fn a_crowd_that_loses_its_leader_in_a_slow_spell_does_not_bury_its_store() {
    let test = async {
        let cluster = start_on_a_store(300).await;
        await_all(&cluster, 300).await;
        let leader = cluster.leader().await;
        record_store::set_capacity(SMALL_STORE);
        record_store::occupy(seconds(15));
        cluster.lose_power(leader);
        sleep(seconds(60)).await;
        assert!(record_store::backlog() < seconds(1), "{:?} of work", record_store::backlog());
        assert!(etcd::leader().is_some_and(|it| it.0 != leader));
        await_all(&cluster, 299).await;
    };
    simulate(0, test).assert_clean();
}

#[test]
fn a_leader_keeps_its_term_while_the_store_is_slow_for_everyone() {
    on_many_seeds(|| async {
        let cluster = start_on_a_store(4).await;
        let job =
            cluster.submit(&JobPlan { epochs: 6, ..JobPlan::default() }.prepare()).await.unwrap();
        first_commit(job).await;
        let before = etcd::leader();
        record_store::occupy(seconds(40));
        sleep(seconds(45)).await;
        assert_finishes(&cluster, job).await;
        assert_eq!(etcd::leader(), before);
    });
}

#[test]
fn a_leader_that_alone_is_cut_off_from_the_store_gives_way() {
    on_many_seeds(|| async {
        let cluster = start_on_a_store(4).await;
        await_all(&cluster, 4).await;
        let leader = cluster.leader().await;
        let _cut = network::cut(&[leader], &[network::ETCD]);
        sleep(seconds(15)).await;
        assert!(etcd::leader().is_some_and(|it| it.0 != leader));
    });
}
