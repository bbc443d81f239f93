//! Scoring jobs, which must give under faults what they give without any.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::{join, join_all};
use rotamax_client::{Data, Input, ModelName, NewJob, NewScoring, ScoringModel, Until};
use rotamax_features::Catalogue;
use rotamax_kernel::hash_words;
use rotamax_model::{AnswerColumns, Exclusions, ScoringWork};
use rotamax_sim::{Cluster, Fault, JobPlan, NodePlan, eventually, now, simulate, sleep};
use rotamax_wire::{JobId, JobState, JobView, Validation};
use tempfile::TempDir;

use crate::{as_soon_as, seconds};

/// A cluster that has a model, and many small files of rows.
struct Bed {
    cluster: Cluster,
    model: ScoringModel,
    rows: NewScoring,
    excluded: Exclusions,
    out: TempDir,
}

impl Bed {
    /// On nodes of 11 MiB the model cannot be held beside a part that writes answers.
    async fn start(node_mib: u64) -> Self {
        Self::with_nodes([node_mib; 4]).await
    }

    async fn with_nodes(mib: [u64; 4]) -> Self {
        Self::with_plan(mib, JobPlan::default()).await
    }

    async fn with_plan(mib: [u64; 4], plan: JobPlan) -> Self {
        let nodes = NodePlan::large(4).into_iter().zip(mib);
        let nodes = nodes.map(|(it, mib)| NodePlan { slice_budget: mib << 20, ..it });
        let cluster = Cluster::start(nodes.collect()).await;
        let trained = JobPlan { parts: 8, ..plan }.prepare();
        let job = cluster.submit(&trained).await.unwrap();
        cluster.settle().await;
        let model = cluster.client.stored_model(ModelName { job, epoch: None }).await.unwrap();
        let rows = NewScoring {
            by: Vec::new(),
            user: trained.plan.user.to_owned(),
            priority: Default::default(),
            source: cluster.share(&trained),
            reading: Default::default(),
            label_map: None,
            local_answers: false,
        };
        Self {
            cluster,
            model: ScoringModel::Stored(model.into()),
            rows,
            excluded: Exclusions::default(),
            out: TempDir::new().unwrap(),
        }
    }

    /// Submits predictions to the folder of this name, or without one an evaluation.
    async fn submit(&self, folder: Option<&str>) -> JobId {
        let (ids, previous, within) = Default::default();
        let columns = AnswerColumns { ids, top: 3, given_label: true, previous, within };
        let work = match folder {
            Some(_) => {
                let (min_probability, label_separator) = Default::default();
                let excluded = self.excluded.clone();
                ScoringWork::Predict { columns, min_probability, label_separator, excluded }
            }
            None => ScoringWork::Evaluate { counts_confusions: true },
        };
        let out = folder.map(|it| self.out.path().join(it).to_str().unwrap().to_owned());
        self.cluster.client.submit_scoring(&self.rows, &[&self.model], work, out).await.unwrap().job
    }

    async fn ended(&self, job: JobId) -> JobView {
        let began = now();
        let watch = |view: Result<&JobView, &rotamax_base::Error>| {
            assert!(now() - began < seconds(300), "{view:?}")
        };
        self.cluster.client.wait(job, Until::Ended, watch).await.unwrap()
    }

    /// Waits for a prediction and an evaluation, and returns the latter's tally.
    async fn tally_after(&self, jobs: [JobId; 2]) -> Vec<u8> {
        for job in jobs {
            let view = self.ended(job).await;
            assert_eq!((view.state, view.error), (JobState::Done, None));
            let JobPlan { rows, classes, .. } = JobPlan::default();
            let skipped = self.rows.reading.test_rows.skip_labels.len() as u32 * rows / classes;
            let rows = if job == jobs[0] { rows } else { rows - skipped };
            assert_eq!(view.scoring.unwrap().scored.rows, u64::from(rows));
        }
        eventually("the tally can be read", async || {
            self.cluster.client.tally(jobs[1]).await.is_ok()
        })
        .await;
        postcard::to_stdvec(&self.cluster.client.tally(jobs[1]).await.unwrap()).unwrap()
    }

    /// Deletes the jobs, and checks that they leave nothing on the nodes or in etcd.
    async fn clear(self, jobs: impl IntoIterator<Item = JobId>) {
        for job in jobs {
            self.cluster.client.delete(job).await.unwrap();
        }
        drop(self.model);
        self.cluster.settle().await;
    }
}

