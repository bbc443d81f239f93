use rotamax_base::ErrorKind;
use rotamax_wire::{
    archive::ArchivedModel,
    name_history::{Expiry, NewNote},
};

use super::*;

/// Some clusters and their one archive, which has only the name `weekly`.
#[derive(Default)]
struct World {
    views: Vec<NameView>,
    archive: Listing,
}

impl World {
    fn new_cluster(&mut self) -> usize {
        let cluster = 100 - self.views.len() as u64;
        self.archive.clusters.push(cluster);
        self.views.push(NameView { cluster, ..NameView::default() });
        self.views.len() - 1
    }

    fn begin(&mut self, at: usize, job: JobId, user: &str) {
        let job = NamedJob { job, user: user.into(), is_done: false, expired_namesake: None };
        self.views[at].jobs.push(job);
    }

    /// Each model is dated earlier than the one before it, and its folder is called `AT/JOB`.
    fn finish(&mut self, at: usize, job: JobId, user: &str) {
        self.begin(at, job, user);
        let (view, archive) = (&mut self.views[at], &mut self.archive);
        view.jobs.last_mut().unwrap().is_done = true;
        let time = (999 - archive.models.len()).to_string();
        let model = ArchivedModel { time, job, user: user.into(), fingerprint: "0".into() };
        archive.models.push((model.clone(), format!("{at}/{job}").into()));
        archive.notes.push(Note {
            model,
            cluster: view.cluster,
            era: view.record.era_of(job),
            arrival: archive.clusters.iter().position(|&it| it == view.cluster).unwrap() as u64,
            clusters: archive.clusters.len() as u64,
            deleted_in: None,
        });
    }

    fn expire(&mut self, at: usize, job: JobId) {
        let jobs = &mut self.views[at].jobs;
        let gone = jobs.remove(jobs.iter().position(|it| it.job == job).unwrap());
        for other in jobs.iter_mut().filter(|it| it.user == gone.user) {
            other.expired_namesake = other.expired_namesake.max(Some(job));
        }
    }

    fn finish_and_expire(&mut self, at: usize, job: JobId) {
        self.finish(at, job, "ann");
        self.expire(at, job);
    }

    fn delete(&mut self, at: usize, job: JobId, is_noted: bool) {
        let view = &mut self.views[at];
        view.jobs.retain(|it| it.job != job);
        let is_own = |it: &&Note| it.cluster == view.cluster && it.model.job == job;
        let note = self.archive.notes.iter().rfind(is_own).unwrap().clone();
        let deleted_in = Some(view.record.present_era().id);
        if is_noted {
            self.archive.notes.push(Note { deleted_in, ..note });
        } else {
            let (name, Note { model, era, .. }) = ("weekly".into(), note);
            view.record.unnoted_deletions.push_back(NewNote { name, model, era, deleted_in });
        }
    }

    fn history(&self, at: usize, user: &str) -> NameHistory {
        let (view, none) = (&self.views[at], Listing::default());
        let archive = if needs_archive(view, user) { &self.archive } else { &none };
        NameHistory::new("weekly", view, archive)
    }

    fn meaning(&self, at: usize, user: &str) -> String {
        match self.history(at, user).model(user) {
            Ok(Entry { remains: Remains::Job, job, .. }) => format!("{at}/{job}"),
            Ok(Entry { remains: Remains::Nothing, .. }) => "gone".into(),
            Ok(archived) => archived.to_string(),
            Err(error) if error.kind == ErrorKind::BadInput => "ambiguous".into(),
            Err(_) => "unknown".into(),
        }
    }
}

#[test]
fn notes_that_came_before_the_former_archives_list_are_counted_by_that_list() {
    for is_in_former_archive in [true, false] {
        let mut world = World::default();
        for _ in 0..3 {
            let cluster = world.new_cluster();
            world.finish(cluster, 1, "ann");
        }
        let notes = &mut world.archive.notes;
        let early = Note { arrival: 0, clusters: 1, ..notes[2].clone() };
        notes.truncate(2 + usize::from(is_in_former_archive));
        notes.push(early);
        let next = world.new_cluster();
        assert_eq!(world.meaning(next, "ann"), "2/1");
    }
}

#[test]
fn no_order_of_expiry_changes_a_meaning() {
    for order in [[1, 2, 5], [1, 5, 2], [2, 1, 5], [2, 5, 1], [5, 1, 2], [5, 2, 1]] {
        let mut world = World::default();
        let own = world.new_cluster();
        (1..=3).for_each(|job| world.finish(own, job, "ann"));
        world.delete(own, 3, order[0] == 1);
        world.begin(own, 4, "ann");
        world.finish(own, 5, "bob");
        for job in order {
            world.expire(own, job);
            let meanings = ["ann", "bob", "cy"].map(|user| world.meaning(own, user));
            assert_eq!(meanings, ["0/2", "0/5", "ambiguous"], "{order:?}");
            assert_eq!(world.history(own, "ann").data("ann").unwrap().job, 2);
        }
    }
}

#[test]
fn a_deleted_model_has_the_name_only_if_its_owner_has_no_other() {
    let mut world = World::default();
    let old = world.new_cluster();
    (1..=2).for_each(|job| world.finish(old, job, "ann"));
    world.delete(old, 2, true);
    let new = world.new_cluster();
    assert_eq!(world.meaning(new, "ann"), "0/1");
    world.delete(old, 1, true);
    world.begin(new, 1, "ann");
    world.finish(new, 2, "bob");
    assert_eq!(world.meaning(new, "ann"), "0/2");
    assert_eq!(world.history(new, "ann").data("ann").unwrap().job, 1);
    world.finish(old, 3, "bob");
    assert!(world.history(old, "ann").jobs("ann").is_err());
    assert_eq!(world.meaning(old, "cy"), "0/3");
}

