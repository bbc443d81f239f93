//! Many requests about one job at once.

use futures::{FutureExt, future::join_all};
use rotamax_wire::{GetHistory, GetJob, KeepJob, Until, WaitForJob};

use crate::*;

fn tiny_job(epochs: u32) -> JobPlan {
    JobPlan { rows: 20, classes: 2, parts: 1, epochs, ..JobPlan::default() }
}

#[test]
fn a_long_history_is_sent_only_to_a_request_that_says_how_long_it_is() {
    let regression_test = async {
        let (cluster, job) = start_job(NodePlan::large(3), tiny_job(200)).await;
        let (client, until) = (&cluster.client, Until::Ended);
        let whole = [
            client.wait(job, until, |_| ()).await,
            client.job(job).await,
            client.keep(job, true).await,
        ];
        assert_eq!(whole.map(|view| view.unwrap().epochs.len()), [200; 3]);
        let short = [
            client.ask(WaitForJob { job, until, within: Duration::ZERO }).await,
            client.ask(GetJob { job }).await,
            client.ask(KeepJob { job, kept: true }).await,
            client.ask(GetHistory { job, most_epochs: 199 }).await,
        ];
        assert_eq!(short.map(|view| view.unwrap().epochs.len()), [1; 4]);
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn queries_are_not_held_up_by_their_users_waits_or_loops_of_status() {
    let regression_test = |is_waiting: bool| async move {
        let (cluster, job) = start_job(NodePlan::large(3), tiny_job(1000)).await;
        eventually("the model's view is long", async || counter(job) >= 100).await;
        rotamax_sim::set_latency(Duration::from_millis(100));
        let look = async |_| loop {
            let _ = match is_waiting {
                true => cluster.client.wait(job, Until::Ended, |_| ()).await,
                false => cluster.client.job(job).await,
            };
        };
        let queries = async {
            sleep(seconds(5)).await;
            for _ in 0..3 {
                let began = now();
                query(&cluster, job).await.unwrap();
                if is_waiting {
                    cluster.client.job(job).await.unwrap();
                }
                assert!(now() - began < seconds(6), "it took {:?}", now() - began);
            }
        };
        select(pin!(queries), pin!(join_all((0..100).map(look)).map(drop))).await;
    };
    for is_waiting in [true, false] {
        (0..3).for_each(|seed| simulate(seed, regression_test(is_waiting)).assert_clean());
    }
}

#[test]
fn a_request_does_not_time_out_while_earlier_answers_keep_its_place() {
    let regression_test = async {
        let (cluster, job) = start_job(NodePlan::large(2), tiny_job(500)).await;
        cluster.client.wait(job, Until::Ended, |_| ()).await.unwrap();
        let (slow, began) = (cluster.over_slow_link(64 << 10), now());
        for listed in join_all((0..40).map(|_| slow.client.jobs())).await {
            assert_eq!(listed.unwrap().len(), 1);
        }
        assert!(now() - began > seconds(25), "it took only {:?}", now() - began);
    };
    simulate(0, regression_test).assert_clean();
}
