//! Callers that are slow, or that run another version.

use futures::future::join_all;
use rotamax_base::FormatVersion;
use rotamax_runtime::{LONGEST_WAIT, PIECE_BYTES};
use rotamax_sim::{now, sleep};
use rotamax_wire::{
    Ask, Durability, ListJobs, Object, Origin, Pin, Request, Timeouts, WriteObject,
    versions::PROTOCOL,
};

use crate::*;

#[test]
fn a_caller_with_another_version_is_told_both() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(2)).await;
        let mut connection = cluster.dial(0, FormatVersion::new("", 77)).await.unwrap();
        let request = Request::Ask(Ask::new(ListJobs));
        connection.sender.send(&request).await.unwrap();
        let refusal = connection.await_reply::<()>().await.unwrap().unwrap_err().message;
        assert!(refusal.contains("found version 77 of the network protocol"), "{refusal}");
        assert!(refusal.contains(&format!("uses version {}", PROTOCOL.number())), "{refusal}");
    });
}

/// Starts an upload, and sends it just fast enough not to be timed out.
async fn upload_slowly(cluster: &Cluster, node: usize) -> rotamax_base::Result<()> {
    let object = Object { digest: Digest::default(), bytes: 400 * PIECE_BYTES as u64 };
    let request = Request::WriteObject(WriteObject {
        object,
        durability: Durability::Fsynced,
        pin: Pin::Upload(1),
        sender: Origin::Unstated,
    });
    let mut connection = cluster.dial(node, PROTOCOL).await?;
    connection.sender.send(&request).await?;
    connection.await_reply::<()>().await??;
    for _ in 0..400 {
        connection.sender.send_bytes(&[0; PIECE_BYTES]).await?;
        sleep(seconds(2)).await;
    }
    Ok(())
}

#[test]
fn slow_uploads_do_not_hold_up_training() {
    let regression_test = async {
        let (cluster, job) = start_job(NodePlan::large(2), JobPlan::default()).await;
        let uploads = Box::pin(join_all((0..20).map(|n| upload_slowly(&cluster, n % 2))));
        let began = now();
        futures::future::select(uploads, Box::pin(assert_finishes(&cluster, job))).await;
        assert!(now() - began < seconds(30));
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_peer_that_only_says_wait_is_given_up_on() {
    let regression_test = async {
        let cluster = Cluster::start(NodePlan::large(2)).await;
        let uploads = Box::pin(join_all((0..8).map(|_| upload_slowly(&cluster, 0))));
        let one_too_many = Box::pin(async {
            sleep(seconds(1)).await;
            upload_slowly(&cluster, 0).await.unwrap_err()
        });
        let began = now();
        let futures::future::Either::Right((error, _)) =
            futures::future::select(uploads, one_too_many).await
        else {
            panic!("it waited until the others had finished")
        };
        assert!(error.message.contains("has not replied"), "{error}");
        assert!(now() - began > LONGEST_WAIT);
    };
    simulate(0, regression_test).assert_clean();
}

/// Has every node fall silent for `silence`, between the opening of a model and a query to it.
async fn query_through_a_silence(timeouts: Timeouts, silence: Duration) -> (bool, Duration) {
    let cluster = Cluster::start_with(NodePlan::large(2), timeouts).await;
    let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
    assert_finishes(&cluster, job).await;
    let query = async {
        let began = now() + seconds(2);
        let answer = cluster.query(ModelName { job, epoch: None }, seconds(2)).await;
        (answer.is_ok(), now() - began)
    };
    let pause = async {
        sleep(Duration::from_millis(1900)).await;
        cluster.pause(0, cluster.pause(1, sleep(silence))).await
    };
    futures::join!(query, pause).0
}

#[test]
fn a_query_waits_for_nodes_that_are_silent_for_less_than_their_failure_timeout() {
    on_many_seeds(|| async {
        let (failure_timeout, etcd_lease) = (seconds(10), seconds(10));
        let timeouts = Timeouts { failure_timeout, etcd_lease, ..Timeouts::default() };
        let (is_answered, took) = query_through_a_silence(timeouts, seconds(9)).await;
        assert!(is_answered && took > seconds(8), "it ended after {took:?}");
    });
}

#[test]
fn with_the_default_timeouts_a_query_to_silent_nodes_fails_within_five_seconds() {
    on_many_seeds(|| async {
        let (is_answered, took) = query_through_a_silence(Timeouts::default(), seconds(9)).await;
        assert!(!is_answered && took < seconds(5), "it ended after {took:?}");
    });
}

#[test]
fn an_admitted_job_outlasts_ten_minutes_in_which_links_flip_bits() {
    let regression_test = async {
        let plan = JobPlan { classes: 100, block_width: 1, epochs: 3, ..JobPlan::default() };
        let (cluster, job) = start_job(nodes_for_slices(4, &plan, 4), plan).await;
        first_commit(job).await;
        rotamax_sim::FaultRates { flipped_bit: 0.02, ..Default::default() }.begin();
        sleep(seconds(600)).await;
        rotamax_sim::FaultRates::default().begin();
        assert_finishes(&cluster, job).await;
    };
    simulate(0, regression_test).assert_clean();
}
