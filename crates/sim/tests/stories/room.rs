//! Disks and memory that are full, or only just enough.

use rotamax_base::ErrorKind;
use rotamax_protocol::{
    Pin, Source,
    plan::{Needs, Verdict, admit},
};
use rotamax_sim::{Moment, sleep};

use crate::*;

/// The smallest nodes that are enough for `needs`, as `grow` enlarges them.
fn least_nodes(needs: &Needs, mut nodes: Vec<NodePlan>, grow: fn(&mut NodePlan)) -> Vec<NodePlan> {
    loop {
        let specs: Vec<_> = nodes.iter().enumerate().map(|(index, it)| it.spec(index)).collect();
        if admit(needs, &Vec::from_iter(&specs), 0, 0) == Verdict::Fits {
            return nodes;
        }
        nodes.iter_mut().for_each(grow);
    }
}

fn with_disks(count: usize, disk_bytes: u64) -> Vec<NodePlan> {
    NodePlan::roomy(count).into_iter().map(|plan| NodePlan { disk_bytes, ..plan }).collect()
}

async fn assert_refused(cluster: &Cluster, job: JobId) {
    cluster.finish_jobs().await;
    let view = cluster.look(job).await.unwrap();
    assert_eq!((view.admitted, view.error.unwrap().kind), (false, ErrorKind::NoRoom));
}

#[test]
fn a_job_that_just_fits_in_memory_runs_though_its_example_blocks_are_uneven() {
    tell(|| async {
        let job = JobPlan::default().prepare();
        let empty = NodePlan::roomy(6).into_iter().map(|plan| NodePlan { seat_bytes: 0, ..plan });
        let nodes = least_nodes(&job.needs, empty.collect(), |node| node.seat_bytes += 8);
        let cluster = Cluster::start(nodes).await;
        let first = cluster.submit(&job).await.unwrap();
        assert_finishes(&cluster, first).await;
        let again = cluster.submit_with(&job, Some(Source::SameAs(first)), None).await.unwrap();
        assert_finishes(&cluster, again).await;
    });
}

#[test]
fn a_job_that_just_does_not_fit_in_memory_is_refused() {
    tell(|| async {
        let job = JobPlan::default().prepare();
        let empty = NodePlan::roomy(6).into_iter().map(|plan| NodePlan { seat_bytes: 0, ..plan });
        let mut nodes = least_nodes(&job.needs, empty.collect(), |node| node.seat_bytes += 8);
        nodes.iter_mut().for_each(|node| node.seat_bytes -= 8);
        let cluster = Cluster::start(nodes).await;
        assert_refused(&cluster, cluster.submit(&job).await.unwrap()).await;
    });
}

#[test]
fn a_job_with_no_room_for_its_files_beside_its_rows_is_refused() {
    tell(|| async {
        let job = JobPlan { rows: 6000, classes: 2, parts: 60, epochs: 1, ..JobPlan::default() }
            .prepare();
        let without_files = Needs { upload_bytes: 0, ..job.needs.clone() };
        let nodes = least_nodes(&without_files, with_disks(3, 0), |node| node.disk_bytes += 1000);
        let cluster = Cluster::start(nodes).await;
        assert_refused(&cluster, cluster.submit(&job).await.unwrap()).await;
    });
}

#[test]
fn a_ring_can_seat_a_node_whose_disk_is_full() {
    tell(|| async {
        let cluster = Cluster::start(small_nodes(4)).await;
        disk::fail_writes(3, Some(ErrorKind::NoRoom));
        let job = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_piece_is_parsed_again_elsewhere_when_its_disk_stops_taking_writes() {
    tell(|| async {
        let plan = JobPlan { parts: 1, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::roomy(4), plan).await;
        let parser = Moment::ScratchWritten.comes().await;
        disk::fail_writes(parser, Some(ErrorKind::Io));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_new_leader_frees_the_uploads_of_a_job_that_has_stored_its_data() {
    tell(|| async {
        let (cluster, job) = start_job(NodePlan::roomy(3), JobPlan::default()).await;
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        assert_finishes(&cluster, job).await;
        sleep(seconds(5)).await;
        assert!(disk::all_copies().iter().all(|(_, copy)| !matches!(copy.pin, Pin::Upload(_))));
    });
}

#[test]
fn disks_that_filled_up_while_a_node_was_away_share_their_copies_with_it() {
    tell(|| async {
        let job = JobPlan { classes: 48, block_width: 1, parts: 3, ..JobPlan::default() }.prepare();
        let nodes = least_nodes(&job.needs, with_disks(3, 0), |node| node.disk_bytes += 100);
        let cluster = Cluster::start(nodes).await;
        let job = cluster.submit(&job).await.unwrap();
        Moment::BeforeAccept.comes().await;
        cluster.crash(2);
        sleep(seconds(40)).await;
        assert!(counter(job) < 3, "two disks are too few");
        cluster.boot(2);
        assert_finishes(&cluster, job).await;
    });
}
