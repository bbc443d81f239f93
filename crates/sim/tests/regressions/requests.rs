//! Requests at the edge of what is allowed.

use futures::{FutureExt, future::join_all};
use rotamax_model::Query;
use rotamax_sim::{Values, network};
use rotamax_wire::{AdminChange, GetModel, IngestPhase, ListEvents, NoteReader, Until};

use crate::*;

#[test]
fn more_pieces_can_be_sent_than_the_leader_places_at_once() {
    let regression_test = async {
        let plan = JobPlan { rows: 4200, parts: 4200, epochs: 1, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        assert_eq!(records(job).unwrap().uploads.len(), 4200);
        cluster.delete(job).await.unwrap();
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn neither_ingest_nor_a_client_that_waits_for_the_job_waits_for_a_timer() {
    on_many_seeds(|| async {
        let longest_work = Duration::from_millis(1);
        let nodes = NodePlan::large(3).into_iter().map(|plan| NodePlan { longest_work, ..plan });
        let plan = JobPlan { epochs: 40, ..JobPlan::default() };
        let (cluster, job) = start_job(nodes.collect(), plan).await;
        let committed_at = async {
            as_soon_as("the last epoch is committed", async || counter(job) == 40).await;
            now()
        };
        let wait = async { (cluster.client.wait(job, Until::Ended, |_| {}).await.unwrap(), now()) };
        let (committed_at, (view, returned_at)) = futures::join!(committed_at, wait);
        let delay = returned_at.saturating_sub(committed_at);
        assert!(delay < Duration::from_millis(40), "the wait returned {delay:?} after the commit");
        let end_of = |phase| view.ingest_steps.iter().find(|it| it.0 == phase).unwrap().1;
        let scattering = end_of(IngestPhase::Scatter) - end_of(IngestPhase::Catalogue);
        assert!(scattering < 0.06, "scattering took {scattering} s");
    });
}

#[test]
fn senseless_queries_harm_no_node() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(3).await;
        let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
        let values = [f32::NAN, f32::INFINITY, f32::MIN, f32::MAX];
        for (value, top) in values.into_iter().zip([3, 3, 0, u32::MAX]) {
            let nonzeros = vec![(u32::MAX, 1.0), (3, value), (3, value), (0, value)];
            let _ =
                model.score(&[Query { class: Some(u32::MAX), nonzeros, allowed: None }], top).await;
        }
        assert_eq!(query(&cluster, job).await, Ok(3));
    });
}

/// Dense columns far from zero are centred for each lap, which once made workers panic.
#[test]
fn dense_signed_and_out_of_scale_columns_train_to_the_reference_s_bits() {
    for values in [Values::Dense, Values::Signed, Values::OutOfScale] {
        let regression_test = async move {
            let plan =
                JobPlan { values, rows: 1000, classes: 3, block_width: 16, ..JobPlan::default() };
            let (cluster, job) = start_job(NodePlan::large(3), plan).await;
            assert_finishes(&cluster, job).await;
        };
        simulate(0, regression_test).assert_clean();
    }
}

