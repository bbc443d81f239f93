//! Rows that travel coded, the relays from which their second copies are built, steps that are late,
//! and pieces that a slow machine ships to others.

use rotamax_planner::IngestScale;
use rotamax_sim::{Values, count_of, network};
use rotamax_wire::Source;

use crate::{
    ingest::{long_job, nodes, steps},
    *,
};

const RELAYED: &str = "ingest: mirrors that read relays";
const PARSED_ELSEWHERE: &str = "ingest: shipped pieces parsed";
const PREFETCHED: &str = "ingest: steps that found their sections prefetched";
const REPEATED: &str = "ingest: late steps repeated";

/// Nodes that take the paths of large jobs.
fn acting_large(count: usize) -> Vec<NodePlan> {
    let plans = nodes(count, Duration::from_millis(20)).into_iter();
    plans
        .map(|it| NodePlan { scale: IngestScale::MINIATURE, slice_budget: 64 << 20, ..it })
        .collect()
}

fn text_job(values: Values) -> JobPlan {
    JobPlan { rows: 20_000, own_features: 0, classes: 4, parts: 8, ..long_job(values) }
}

/// The reference trainer's blocks were never coded, so a job that finishes has had the same bytes.
#[test]
fn second_copies_of_text_and_tables_are_built_from_relays_and_those_of_numbered_features_are_not() {
    let kinds = [(Values::Text, true), (Values::Table, true), (Values::Counts, false)];
    for (seed, (values, is_relayed)) in (0..).zip(kinds) {
        let regression_test = async move {
            let (cluster, job) = start_job(acting_large(4), text_job(values)).await;
            assert_finishes(&cluster, job).await;
            assert_eq!(count_of(RELAYED) > 0, is_relayed, "{values:?}");
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn a_job_finishes_whichever_node_goes_while_relays_are_being_read() {
    for seed in 0..15 {
        let regression_test = async move {
            let (cluster, job) = start_job(acting_large(5), text_job(Values::Table)).await;
            as_soon_as("a relay is being read", async || count_of(RELAYED) > 0).await;
            let victim = seed as usize % 5;
            match seed / 5 {
                0 => cluster.crash(victim),
                1 => cluster.pause(victim, sleep(seconds(5))).await,
                _ => {
                    cluster.lose_power(victim);
                    cluster.boot(victim);
                }
            }
            assert_finishes(&cluster, job).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}

/// Scatters many pieces slowly enough for their runs to be fetched meanwhile.
async fn start_scattering() -> (Cluster, JobId) {
    let scale = IngestScale { most_peers: 64, ..IngestScale::MINIATURE };
    let plan = |it| NodePlan { scale, longest_work: seconds(1), threads: 1, ..it };
    let plans = acting_large(4).into_iter().map(plan).collect();
    let started = start_job(plans, JobPlan { parts: 48, ..text_job(Values::Text) }).await;
    as_soon_as("a piece is being scattered", async || steps("Scatter") > 0).await;
    started
}

#[test]
fn runs_are_fetched_while_others_are_being_made_whichever_node_goes_meanwhile() {
    for seed in 0..9 {
        let regression_test = async move {
            let (cluster, job) = start_scattering().await;
            let (waves, found) = (steps("Prefetch"), count_of(PREFETCHED));
            as_soon_as("runs are being fetched", async || steps("Prefetch") > waves + 4).await;
            assert_eq!(steps("Assemble"), 0);
            let victim = seed as usize % 4;
            match seed / 4 {
                0 => cluster.crash(victim),
                1 => cluster.pause(victim, sleep(seconds(5))).await,
                _ => {}
            }
            assert_finishes(&cluster, job).await;
            assert!(seed < 8 || count_of(PREFETCHED) > found);
        };
        simulate(seed, regression_test).assert_clean();
    }
}

/// A cluster whose last node takes up to two seconds for each computation, where the others take 20 ms.
async fn start_with_a_slow_node() -> (Cluster, JobId) {
    let mut plans = nodes(8, Duration::from_millis(20));
    plans[7].longest_work = seconds(2);
    let (cluster, plan) = (Cluster::start(plans).await, long_job(Values::Pairs).prepare());
    sleep(seconds(10)).await;
    let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
    (cluster, job)
}

fn repeat_a_slow_nodes_step(seed: u64) {
    let regression_test = async {
        let (cluster, job) = start_with_a_slow_node().await;
        as_soon_as("a piece is being parsed", async || steps("Parse") > 0).await;
        let began = now();
        as_soon_as("every piece is parsed", async || steps("CountTerms") > 0).await;
        let time = now() - began;
        assert!(count_of(REPEATED) > 0);
        assert_finishes(&cluster, job).await;
        assert!(time < seconds(1), "parsing took {time:?}");
    };
    simulate(seed, regression_test).assert_clean();
}

#[test]
fn a_slow_nodes_steps_are_repeated_by_idle_ones() {
    (0..=20).for_each(repeat_a_slow_nodes_step);
}

#[test]
fn a_job_finishes_whichever_node_goes_while_a_late_step_runs_twice() {
    for seed in 0..16 {
        let regression_test = async move {
            let (cluster, job) = start_with_a_slow_node().await;
            as_soon_as("a step is late", async || count_of(REPEATED) > 0).await;
            cluster.crash(seed as usize % 8);
            assert_finishes(&cluster, job).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn no_step_is_repeated_on_nodes_that_are_alike() {
    on_many_seeds(|| async {
        let plans = nodes(8, Duration::from_millis(20));
        let (cluster, job) = start_job(plans, long_job(Values::Pairs)).await;
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of(REPEATED), 0);
    });
}

/// One machine has all the files, in eight pieces, and takes up to a second for each computation.
async fn start_with_files_on_a_slow_machine(parts: u32) -> (Cluster, JobId) {
    let mut plans = nodes(6, Duration::from_millis(20));
    (plans[5].longest_work, plans[5].threads) = (seconds(1), 1);
    let plan = JobPlan { parts, ..long_job(Values::Table) }.prepare();
    let cluster = Cluster::start(plans).await;
    let source = Source::Local { paths: vec![cluster.put_only_on(5, &plan)], parts };
    let job = cluster.submit_with(&plan, Some(source), None).await.unwrap();
    (cluster, job)
}

#[test]
fn a_slow_machine_ships_pieces_of_its_own_files_and_the_model_is_the_same() {
    let shipping = (0..20).filter(|&seed| {
        let regression_test = async move {
            let (cluster, job) =
                start_with_files_on_a_slow_machine([8, 48][seed as usize % 2]).await;
            assert_finishes(&cluster, job).await;
        };
        let run = simulate(seed, regression_test);
        run.assert_clean();
        run.counts.contains_key(PARSED_ELSEWHERE)
    });
    assert!(shipping.count() >= 15);
}

/// Runs such a job, and lets this `fault` strike some time after the first piece has begun to be shipped.
fn strike_while_shipping(seed: u64, fault: impl AsyncFnOnce(&Cluster) + 'static) {
    let regression_test = async move {
        let (cluster, job) = start_with_files_on_a_slow_machine(8).await;
        as_soon_as("a piece is being shipped", async || steps("ShipPiece") > 0).await;
        sleep(Duration::from_millis(seed / 4 * 200)).await;
        fault(&cluster).await;
        assert_finishes(&cluster, job).await;
    };
    simulate(seed, regression_test).assert_clean();
}

#[test]
fn a_machine_parses_its_pieces_itself_if_the_nodes_that_it_ships_them_to_go() {
    for seed in 0..24 {
        let victims = (0..5).filter(move |it| it % 2 == seed as usize % 2);
        strike_while_shipping(seed, async move |cluster| match seed % 4 {
            0 => victims.for_each(|node| {
                cluster.lose_power(node);
                cluster.boot(node);
            }),
            1 => cluster.pause(seed as usize % 5, sleep(seconds(10))).await,
            _ => victims.for_each(|node| {
                cluster.crash(node);
                cluster.boot(node);
            }),
        });
    }
}

/// Two steps that count share the link, so neither gets 128 KiB within the failure timeout.
#[test]
fn a_job_finishes_although_its_only_files_are_behind_a_very_slow_link() {
    for seed in 0..8 {
        strike_while_shipping(seed, async |_| network::limit_rate(5, 60_000));
    }
}

/// The first of three machines has three times the files of each other.
#[test]
fn a_machine_that_will_be_last_ships_pieces_to_others_that_are_still_busy_with_their_own() {
    let regression_test = async {
        let plans = nodes(3, seconds(1)).into_iter();
        let plan = |it| NodePlan { threads: 1, slice_budget: 256 << 20, ..it };
        let cluster = Cluster::start(plans.map(plan).collect()).await;
        let plan = JobPlan { rows: 8000, parts: 40, ..long_job(Values::Counts) }.prepare();
        let source =
            Source::Local { paths: cluster.deal_out_grown(&[0, 0, 0, 1, 2], &plan), parts: 40 };
        cluster.submit_with(&plan, Some(source), None).await.unwrap();
        as_soon_as("a piece is being shipped", async || steps("ShipPiece") > 0).await;
        assert!(count_of("ingest: pieces shipped to busy nodes") > 0);
    };
    simulate(0, regression_test).assert_clean();
}

/// The reference trainer has made its choice on one summary of all the rows.
#[test]
fn a_cluster_chooses_the_terms_that_one_machine_does() {
    let regression_test = async {
        let plan = JobPlan { rows: 600, classes: 40, ..text_job(Values::Scripts) };
        let (cluster, job) = start_job(acting_large(4), plan).await;
        assert_finishes(&cluster, job).await;
        let flags = cluster.status(job).await.unwrap().chosen_features.unwrap();
        assert!(flags.contains(":latin") && !flags.contains("--join-text"), "{flags}");
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn the_names_of_labels_are_learnt_as_on_one_machine_whichever_node_goes() {
    for seed in 0..8 {
        let regression_test = async move {
            let plan = JobPlan { rows: 600, classes: 40, ..text_job(Values::Named) };
            let (cluster, job) = start_job(acting_large(4), plan).await;
            sleep(std::time::Duration::from_millis(15 * seed)).await;
            cluster.crash(seed as usize % 4);
            assert_finishes(&cluster, job).await;
        };
        simulate(seed, regression_test).assert_clean();
    }
}
