//! A whole run drawn from a seed: a cluster, its users and its faults, and then a demand that
//! everything come right.
//!
//! Each seed uses only some kinds of fault. With all of them at once, the harshest would hide the
//! rest.

use std::{rc::Rc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rotamax_client::ModelName;
use rotamax_protocol::{JobId, Source, plan::Footprint};
use tempfile::TempDir;

use crate::{
    Cluster, JobPlan, NodePlan, Run, TinyJob, Weather,
    diary::{self, require},
    faults::{FAULTS, take_aim},
    promises::records,
    random::{self, below, chance, pick, within},
    simulate,
    world::{self, executor::sleep},
};

pub fn run_seed(seed: u64) -> Run {
    simulate(seed, async {
        let nodes = match below(200) {
            0 => within(17..=60),
            1..=20 => within(7..=16),
            _ => within(2..=6),
        };
        play(nodes as usize).await
    })
}

pub fn run_seed_on(nodes: usize, seed: u64) -> Run {
    simulate(seed, play(nodes))
}

async fn play(nodes: usize) {
    let hosts = if chance(0.25) { within(2..=nodes as u32) as usize } else { nodes };
    let jobs = draw_jobs(nodes, hosts);
    let plans = draw_nodes(nodes, hosts, &jobs);
    world::set_latency(Duration::from_millis(pick(&[1, 5, 40])));
    diary::note(format_args!("{:#?}\n{plans:?}", Vec::from_iter(jobs.iter().map(|job| &job.plan))));
    let cluster = Cluster::start(plans).await;
    let is_calm = chance(0.02);
    let files = Files::default();
    let users = join_all(jobs.iter().map(|job| use_cluster(&cluster, job, &files)));
    if is_calm {
        users.await;
        let refused = diary::count_of("jobs: refused") + diary::count_of("submissions that failed");
        require!(refused == 0, "promise 5: a job that fits was turned away in calm weather");
    } else {
        futures::join!(users, make_trouble(&cluster));
    }
    if chance(0.005) { cluster.come_to_a_long_rest().await } else { cluster.come_to_rest().await }
}

fn draw_jobs(nodes: usize, hosts: usize) -> Vec<Rc<TinyJob>> {
    let nodes = nodes as u32;
    let draw = || JobPlan {
        data_seed: random::bits(),
        rows: within(8..=(24 * nodes).min(768)).max(nodes),
        classes: within(2..=(3 * nodes).max(12)).max(nodes / 2),
        parts: pick(&[1, 1, 2, 3, 1 + nodes / 2]),
        seed: random::bits(),
        epochs: if nodes > 100 { 2 } else { within(1..=4) },
        block_width: pick(&[1, 2, 4]),
        rings: chance(0.3).then(|| within(1..=nodes.min(3))),
        replicas: if hosts > 2 && chance(0.15) { 3 } else { 2 },
        keep_epochs: chance(0.25),
        user: pick(&["ada", "bo"]),
    };
    let mut plans = vec![draw()];
    for _ in 0..pick(&[0, 0, 0, 1, 1, 2]) {
        // The same job again stores the same hashes, so one's clean-up races with the other's saves.
        let JobPlan { data_seed, rows, classes, parts, .. } = plans[0];
        plans.push(match below(3) {
            0 => plans[0].clone(),
            1 => JobPlan { data_seed, rows, classes, parts, ..draw() },
            _ => draw(),
        });
    }
    plans.into_iter().map(JobPlan::prepare).collect()
}

fn draw_nodes(count: usize, hosts: usize, jobs: &[Rc<TinyJob>]) -> Vec<NodePlan> {
    let (zones, threads) = (pick(&[0, 0, 2, 3]), pick(&[1, 1, 2, 4]));
    let (is_uneven, skew) = (chance(0.3), pick(&[0.0, 0.01, 0.3]));
    let longest_work = Duration::from_millis(pick(&[2, 30, 30, 150]));
    let mut plans = NodePlan::roomy(count);
    for (index, plan) in plans.iter_mut().enumerate() {
        plan.host = index % hosts;
        plan.zone = plan.host.checked_rem(zones);
        plan.threads = if is_uneven { within(1..=4) } else { threads };
        plan.clock_rate = 1.0 + skew * (2.0 * random::fraction() - 1.0);
        plan.longest_work = longest_work * if is_uneven { pick(&[1, 1, 1, 5]) } else { 1 };
    }
    if chance(0.7) {
        squeeze(&mut plans, jobs, is_uneven);
    }
    plans
}

/// Gives the nodes the least memory with which some of them can hold any of the jobs.
fn squeeze(plans: &mut [NodePlan], jobs: &[Rc<TinyJob>], is_uneven: bool) {
    let ring_length = within(1..=plans.len() as u32).max(within(1..=plans.len() as u32)) as usize;
    let mut least = NodePlan { seat_bytes: 256, ..plans[0].clone() };
    for job in jobs {
        let members = ring_length.min(plans.len() / job.plan.rings.unwrap_or(1) as usize);
        let fits = |footprint: &Footprint, plan: &NodePlan| {
            footprint.ring_length(std::iter::repeat_n(plan.memory_bytes(), members)).is_some()
        };
        while !fits(&job.footprint, &least) || !fits(&job.needs.footprint, &least) {
            least.seat_bytes += 16;
        }
    }
    for plan in plans {
        plan.seat_bytes = least.seat_bytes * if is_uneven { pick(&[2, 2, 3, 6]) } else { 2 } / 2;
    }
}

async fn make_trouble(cluster: &Cluster) {
    let sometimes = |most: f64| if chance(0.25) { most * random::fraction() } else { 0.0 };
    // A ring is dropped whole after any fault, so a large one can bear few per message.
    let per_message = 0.02 / cluster.nodes().len() as f64;
    let weather = Weather {
        stall: sometimes(per_message),
        reset: sometimes(per_message),
        flipped_bit: sometimes(per_message),
        replay: sometimes(0.3),
        failed_fsync: sometimes(0.1),
        unknown_outcome: sometimes(0.2),
        stale_peek: sometimes(0.5),
    };
    diary::note(format_args!("{weather:?}"));
    weather.begin();
    let kinds: Vec<_> = (0..pick(&[1, 2, 3, 8])).map(|_| pick(&FAULTS)).collect();
    let mut striking = FuturesUnordered::new();
    for _ in 0..within(1..=8) {
        let node = while_driving(&mut striking, take_aim(cluster)).await;
        let (fault, name) = pick(&kinds);
        diary::count(name);
        if crate::promises::unfinished_job().is_some() {
            diary::count("faults while a job was running");
        }
        striking.push(fault.strike(cluster, node));
        if chance(0.4) {
            while striking.next().await.is_some() {}
        }
    }
    while striking.next().await.is_some() {}
    Weather::default().begin();
    diary::note(format_args!("everything is healed"));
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

/// Real files, for the jobs whose nodes read their data for themselves.
#[derive(Default)]
struct Files(std::cell::RefCell<Vec<TempDir>>);

impl Files {
    fn share(&self, job: &TinyJob) -> Source {
        let folder = TempDir::new().expect("there is a temporary folder");
        for (name, text) in &job.parts {
            std::fs::write(folder.path().join(name), text).expect("it has room");
        }
        let path = folder.path().to_string_lossy().into_owned();
        self.0.borrow_mut().push(folder);
        Source::Shared(vec![path])
    }
}

async fn use_cluster(cluster: &Cluster, job: &TinyJob, files: &Files) {
    if job.submission.name.as_deref() != Some("0") {
        sleep(random::up_to_seconds(8)).await;
    }
    let has_the_data =
        |id: &JobId| records(*id).is_some_and(|it| it.data.is_some() && it.job.parts == job.parts);
    let submitted = match crate::promises::job_ids().into_iter().find(has_the_data) {
        Some(other) if chance(0.4) => {
            // That job may be deleted meanwhile, so this may fail in any weather.
            let Ok(id) = cluster.submit_from(job, Source::SameAs(other)).await else { return };
            Ok(id)
        }
        _ if chance(0.15) => cluster.submit_from(job, files.share(job)).await,
        _ => cluster.submit(job).await,
    };
    match submitted {
        Ok(id) => follow(cluster, id, job.plan.epochs).await,
        Err(error) => {
            diary::note(format_args!("a submission failed: {error}"));
            diary::count("submissions that failed");
        }
    }
}

/// Under faults any question may go unanswered. It is the answers that are checked.
async fn follow(cluster: &Cluster, job: JobId, epochs: u32) {
    let gap = Duration::from_millis(pick(&[200, 2000, 5000]));
    for _ in 0..below(8) {
        sleep(random::up_to(gap)).await;
        if chance(0.4) {
            let _ = cluster.look(job).await;
            continue;
        }
        let name = ModelName { job, epoch: chance(0.3).then(|| within(1..=epochs)) };
        if cluster.query(name, random::up_to(gap)).await.is_err() {
            diary::count("answers: queries declined");
        }
    }
    if chance(0.2) {
        sleep(random::up_to(gap)).await;
        let _ = if chance(0.6) { cluster.delete(job).await } else { cluster.cancel(job).await };
    }
}
