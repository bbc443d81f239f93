//! Term lists that are fetched while other pieces are still being parsed.

use rotamax_planner::IngestScale;
use rotamax_sim::{Values, count_of, network};

use crate::*;

const FETCHING: IngestScale = IngestScale { least_fetched_bytes: 0, ..IngestScale::REAL };
const NOT_FETCHING: IngestScale = IngestScale { least_fetched_bytes: 1 << 40, ..FETCHING };

fn nodes(scale: IngestScale, longest_work: Duration) -> Vec<NodePlan> {
    let plan = |it| NodePlan { scale, longest_work, threads: 1, slice_budget: 64 << 20, ..it };
    NodePlan::large(4).into_iter().map(plan).collect()
}

fn job_of(rows: u32) -> JobPlan {
    JobPlan { values: Values::Counts, rows, classes: 2, parts: 48, epochs: 1, ..JobPlan::default() }
}

async fn step_begins(kind: &str) {
    as_soon_as(kind, async || count_of(&format!("ingest: steps {kind} begun")) > 0).await;
}

#[test]
fn much_of_the_term_lists_is_sent_while_pieces_are_being_parsed() {
    thread_local!(static SENT_BYTES: std::cell::Cell<u64> = Default::default());
    let bytes_while_counting = |seed, scale| {
        let regression_test = async move {
            let cluster = Cluster::start(nodes(scale, seconds(5))).await;
            let plan = job_of(100_000).prepare();
            cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
            step_begins("CountTerms").await;
            // A step that is repeated reads its lists once more, when most others have ended.
            let later = || {
                count_of("ingest: steps NumberFeatures begun")
                    + count_of("ingest: late steps repeated")
            };
            let (before, later_before) = (network::sent_bytes(), later());
            as_soon_as("the lists have been read", async || later() > later_before).await;
            SENT_BYTES.set(network::sent_bytes() - before);
            step_begins("NumberFeatures").await;
        };
        simulate(seed, regression_test).assert_clean();
        SENT_BYTES.take()
    };
    let [with, without] = [FETCHING, NOT_FETCHING]
        .map(|scale| (0..4).map(|seed| bytes_while_counting(seed, scale)).sum::<u64>());
    assert!(with < without * 3 / 4, "counting sent {with} bytes, against {without}");
}

#[test]
fn a_job_is_unchanged_if_a_node_is_lost_with_the_lists_that_it_has_made_and_fetched() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(nodes(FETCHING, seconds(1)), job_of(3000)).await;
        as_soon_as("two waves", async || count_of("ingest: steps Prefetch begun") > 4).await;
        cluster.crash(cluster.others(&[cluster.leader().await])[0]);
        assert_finishes(&cluster, job).await;
        assert!(count_of("ingest: steps that found their sections prefetched") > 0);
    });
}