/// Returns each visible part of a folder by its number, and whether it has `_SUCCESS`.
fn answers_in(folder: &Path) -> (BTreeMap<String, Vec<u8>>, bool) {
    let part = |entry: fs::DirEntry| {
        let number = entry.file_name().to_str()?.strip_prefix("part-")?[..5].to_owned();
        Some((number, fs::read(entry.path()).unwrap()))
    };
    let parts = Vec::from_iter(
        fs::read_dir(folder).into_iter().flatten().filter_map(|it| part(it.unwrap())),
    );
    let by_number = BTreeMap::from_iter(parts.iter().cloned());
    assert_eq!(by_number.len(), parts.len(), "a part is there twice");
    (by_number, folder.join("_SUCCESS").exists())
}

async fn under_faults(seed: u64, node_mib: [u64; 2]) {
    use Fault::{
        Blackout, Crash, CutFromEtcd, EtcdOutage, Isolation, Notice, Pause, PowerLoss,
        ResetConnections,
    };
    let draw = |what: u64, below: u64| hash_words(&[seed, what]) % below;
    let mut bed = Bed::start(node_mib[draw(0, 2) as usize]).await;
    if let (0, ScoringModel::Stored(model)) = (draw(2, 3), &bed.model) {
        let (labels, model) =
            (["1", "5"].map(String::from), Catalogue::without_pages(model.header().clone()));
        bed.excluded = Exclusions::of(&labels, None, &model).unwrap().0;
        bed.rows.reading.test_rows.skip_labels = labels.into();
    }
    let (began, first) = (now(), [bed.submit(Some("calm")).await, bed.submit(None).await]);
    let (tally, expected) =
        (bed.tally_after(first).await, answers_in(&bed.out.path().join("calm")));
    assert!(expected.0.len() >= 8 && expected.1);

    let (calm_micros, out) = ((now() - began).as_micros() as u64, bed.out.path().join("faults"));
    let second = [bed.submit(Some("faults")).await, bed.submit(None).await];
    let fault = async |nth: u64| {
        let kinds = [
            Crash,
            Crash,
            Pause,
            Pause,
            PowerLoss,
            Blackout,
            Isolation,
            ResetConnections,
            CutFromEtcd,
            EtcdOutage,
            Notice,
        ];
        let kind = kinds[draw(10 + nth, kinds.len() as u64) as usize];
        sleep(Duration::from_micros(draw(20 + nth, calm_micros + nth * 4_000_000))).await;
        let node = if draw(30 + nth, 2) == 0 {
            bed.cluster.leader().await
        } else {
            draw(40 + nth, 4) as usize
        };
        let duration = Duration::from_millis(draw(50 + nth, 15_000));
        kind.inject(&bed.cluster, node, duration, sleep(duration)).await;
    };
    let finishes_whole = async {
        as_soon_as("it finishes", async || out.join("_SUCCESS").exists()).await;
        assert!(answers_in(&out) == expected);
    };
    join(join_all((0..1 + draw(1, 2)).map(fault)), finishes_whole).await;
    assert!(bed.tally_after(second).await == tally);
    sleep(seconds(5)).await;
    assert!(answers_in(&out) == expected);
    bed.clear(first.into_iter().chain(second)).await;
}

/// `ROTAMAX_SCORING_SEEDS` asks for more seeds.
#[test]
fn faults_change_no_answer_and_no_figure() {
    let count = std::env::var("ROTAMAX_SCORING_SEEDS").map_or(40, |it| it.parse().unwrap());
    for seed in 7_300_000..7_300_000 + count {
        println!("seed {seed}");
        simulate(seed, under_faults(seed, [19, 64])).assert_clean();
    }
}

#[test]
fn nor_do_they_if_no_node_can_hold_the_model() {
    (7_300_000..7_300_010)
        .for_each(|seed| simulate(seed, under_faults(seed, [11; 2])).assert_clean());
}

/// Returns a part that has been staged, and is not yet visible.
fn a_staged_part(folder: &Path) -> Option<PathBuf> {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let staging = entries(folder).find(|it| it.path().is_dir())?.path();
    let is_note = |path: &PathBuf| path.to_string_lossy().contains(".note-");
    Some(entries(&staging).map(|it| it.path()).filter(is_note).min()?.with_extension(""))
}

