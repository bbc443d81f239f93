//! Which faults a seed draws, and when.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{
    Cluster, FaultRates,
    faults::{FAULTS, Fault, LASTING, any_duration, take_aim},
    promises,
    random::{self, chance, pick, within},
    sleep, trace,
};

pub async fn outlast(cluster: &Cluster, users: impl Future<Output = ()>) {
    let users = users.shared();
    let fault = async {
        let node = take_aim(cluster).await;
        trace::count("faults that lasted until the jobs were done");
        let fault = pick(&LASTING);
        let finish = async {
            users.clone().await;
            cluster.finish_jobs().await;
            cluster.hear_from_every_job().await;
            if fault == Fault::EmptyDisk {
                // The machine is gone for good, and its copies must be made again without it.
                cluster.come_to_rest().await;
            }
        };
        fault.strike(cluster, node, Duration::ZERO, finish).await;
    };
    futures::join!(users.clone(), fault);
}

pub async fn storm(cluster: &Cluster) {
    let sometimes = |most: f64| if chance(0.25) { most * random::fraction() } else { 0.0 };
    // A large cluster sends many more messages in an epoch, so it can bear fewer faults in each.
    let per_message = 0.02 / cluster.nodes().len() as f64;
    let fault_rates = FaultRates {
        stall: sometimes(per_message),
        reset: sometimes(per_message),
        flipped_bit: sometimes(per_message),
        replay: sometimes(0.3),
        failed_fsync: sometimes(0.1),
        unknown_outcome: sometimes(0.2),
        stale_peek: sometimes(0.5),
    };
    trace::note(format_args!("{fault_rates:?}"));
    fault_rates.begin();
    let kinds: Vec<_> = (0..pick(&[1, 2, 3, 8])).map(|_| pick(&FAULTS)).collect();
    let mut striking = FuturesUnordered::new();
    for _ in 0..within(1..=8) {
        let node = while_driving(&mut striking, take_aim(cluster)).await;
        let (fault, name) = pick(&kinds);
        trace::count(name);
        if promises::unfinished_job().is_some() {
            trace::count("faults while a job was running");
        }
        let duration = any_duration();
        striking.push(fault.strike(cluster, node, duration, sleep(duration)));
        if chance(0.4) {
            while striking.next().await.is_some() {}
        }
    }
    while striking.next().await.is_some() {}
    FaultRates::default().begin();
    trace::note(format_args!("everything is healed"));
}

/// Runs `work`, and meanwhile the faults that are under way.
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
