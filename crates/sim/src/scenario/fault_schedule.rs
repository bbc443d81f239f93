//! Draws a scenario's faults and their times, and injects them.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{
    Cluster, FaultRates,
    faults::{FAULTS, Fault, LASTING, any_duration, await_target},
    promises,
    random::{self, chance, pick, within},
    sleep, trace,
};

/// Injects one fault while `users` run, and heals it only after every job has finished and
/// answered.
pub async fn one_lasting_fault(cluster: &Cluster, users: impl Future<Output = ()>) {
    let users = users.shared();
    let fault = async {
        let node = await_target(cluster).await;
        trace::count("faults that lasted until the jobs were done");
        let fault = pick(&LASTING);
        let finish = async {
            users.clone().await;
            cluster.finish_jobs().await;
            cluster.await_answers().await;
            if matches!(fault, Fault::EmptyDisk | Fault::UnreadableDisk) {
                // The machine is gone for good, and its copies must be made again without it.
                cluster.settle().await;
            }
        };
        fault.inject(cluster, node, Duration::ZERO, finish).await;
    };
    futures::join!(users.clone(), fault);
}

/// Injects up to eight large faults, which may overlap, on top of small ones. Then heals them all.
pub async fn many_faults(cluster: &Cluster) {
    let sometimes = |most: f64| if chance(0.25) { most * random::fraction() } else { 0.0 };
    // A large cluster sends many more messages in an epoch, so each message must fail less often.
    let per_message = 0.02 / cluster.nodes().len() as f64;
    let fault_rates = FaultRates {
        stall: sometimes(per_message),
        reset: sometimes(per_message),
        flipped_bit: sometimes(per_message),
        replay: sometimes(0.3),
        failed_fsync: sometimes(0.1),
        failed_read: sometimes(0.05),
        unknown_outcome: sometimes(0.2),
        stale_peek: sometimes(0.5),
    };
    trace::note(format_args!("{fault_rates:?}"));
    fault_rates.begin();
    let kinds: Vec<_> = (0..pick(&[1, 2, 3, 8])).map(|_| pick(&FAULTS)).collect();
    let mut active = FuturesUnordered::new();
    for _ in 0..within(1..=8) {
        let node = while_driving(&mut active, await_target(cluster)).await;
        let (fault, name) = pick(&kinds);
        trace::count(name);
        if promises::unfinished_job().is_some() {
            trace::count("faults while a job was running");
        }
        let duration = any_duration();
        active.push(fault.inject(cluster, node, duration, sleep(duration)));
        if chance(0.4) {
            while active.next().await.is_some() {}
        }
    }
    while active.next().await.is_some() {}
    FaultRates::default().begin();
    trace::note(format_args!("everything is healed"));
}

/// Runs `work` to its end, and meanwhile lets the faults that are under way go on.
async fn while_driving<T>(
    faults: &mut FuturesUnordered<impl Future<Output = ()>>,
    work: impl Future<Output = T>,
) -> T {
    let drive = async {
        while faults.next().await.is_some() {}
        std::future::pending().await
    };
    tokio::select! {
        biased;
        never = drive => never,
        value = work => value,
    }
}