#[test]
fn a_staged_part_that_is_damaged_or_removed_is_scored_again_whoever_leads() {
    let regression_test = |seed: u64| async move {
        let bed = Bed::start(64).await;
        let calm = bed.submit(Some("calm")).await;
        bed.ended(calm).await;
        let [out, expected] = ["out", "calm"].map(|it| bed.out.path().join(it));
        let leader = bed.cluster.leader().await;
        let spoil = async {
            as_soon_as("a part is staged", async || a_staged_part(&out).is_some()).await;
            let part = a_staged_part(&out).unwrap();
            let mut bytes = fs::read(&part).unwrap();
            bytes[20] ^= 1;
            match seed % 3 {
                0 => fs::write(part, &bytes).unwrap(),
                1 => fs::write(part, &bytes[..20]).unwrap(),
                _ => fs::remove_file(part).unwrap(),
            }
            if seed % 2 == 1 {
                Fault::Crash.inject(&bed.cluster, leader, seconds(5), sleep(seconds(5))).await;
            }
        };
        let (job, ()) = join(bed.submit(Some("out")), spoil).await;
        assert_eq!(bed.ended(job).await.state, JobState::Done);
        assert!(answers_in(&out) == answers_in(&expected));
        bed.clear([calm, job]).await;
    };
    (7_300_040..7_300_058).for_each(|seed| simulate(seed, regression_test(seed)).assert_clean());
}

