//! Has a node tell the archive which cluster uses it, and which jobs have been deleted.
//!
//! A deletion waits in the cluster's record until then, where clients see it. The note of a model's
//! origin is written with the model, unless an earlier release has archived that.

use std::time::Duration;

use rotamax_wire::{
    JobId, NodeName,
    archive::ChosenArchive,
    name_history::{NewNote, WriteNotes},
    record::{ClusterRecord, Key},
};

use crate::{cluster::Cluster, queue::JobQueue, tasks::TaskHandle};

/// One task has at most this many notes of models that an earlier release has archived.
const MOST_OLD_MODELS: usize = 64;
/// The pause after a failure doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(15)];
/// An attempt that takes this long is taken to hang.
const TIME_LIMIT: Duration = Duration::from_secs(5 * 60);

#[derive(Default)]
pub(crate) struct NameNotes {
    /// The archive in whose list of clusters this leader has seen the cluster.
    listed_in: Option<ChosenArchive>,
    running: Option<Running>,
    /// The node of the last attempt. The next goes to the node after it.
    last_node: Option<NodeName>,
    pause: Duration,
    not_before: Duration,
}

struct Running {
    task: TaskHandle<WriteNotes>,
    archive: ChosenArchive,
    deletions: Vec<NewNote>,
    /// What the record's `unnoted_below` will be.
    unnoted_below: JobId,
    deadline: Duration,
}

impl NameNotes {
    /// Whether the last attempt has failed.
    pub fn is_failing(&self) -> bool {
        !self.pause.is_zero()
    }

    /// Takes in an attempt that has ended, and starts one if it is due.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        record: &mut ClusterRecord,
        jobs: &JobQueue,
        archive: Option<ChosenArchive>,
    ) {
        self.running.take_if(|it| Some(&it.archive) != archive.as_ref());
        self.collect(cluster, record);
        let Some(archive) = archive else { return };
        let names = &record.names;
        let has_work = self.listed_in.as_ref() != Some(&archive)
            || !names.unnoted_deletions.is_empty()
            || names.unnoted_below > 0;
        if !has_work || self.running.is_some() || cluster.now < self.not_before {
            return;
        }
        let nodes = cluster.members.staying().filter(|it| !it.is_suspected()).map(|it| it.name());
        let next = nodes.min_by_key(|&it| (Some(it) <= self.last_node.as_ref(), it));
        let Some(node) = next.cloned() else { return };
        let old = jobs.iter().take_while(|job| job.id() < names.unnoted_below);
        let old = Vec::from_iter(old.filter(|job| job.progress().archive_address.is_some()));
        let (left, old) = old.split_at(old.len().saturating_sub(MOST_OLD_MODELS));
        let deletions = Vec::from(names.unnoted_deletions.clone());
        let notes = old.iter().filter_map(|job| job.name_note(names)).chain(deletions.clone());
        let task =
            WriteNotes { archive: archive.clone(), cluster: record.id, notes: notes.collect() };
        self.running = Some(Running {
            task: cluster.start(&node, task, 0),
            archive,
            deletions,
            unnoted_below: left.last().map_or(0, |job| job.id() + 1),
            deadline: cluster.now + TIME_LIMIT,
        });
        self.last_node = Some(node);
    }

    fn collect(&mut self, cluster: &mut Cluster, record: &mut ClusterRecord) {
        let Some(running) = self.running.take() else { return };
        match cluster.tasks.poll(&running.task) {
            Ok(Some(())) => {
                let before = record.names.clone();
                record.names.unnoted_deletions.retain(|it| !running.deletions.contains(it));
                record.names.unnoted_below = running.unnoted_below;
                if record.names != before {
                    cluster.log.put(Key::Cluster, record);
                }
                (self.listed_in, self.pause) = (Some(running.archive), Duration::ZERO);
            }
            Ok(None) if cluster.now < running.deadline => self.running = Some(running),
            failed => {
                if let (Err(fault), false) = (failed, self.is_failing()) {
                    let error = fault.failure.error;
                    tracing::warn!("the archive takes no notes, and will be tried again: {error}");
                }
                self.pause = (2 * self.pause).clamp(PAUSES[0], PAUSES[1]);
                self.not_before = cluster.now + self.pause;
            }
        }
    }
}