#[test]
fn a_model_that_is_lost_does_not_pass_its_name_to_an_older_job() {
    let mut world = World::default();
    let own = world.new_cluster();
    world.finish(own, 1, "ann");
    world.finish_and_expire(own, 2);
    world.archive = Listing::default();
    assert_eq!(world.meaning(own, "ann"), "gone");
}

#[test]
fn a_new_cluster_takes_over_what_it_finds_and_never_a_later_clusters_model() {
    let mut world = World::default();
    let first = world.new_cluster();
    world.finish_and_expire(first, 9);
    let second = world.new_cluster();
    assert_eq!(world.meaning(second, "ann"), "0/9");
    world.finish_and_expire(second, 1);
    let [third, trial] = [(); 2].map(|()| world.new_cluster());
    world.finish_and_expire(trial, 1);
    world.finish(trial, 2, "bob");
    let meanings = [first, second, third, trial].map(|at| world.meaning(at, "ann"));
    assert_eq!(meanings, ["0/9", "1/1", "ambiguous", "3/1"]);
    assert_eq!(world.meaning(third, "bob"), "3/2");

    world.finish_and_expire(third, 1);
    let fifth = world.new_cluster();
    assert_eq!(world.meaning(fifth, "ann"), "ambiguous");
    world.finish_and_expire(fifth, 1);
    let sixth = world.new_cluster();
    assert_eq!(world.meaning(sixth, "ann"), "4/1");
}

#[test]
fn models_without_notes_come_first_in_the_order_of_their_times() {
    let mut world = World::default();
    let own = world.new_cluster();
    (1..=2).for_each(|job| world.finish_and_expire(own, job));
    world.archive.notes.clear();
    assert_eq!(world.meaning(own, "ann"), "0/1");
    world.finish(own, 3, "ann");
    world.delete(own, 3, true);
    assert_eq!(world.meaning(own, "ann"), "0/3");
    world.finish_and_expire(own, 4);
    assert_eq!(world.meaning(own, "ann"), "0/4");
    world.archive.models.pop();
    assert_eq!(world.meaning(own, "ann"), "gone");
}

#[test]
fn a_model_that_expired_before_there_were_notes_outranks_an_older_job_and_a_deleted_one() {
    let mut world = World::default();
    let own = world.new_cluster();
    (1..=2).for_each(|job| world.finish(own, job, "ann"));
    world.archive.notes.pop();
    world.views[own].jobs.pop();
    assert_eq!(world.meaning(own, "ann"), "0/1");
    world.views[own].expiries.push(Expiry {
        job: 2,
        user: "ann".into(),
        left: Left::PerhapsArchived,
    });
    assert_eq!(world.meaning(own, "ann"), "0/2");
    world.finish(own, 3, "ann");
    [1, 3].into_iter().for_each(|job| world.delete(own, job, true));
    assert_eq!(world.meaning(own, "ann"), "0/2");
}

#[test]
fn the_name_of_an_archived_model_passes_to_no_other_when_the_archive_has_lost_it() {
    let mut world = World::default();
    let own = world.new_cluster();
    for job in 1..=2 {
        world.finish_and_expire(own, job);
        world.views[own].expiries.push(Expiry { job, user: "ann".into(), left: Left::Archived });
    }
    world.begin(own, 3, "ann");
    for meaning in ["0/2", "gone", "gone"] {
        assert_eq!(world.meaning(own, "ann"), meaning);
        world.archive.notes.pop();
        world.archive.models.pop();
    }
}

#[test]
fn a_drill_on_a_restored_copy_does_not_take_the_name_from_the_originals_later_model() {
    let mut world = World::default();
    let (own, copy) = (world.new_cluster(), 1);
    world.views.push(world.views[own].clone());
    world.views[copy].record.begin_era(1, 77);
    for (cluster, job) in [(copy, 1), (own, 2)] {
        world.finish(cluster, job, "ann");
        let Listing { models, notes, .. } = &mut world.archive;
        models.last_mut().unwrap().0.time = job.to_string();
        notes.last_mut().unwrap().model.time = job.to_string();
    }
    let next = world.new_cluster();
    assert_eq!(world.meaning(next, "ann"), "ambiguous");
}

#[test]
fn a_restored_cluster_gives_no_older_week_than_one_of_an_era_that_its_backup_lacks() {
    let mut world = World::default();
    let (own, restored) = (world.new_cluster(), 1);
    world.finish(own, 1, "ann");
    world.views.push(world.views[own].clone());
    world.views[own].record.begin_era(2, 55);
    world.finish(own, 2, "ann");
    world.views[restored].record.begin_era(2, 77);
    assert_eq!(world.meaning(restored, "ann"), "ambiguous");
    world.finish(restored, 2, "ann");
    assert_eq!([own, restored].map(|it| world.meaning(it, "ann")), ["0/2", "1/2"]);
}

#[test]
fn a_restored_backup_goes_on_from_the_archive_and_leaves_the_original_alone() {
    let mut world = World::default();
    let (own, copy) = (world.new_cluster(), 1);
    world.finish(own, 1, "ann");
    world.views.push(world.views[own].clone());
    world.views[copy].record.begin_era(2, 77);
    world.delete(copy, 1, true);
    world.expire(own, 1);
    world.begin(own, 2, "ann");
    assert_eq!(world.history(own, "ann").data("ann").unwrap().job, 1);
    world.finish_and_expire(own, 3);
    assert_eq!(world.meaning(copy, "ann"), "0/3");
    world.finish_and_expire(copy, 2);
    assert_eq!([own, copy].map(|at| world.meaning(at, "ann")), ["0/3", "1/2"]);
}