#[test]
fn no_part_is_visible_until_another_machine_than_its_writer_has_checked_it() {
    let regression_test = || async {
        // Every node has a copy of the model, so the one that is left can score all the parts.
        let bed = Bed::with_plan([64; 4], JobPlan { replicas: 4, ..Default::default() }).await;
        let (out, leader) = (bed.out.path().join("out"), bed.cluster.leader().await);
        let others = bed.cluster.others(&[leader]);
        let leave_one_machine = async {
            as_soon_as("a part is staged", async || a_staged_part(&out).is_some()).await;
            others.iter().for_each(|&node| bed.cluster.crash(node));
        };
        let (job, ()) = join(bed.submit(Some("out")), leave_one_machine).await;
        sleep(seconds(60)).await;
        assert!(answers_in(&out) == Default::default());
        let awaited = bed.cluster.client.job(job).await.unwrap().waiting_for.unwrap();
        assert!(awaited.contains("to check them"), "{awaited}");
        others.iter().for_each(|&node| bed.cluster.boot(node));
        assert_eq!(bed.ended(job).await.state, JobState::Done);
        assert!(answers_in(&out).1);
        bed.clear([job]).await;
    };
    (7_300_060..7_300_070).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn a_job_that_is_cancelled_at_any_moment_leaves_all_its_answers_or_none() {
    let regression_test = |seed: u64| async move {
        let bed = Bed::start(64).await;
        let (began, calm) = (now(), bed.submit(Some("calm")).await);
        bed.ended(calm).await;
        let (calm_time, job) = (now() - began, bed.submit(Some("out")).await);
        sleep(calm_time * (seed % 20) as u32 / 20).await;
        let [out, expected] = ["out", "calm"].map(|it| bed.out.path().join(it));
        let is_cancelled = std::cell::Cell::new(false);
        let cancel = async {
            is_cancelled
                .set(bed.cluster.client.cancel(job).await.unwrap().state == JobState::Cancelled);
            sleep(seconds(20)).await;
        };
        let follower = bed.cluster.others(&[bed.cluster.leader().await])[0];
        bed.cluster.pause(follower, cancel).await;
        sleep(seconds(10)).await;
        assert!(
            answers_in(&out)
                == if is_cancelled.get() { Default::default() } else { answers_in(&expected) }
        );
        bed.clear([calm, job]).await;
    };
    (7_300_000..7_300_020).for_each(|seed| simulate(seed, regression_test(seed)).assert_clean());
}

#[test]
fn a_job_that_is_deleted_at_any_moment_leaves_all_its_answers_or_no_file() {
    let regression_test = |seed: u64| async move {
        let bed = Bed::start(64).await;
        let (began, calm) = (now(), bed.submit(Some("calm")).await);
        bed.ended(calm).await;
        let (calm_time, job) = (now() - began, bed.submit(Some("out")).await);
        sleep(calm_time * (seed % 20) as u32 / 20).await;
        bed.cluster.client.delete(job).await.unwrap();
        sleep(seconds(10)).await;
        let [left, whole] = ["out", "calm"]
            .map(|it| fs::read_dir(bed.out.path().join(it)).map_or(0, Iterator::count));
        assert!(left == 0 || left == whole, "{left} of {whole} files are left");
        bed.clear([calm]).await;
    };
    (7_300_020..7_300_040).for_each(|seed| simulate(seed, regression_test(seed)).assert_clean());
}

#[test]
fn jobs_beyond_the_first_few_are_queued_and_one_that_cannot_fit_is_refused() {
    let regression_test = async {
        let bed = Bed::start(2).await;
        let job = bed.submit(Some("out")).await;
        assert_eq!(bed.ended(job).await.error.unwrap().kind, rotamax_base::ErrorKind::NoCapacity);
        assert!(!bed.out.path().join("out").exists());
    };
    simulate(7_300_000, regression_test).assert_clean();

    let regression_test = async {
        let bed = Bed::start(64).await;
        let jobs = join_all((0..6).map(|_| bed.submit(None))).await;
        let is_queued = |it: &JobView| it.state == JobState::Queued;
        as_soon_as("one is queued", async || {
            bed.cluster.client.jobs().await.unwrap().iter().any(is_queued)
        })
        .await;
        for &job in &jobs {
            assert_eq!(bed.ended(job).await.state, JobState::Done);
        }
        bed.clear(jobs).await;
    };
    simulate(7_300_001, regression_test).assert_clean();
}

#[test]
fn jobs_take_turns_if_the_nodes_can_hold_only_one_model() {
    // Two jobs may each get a node of their own, if several can hold a model.
    check_that_pairs_take_turns([13; 4], 1);
    check_that_pairs_take_turns([11, 11, 11, 13], 6);
}

fn check_that_pairs_take_turns(node_mib: [u64; 4], fewest_waits: u32) {
    let regression_test = async move {
        // A node of 13 has 21 MiB for tasks, of which a part takes 18 and a model just over 2.
        let bed = Bed::with_nodes(node_mib).await;
        let has_waited = std::cell::Cell::new(false);
        let run = async |out| {
            let job = bed.submit(Some(out)).await;
            as_soon_as("it is done", async || {
                let view = bed.cluster.client.job(job).await.unwrap();
                let waits = view.waiting_for.is_some_and(|it| it.contains("other scoring jobs"));
                has_waited.update(|it| it | waits);
                view.state == JobState::Done
            })
            .await;
            job
        };
        let (mut jobs, mut waits) = (Vec::new(), 0);
        for pair in [["a", "b"], ["c", "d"], ["e", "f"], ["g", "h"], ["i", "j"], ["k", "l"]] {
            jobs.extend(join_all(pair.map(&run)).await);
            let [first, second] = pair.map(|out| answers_in(&bed.out.path().join(out)));
            assert!(first == second);
            waits += u32::from(has_waited.take());
        }
        assert!(waits >= fewest_waits, "{waits}");
        bed.clear(jobs).await;
    };
    simulate(7_300_002, regression_test).assert_clean();
}

#[test]
fn held_out_rows_in_parts_give_the_figures_of_one_step_whichever_node_is_lost() {
    let regression_test = |seed: u64| async move {
        let cluster = Cluster::start(NodePlan::large(4)).await;
        let prepare = || JobPlan { parts: 1, ..Default::default() }.prepare();
        let file = fs::read_dir(&cluster.share(&prepare()).paths()[0]).unwrap().next().unwrap();
        let rows = fs::read(file.unwrap().path()).unwrap();
        let rows = rows.repeat((256_usize << 10).div_ceil(rows.len()));
        let mut results = Vec::new();
        for pieces in [1, 3] {
            let job = prepare();
            let validation =
                vec![Input::from_bytes("held-out.svm", rows.repeat(3 / pieces)); pieces];
            let (new, data) =
                (NewJob { validation, ..job.submission.clone() }, Data::Streamed(job.inputs()));
            let id = cluster.client.submit(&new, &data, &|_| ()).await.unwrap().job;
            if pieces > 1 {
                as_soon_as("it is trained", async || {
                    cluster.status(id).await.unwrap().state == JobState::Done
                })
                .await;
                sleep(Duration::from_millis(seed / 4 % 4 * 3)).await;
                Fault::Crash
                    .inject(&cluster, seed as usize % 4, seconds(8), sleep(seconds(8)))
                    .await;
            }
            results.push(cluster.client.wait(id, Until::Ended, |_| ()).await.unwrap().validation);
            cluster.delete(id).await.unwrap();
        }
        assert!(matches!(results[0], Some(Validation::Done(_))), "{results:?}");
        assert_eq!(results[0], results[1]);
        cluster.settle().await;
    };
    (7_300_000..7_300_016).for_each(|seed| simulate(seed, regression_test(seed)).assert_clean());
}
