//! How much metadata a job has, and how much is reserved for it. The planner's [`Metadata`] says
//! what that takes of the nodes' memory.

use rotamax_planner::Metadata;
use rotamax_wire::Submission;
use serde::Serialize;

use super::Job;

/// What every job takes in etcd and in the leader, besides its submission and its texts.
const PROGRESS_BYTES: u64 = 1500;
const JOB_BYTES: u64 = 3000;
/// What a text takes once it is parsed, besides its characters.
const TEXT_BYTES: u64 = 64;

/// The metadata of records that are mostly texts. Short ones take many times their size as JSON.
pub(super) fn of_texts(records: &impl Serialize) -> Metadata {
    let json = serde_json::to_vec(records).expect("records are plain data");
    let texts = json.iter().filter(|&&byte| byte == b'"').count() as u64 / 2;
    Metadata::of_records(json.len() as u64, json.len() as u64 / 2 + texts * TEXT_BYTES / 2)
}

/// Like [`of_texts`], but the label maps count with the memory that they take.
pub(super) fn of_submission(submission: &Submission) -> Metadata {
    let mut rest = submission.clone();
    let options = &mut rest.options;
    let maps = [Some(std::mem::take(&mut options.label_map)), options.own_label_map.take()];
    maps.iter().flatten().filter(|it| !it.is_empty()).fold(of_texts(&rest), |sum, map| {
        let json = serde_json::to_vec(map).expect("labels are plain data");
        sum + Metadata::of_records(json.len() as u64, map.memory_bytes() as u64)
    })
}

impl Job {
    /// The metadata that does not follow from the size of its data: its submission, its uploads,
    /// its parent and what it has to say about its rows.
    pub fn fixed_metadata(&self) -> Metadata {
        let progress = &self.progress;
        let bad_rows = progress.bad_rows.first.iter().flat_map(|row| [&row.file, &row.reason]);
        let texts = bad_rows.chain(&progress.warnings);
        let texts = texts.chain(progress.failure.iter().map(|error| &error.message));
        let texts = texts.chain(progress.sources.iter().map(|source| &source.address));
        let texts = texts.chain(progress.input_names.iter().flat_map(|names| names.values()));
        let text_bytes: u64 = texts.map(|text| text.len() as u64 + TEXT_BYTES).sum();
        let text_bytes = text_bytes + progress.readers.len() as u64 * TEXT_BYTES;
        let text_bytes = text_bytes + self.model_columns_bytes();
        let plan = progress.scoring.as_ref().and_then(|it| it.plan.as_ref());
        let (names, input) =
            plan.map_or((&progress.file_names, &progress.input), |it| (&it.names, &it.input));
        let text_bytes = text_bytes + names.as_ref().map_or(0, |it| it.record_bytes());
        let text_bytes = text_bytes + input.as_ref().map_or(0, |it| it.record_bytes());
        let text_bytes =
            text_bytes + self.submission.pinned_files.as_ref().map_or(0, |it| it.record_bytes());
        let text_bytes = text_bytes + plan.map_or(0, |it| 8 * it.breaks.len() as u64);
        let parent = self.parent.iter().map(|it| it.objects().count());
        let header = usize::from(progress.model_header.is_some());
        let objects = self.uploads().chain(self.scoring_objects()).count()
            + self.stand_ins().count()
            + parent.sum::<usize>()
            + header;
        self.submission_metadata
            + Metadata::of_records(PROGRESS_BYTES + text_bytes, JOB_BYTES + text_bytes / 2)
            + Metadata::of_objects(objects as u64, self.submission.replicas)
    }

    /// The most that the columns which it remembers in place of its data's take.
    pub(super) fn model_columns_bytes(&self) -> u64 {
        self.progress
            .model_columns
            .as_ref()
            .map_or(0, |_| rotamax_sources::ModelColumns::MOST_BYTES)
    }

    /// The metadata of the data set and the epochs that it has now.
    pub fn stored_metadata(&self) -> Metadata {
        let Submission { keep_epochs, replicas, .. } = self.submission;
        let data = self.data.iter().map(|it| it.catalogue.len() + it.example_blocks.len() + 3);
        let epochs = &self.committed_epochs.epochs;
        let blocks = epochs.last().map_or(0, |last| last.blocks.len() as u32);
        let shards = epochs.iter().map(|committed| committed.normalizers.len() as u64).sum();
        Metadata::of_objects(data.sum::<usize>() as u64, replicas)
            + Metadata::of_epochs(epochs.len() as u32, blocks, shards, keep_epochs, replicas)
    }

    /// Like [`Self::stored_metadata`], but an admitted job has the most that it can come to have on
    /// this many nodes, until it ends. The second figure is what it has on top of that while it
    /// works.
    pub fn reserved_metadata(&self, nodes: usize) -> (Metadata, Metadata) {
        let stored = self.stored_metadata();
        let Some(shape) = self.progress.shape.filter(|_| self.is_active()) else {
            return (stored, Metadata::default());
        };
        let needs = self.needs(shape);
        (needs.final_metadata(nodes).max(stored), needs.working_metadata())
    }

    /// The metadata of the old epochs that are kept only because clients are reading them, or for a backup.
    pub fn pinned_metadata(&self) -> Metadata {
        let epochs = &self.committed_epochs;
        let begun = epochs.backup.begun.iter().filter(|it| !epochs.read_pins.contains_key(it));
        let pinned = epochs.read_pins.keys().chain(begun).filter(|&&epoch| !epochs.keeps(epoch));
        let blocks = pinned.filter_map(|&epoch| epochs.epoch(epoch)).map(|it| it.blocks.len());
        Metadata::of_class_blocks(blocks.sum::<usize>() as u64, self.submission.replicas)
    }

    /// The metadata of one of its epochs' class blocks.
    pub fn epoch_metadata(&self) -> Metadata {
        Metadata::of_class_blocks(self.class_blocks().into(), self.submission.replicas)
    }

    /// Whether a read of this epoch, or of the last, would pin one more beside those that are pinned.
    pub fn would_pin_another_epoch(&self, epoch: Option<u32>) -> bool {
        let epochs = &self.committed_epochs;
        self.is_active()
            && !epochs.keep_epochs
            && !epochs.read_pins.is_empty()
            && !epochs.read_pins.contains_key(&epoch.unwrap_or(epochs.last_epoch()))
    }
}