#[test]
fn a_submission_that_is_too_long_for_one_etcd_value_outlasts_its_leader() {
    let regression_test = async {
        let plan = JobPlan { rows: 2000, parts: 2000, epochs: 1, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        assert!(rotamax_sim::count_of("records written in pages") > 0);
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        assert_finishes(&cluster, job).await;
        cluster.delete(job).await.unwrap();
        cluster.settle().await;
    };
    simulate(0, regression_test).assert_clean();
}

/// The client asks a node that is paused, and then another. The first passes its copy on when it wakes.
#[test]
fn a_request_that_a_paused_node_delivers_late_does_not_undo_a_later_one() {
    for (seed, is_keep) in (0..20).zip([true, false].into_iter().cycle()) {
        let regression_test = async move {
            let (cluster, job) = finished_job(3).await;
            let set = async |on: bool| match is_keep {
                true => drop(cluster.client.keep(job, on).await.unwrap()),
                false => {
                    let change = AdminChange::SetDefaultQuota(on.then_some(1 << 40));
                    drop(cluster.client.change(change).await.unwrap())
                }
            };
            let followers = cluster.others(&[cluster.leader().await]);
            let both = async {
                set(false).await;
                set(true).await;
            };
            cluster.pause(followers[0], cluster.pause(followers[1], both)).await;
            sleep(seconds(5)).await;
            let (_, policy) = cluster.client.users().await.unwrap();
            assert!(
                cluster.status(job).await.unwrap().kept || policy.default_quota_bytes.is_some()
            );
        };
        simulate(seed, regression_test).assert_clean();
    }
}

#[test]
fn a_silent_reader_keeps_its_epoch_for_minutes_and_one_that_has_finished_does_not() {
    for (silence, finishes, is_kept) in [(200, false, true), (300, false, false), (20, true, false)]
    {
        let regression_test = async move {
            let plan = JobPlan { epochs: 8, ..JobPlan::default() };
            let (cluster, job) = start_job(NodePlan::large(3), plan).await;
            as_soon_as("an epoch is committed", async || counter(job) > 0).await;
            let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
            let epoch = model.provenance().epoch;
            assert!(epoch < 8);
            let _model = (!finishes).then_some(model);
            sleep(seconds(1)).await;
            let cut = network::cut(&[network::CLIENTS], &cluster.nodes());
            sleep(seconds(silence)).await;
            drop(cut);
            let answer = cluster.query(ModelName { job, epoch: Some(epoch) }, Duration::ZERO).await;
            assert_eq!(answer.is_ok(), is_kept, "after {silence} s: {answer:?}");
        };
        simulate(0, regression_test).assert_clean();
    }
}

#[test]
fn a_late_note_does_not_open_a_reader_that_has_finished() {
    let regression_test = async {
        let plan = JobPlan { epochs: 8, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        let read = cluster.client.ask(GetModel { job, epoch: None }).await.unwrap().epoch;
        assert!(read < 8);
        for epoch in [Some(read), None, Some(read)] {
            let note = NoteReader { job, reader: 1, epoch, term: 0 };
            let term = cluster.client.ask(note).await.unwrap();
            cluster.client.ask(NoteReader { term, ..note }).await.unwrap();
        }
        sleep(seconds(60)).await;
        cluster.query(ModelName { job, epoch: Some(read) }, Duration::ZERO).await.unwrap_err();
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn the_audit_log_comes_in_pages_and_a_client_reads_them_all() {
    let regression_test = async {
        let (cluster, job) = finished_job(3).await;
        let earlier = cluster.client.events().await.unwrap().len();
        let changes = 2 * ListEvents::PAGE_EVENTS;
        for change in 0..changes {
            cluster.client.keep(job, change % 2 == 0).await.unwrap();
        }
        let page = cluster.client.ask(ListEvents { after: 0 }).await.unwrap();
        assert_eq!(page.len(), ListEvents::PAGE_EVENTS);
        let events = cluster.client.events().await.unwrap();
        assert_eq!(events.len(), earlier + changes);
        assert!(events.is_sorted_by(|a, b| a.number < b.number));
    };
    simulate(0, regression_test).assert_clean();
}

#[test]
fn a_silent_reader_keeps_its_epoch_across_an_election_until_it_has_finished() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 8, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
        let name = ModelName { job, epoch: Some(model.provenance().epoch) };
        assert!(name.epoch < Some(8));
        sleep(seconds(1)).await;
        let cut = network::cut(&[network::CLIENTS], &cluster.nodes());
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        sleep(seconds(200)).await;
        drop(cut);
        cluster.query(name, Duration::ZERO).await.unwrap();
        drop(model);
        sleep(seconds(30)).await;
        cluster.query(name, Duration::ZERO).await.unwrap_err();
    });
}

#[test]
fn a_late_copy_of_a_finished_readers_note_keeps_nothing_under_the_next_leader() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 8, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        let epoch = Some(query(&cluster, job).await.unwrap());
        assert!(epoch < Some(8));
        let mut note = NoteReader { job, reader: 1, epoch, term: 0 };
        note.term = cluster.client.ask(note).await.unwrap();
        for note in [note, NoteReader { epoch: None, ..note }] {
            cluster.client.ask(note).await.unwrap();
        }
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        assert!(cluster.client.ask(note).await.unwrap() > note.term);
        sleep(seconds(30)).await;
        cluster.query(ModelName { job, epoch }, Duration::ZERO).await.unwrap_err();
    });
}

