//! What ingest costs when leaders and nodes go, when a link is slow, and on a large cluster.

use std::{cell::Cell, path::Path};

use rotamax_planner::{IngestScale, Needs};
use rotamax_sim::{Values, count_of, network};
use rotamax_wire::Source;

use crate::*;

const NODES: usize = 12;
const PARTS: u32 = 48;

pub(crate) fn long_job(values: Values) -> JobPlan {
    JobPlan { values, rows: 3000, own_features: 4, parts: PARTS, epochs: 1, ..JobPlan::default() }
}

pub(crate) fn nodes(count: usize, longest_work: Duration) -> Vec<NodePlan> {
    let plan = |plan| NodePlan { longest_work, keeps_scratch_in_memory: true, ..plan };
    NodePlan::large(count).into_iter().map(plan).collect()
}

fn is_stored(job: JobId) -> bool {
    records(job).unwrap().data.is_some()
}

pub(crate) fn steps(kind: &str) -> u64 {
    count_of(&format!("ingest: steps {kind} begun"))
}

async fn time_to_store(job: JobId) -> Duration {
    let began = now();
    as_soon_as("the data is stored", async || is_stored(job)).await;
    now() - began
}

#[test]
fn a_leader_that_dies_costs_only_the_pieces_that_its_node_has_parsed() {
    for (seed, values) in (0..20).zip([Values::Pairs, Values::Text].into_iter().cycle()) {
        let regression_test = async move {
            let (cluster, job) = start_job(nodes(NODES, seconds(1)), long_job(values)).await;
            as_soon_as("a block is being assembled", async || steps("Assemble") > 0).await;
            let (parses, pieces) = (steps("Parse"), steps("Scatter"));
            cluster.crash(cluster.leader().await);
            assert_finishes(&cluster, job).await;
            let again = [steps("Parse") - parses, steps("Scatter") - pieces];
            assert!(again.iter().all(|&it| it <= pieces / 3), "seed {seed}: {again:?} of {pieces}");
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn ingest_ends_although_the_leader_dies_more_often_than_it_lasts() {
    on_many_seeds(|| async {
        let (cluster, calm) = start_job(nodes(NODES, seconds(2)), long_job(Values::Text)).await;
        let term = time_to_store(calm).await / 2;
        assert_finishes(&cluster, calm).await;
        let plan = JobPlan { data_seed: 7, ..long_job(Values::Text) };
        let (job, mut deaths) = (cluster.submit(&plan.prepare()).await.unwrap(), 0);
        while !is_stored(job) {
            assert!(deaths < 12, "ingest has not ended");
            sleep(term).await;
            let leader = cluster.leader().await;
            cluster.crash(leader);
            cluster.boot(leader);
            deaths += 1;
        }
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_leader_that_has_restarted_does_not_wait_if_the_others_have_kept_running() {
    let restarts = (0..20).map(|seed| {
        let regression_test = async {
            let (cluster, job) = finished_job(3).await;
            for _ in 0..4 {
                let leader = cluster.leader().await;
                cluster.crash(leader);
                cluster.boot(leader);
                let (next, elected_at) = (cluster.leader().await, now());
                as_soon_as("it answers", async || cluster.status(job).await.is_ok()).await;
                assert!(now() - elected_at < seconds(3), "it took {:?}", now() - elected_at);
                HAS_LED_AGAIN.set(HAS_LED_AGAIN.get() || next == leader);
                sleep(seconds(2)).await;
            }
        };
        simulate(seed, regression_test).assert_clean();
        HAS_LED_AGAIN.take()
    });
    thread_local!(static HAS_LED_AGAIN: Cell<bool> = const { Cell::new(false) });
    assert!(restarts.filter(|&has_led_again| has_led_again).count() >= 5);
}

/// A step of the usual size takes a third of the time that all the assembling does. This is a known issue.
#[test]
#[should_panic = "ingest has not ended"]
fn ingest_over_slow_links_ends_although_no_term_is_as_long_as_a_usual_step() {
    for seed in 0..4 {
        let regression_test = async {
            let nodes = nodes(3, Duration::from_millis(20)).into_iter();
            let nodes = nodes.map(|it| NodePlan { slice_budget: 64 << 20, threads: 1, ..it });
            let cluster = Cluster::start(nodes.collect()).await;
            (0..3).for_each(|node| network::limit_rate(node, 300_000));
            let submit = async |data_seed| {
                let plan = JobPlan { data_seed, classes: 2, ..long_job(Values::Counts) };
                let plan = JobPlan { rows: 400_000, own_features: 0, parts: 6, ..plan }.prepare();
                cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap()
            };
            let begins = async |kind| {
                let before = steps(kind);
                as_soon_as(kind, async || steps(kind) > before).await
            };
            let restart = |leader| {
                cluster.crash(leader);
                cluster.boot(leader);
            };
            let calm = submit(1).await;
            begins("Assemble").await;
            let term = time_to_store(calm).await / 4;
            assert_finishes(&cluster, calm).await;
            let (job, mut deaths) = (submit(2).await, 0);
            begins("CountTerms").await;
            restart(cluster.leader().await);
            begins("Assemble").await;
            while !is_stored(job) {
                assert!(deaths < 20, "ingest has not ended, in terms of {term:?}");
                let leader = cluster.leader().await;
                sleep(term).await;
                restart(leader);
                deaths += 1;
            }
            assert_finishes(&cluster, job).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn a_machine_that_leaves_with_the_only_files_hands_on_what_it_has_parsed() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(nodes(5, Duration::from_millis(300))).await;
        let (plan, owner) =
            (long_job(Values::Pairs).prepare(), cluster.others(&[cluster.leader().await])[0]);
        let shared = cluster.share(&plan).paths()[0].clone();
        let own = format!("{shared}/only-on-host-{owner}");
        std::fs::create_dir(&own).unwrap();
        for file in std::fs::read_dir(&shared).unwrap().flatten().filter(|it| it.path().is_file()) {
            std::fs::rename(file.path(), Path::new(&own).join(file.file_name())).unwrap();
        }
        let source = Source::Local { paths: vec![own], parts: PARTS };
        let job = cluster.submit_with(&plan, Some(source), None).await.unwrap();
        as_soon_as("every piece is parsed", async || steps("CountTerms") > 0).await;
        assert_eq!(cluster.give_notice(owner, seconds(60)).await, Some(Ok(())));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_large_jobs_example_blocks_are_indexed_before_all_are_assembled() {
    let preloads = (0..10).map(|seed| {
        let regression_test = async {
            let mut nodes = nodes(4, Duration::from_millis(20));
            nodes.iter_mut().for_each(|node| node.scale = IngestScale::MINIATURE);
            nodes[3].longest_work = Duration::from_millis(300);
            let (cluster, job) = start_job(nodes, long_job(Values::Pairs)).await;
            assert_finishes(&cluster, job).await;
        };
        let run = simulate(seed, regression_test);
        run.assert_clean();
        run.counts.contains_key("ingest: steps Preload begun")
    });
    assert!(preloads.filter(|&has_preloaded| has_preloaded).count() >= 2);
}

/// Going through that link, the node's share of the data would take over 20 s.
#[test]
fn one_slow_link_does_not_hold_up_ingest() {
    for (seed, scale) in (0..4).zip([IngestScale::REAL, IngestScale::MINIATURE].into_iter().cycle())
    {
        let regression_test = async move {
            let nodes = nodes(NODES, Duration::from_millis(20));
            let cluster = Cluster::start(
                nodes
                    .into_iter()
                    .map(|it| NodePlan { scale, slice_budget: 64 << 20, ..it })
                    .collect(),
            )
            .await;
            let plan =
                JobPlan { rows: 300_000, own_features: 0, classes: 2, ..long_job(Values::Counts) };
            let job = cluster.submit(&plan.prepare()).await.unwrap();
            network::limit_rate(cluster.others(&[cluster.leader().await])[0], 60_000);
            let time = time_to_store(job).await;
            assert!(time < seconds(10), "seed {seed}: ingest took {time:?}");
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn on_a_large_cluster_no_node_calls_even_half_of_the_others() {
    const NODES: usize = 200;
    let regression_test = async {
        let nodes = nodes(NODES, Duration::from_millis(20));
        let nodes = nodes
            .into_iter()
            .map(|plan| NodePlan { scale: IngestScale::MINIATURE, ..plan })
            .collect();
        let plan = JobPlan { parts: NODES as u32, ..long_job(Values::Pairs) };
        let (cluster, job) = start_job(nodes, plan).await;
        time_to_store(job).await;
        assert!(steps("Parse") == NODES as u64 && steps("Regroup") > 0);
        let most = cluster
            .others(&[cluster.leader().await])
            .into_iter()
            .map(network::nodes_called_by)
            .max();
        assert!(most < Some(NODES / 2), "a node has called {most:?}");
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_job_finishes_on_disks_that_have_no_room_to_read_its_files_again() {
    for (seed, scale) in (0..4).zip([IngestScale::REAL, IngestScale::MINIATURE].into_iter().cycle())
    {
        let regression_test = async move {
            let plan =
                JobPlan { rows: 100_000, own_features: 0, classes: 2, ..long_job(Values::Counts) };
            let job = plan.prepare();
            let least = |reads_once| {
                let empty = |it| NodePlan { scale, slice_budget: 64 << 20, disk_bytes: 0, ..it };
                let nodes = NodePlan::large(4).into_iter().map(empty).collect();
                let needs = Needs { reads_once, upload_bytes: 0, ..job.needs.clone() };
                capacity::least_nodes(&needs, nodes, |node| node.disk_bytes += 256 << 10)
            };
            let disk_bytes = least(true)[0].disk_bytes.midpoint(least(false)[0].disk_bytes);
            let nodes = least(true).into_iter().map(|it| NodePlan { disk_bytes, ..it });
            let cluster = Cluster::start(nodes.collect()).await;
            let id = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
            assert_finishes(&cluster, id).await;
            assert!(records(id).unwrap().progress.reads_once);
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn a_small_cluster_makes_a_silent_nodes_objects_again_before_that_is_down() {
    on_many_seeds(|| async {
        let plans = nodes(6, Duration::from_millis(20));
        let (cluster, plan) = (Cluster::start(plans).await, long_job(Values::Pairs).prepare());
        let victim = cluster.others(&[cluster.leader().await])[0];
        sleep(seconds(1)).await;
        let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
        as_soon_as("a block is being assembled", async || steps("Assemble") > 0).await;
        let (parses, began) = (steps("Parse"), now());
        let again = as_soon_as("a piece is parsed again", async || steps("Parse") > parses);
        cluster.pause(victim, again).await;
        assert!(now() - began < seconds(2), "it took {:?}", now() - began);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn text_is_accepted_although_the_only_row_of_a_class_is_the_first_line_of_a_file() {
    on_many_seeds(|| async {
        // Only row 8 has the last class, and it begins the fourth file.
        let plan =
            JobPlan { values: Values::Pairs, rows: 17, classes: 9, parts: 7, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        assert_finishes(&cluster, job).await;
    });
}