#[test]
fn a_reader_that_finishes_during_an_outage_says_so_afterwards() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 8, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(3), plan).await;
        as_soon_as("an epoch is committed", async || counter(job) > 0).await;
        let model = cluster.client.model(ModelName { job, epoch: None }).await.unwrap();
        let name = ModelName { job, epoch: Some(model.provenance().epoch) };
        assert!(name.epoch < Some(8));
        sleep(seconds(1)).await;
        let cut = network::cut(&[network::CLIENTS], &cluster.nodes());
        drop(model);
        sleep(seconds(60)).await;
        drop(cut);
        sleep(seconds(30)).await;
        cluster.query(name, Duration::ZERO).await.unwrap_err();
    });
}

#[test]
fn a_wait_finds_the_few_nodes_that_are_not_silent() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(24).await;
        let leader = cluster.leader().await;
        // The silent nodes have the model, so a wait for the job's end would rightly go on.
        let wait = cluster.client.wait(job, Until::Committed, |_| {});
        let (began, wait) = (now(), sleep(seconds(1)).then(|()| wait).shared());
        let silent = cluster.others(&[leader, (leader + 1) % 24]).into_iter();
        join_all(silent.map(|node| cluster.pause(node, wait.clone().map(drop)))).await;
        wait.await.unwrap();
        assert!(now() - began < seconds(30), "it took {:?}", now() - began);
    });
}

#[test]
fn a_wait_goes_on_while_the_model_is_out_of_reach_whether_or_not_the_leader_is_new() {
    async fn test(is_leader_new: bool) {
        let (cluster, job) = finished_job(8).await;
        sleep(seconds(20)).await;
        let block = records(job).unwrap().blocks(counter(job)).next().unwrap().object;
        let mut away =
            BTreeSet::from_iter(disk::saved_copies(block.digest).iter().map(|it| it.node));
        away.extend(is_leader_new.then_some(cluster.leader().await));
        away.iter().for_each(|&node| cluster.crash(node));
        sleep(Duration::from_millis(100)).await;
        let mut wait = pin!(cluster.client.wait(job, Until::Ended, |_| {}));
        let early = select(wait.as_mut(), Box::pin(sleep(seconds(30)))).await;
        assert!(matches!(early, futures::future::Either::Right(_)), "the wait has ended");
        away.iter().for_each(|&node| cluster.boot(node));
        let returned_at = now();
        assert_eq!(rotamax_client::outcome(&wait.await.unwrap()), Ok(()));
        assert!(now() - returned_at < seconds(5), "it took {:?}", now() - returned_at);
        assert_eq!(query(&cluster, job).await, Ok(3));
    }
    on_many_seeds(|| test(false));
    on_many_seeds(|| test(true));
}

#[test]
fn a_model_that_is_waited_for_is_soon_made_again_although_its_nodes_may_return() {
    async fn test(is_catalogue: bool) {
        let (cluster, plan) =
            (Cluster::start(NodePlan::large(8)).await, JobPlan::default().prepare());
        let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
        cluster.settle().await;
        sleep(seconds(30)).await;
        let records = records(job).unwrap();
        let block = records.blocks(counter(job)).next().unwrap().object;
        let lost = if is_catalogue { records.data.unwrap().catalogue[1] } else { block };
        disk::saved_copies(lost.digest).iter().for_each(|it| cluster.crash(it.node));
        sleep(Duration::from_millis(100)).await;
        let began = now();
        let view = cluster.client.wait(job, Until::Ended, |_| {}).await.unwrap();
        assert!(now() - began < seconds(20), "it took {:?}", now() - began);
        assert_eq!((rotamax_client::outcome(&view), query(&cluster, job).await), (Ok(()), Ok(3)));
    }
    on_many_seeds(|| test(false));
    on_many_seeds(|| test(true));
}
