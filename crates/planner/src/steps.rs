//! Bounds the memory of the steps that run on a single node: making a job's schedule, making a warm
//! start's first weights, and scoring the held-out rows.
//!
//! Admission and the leader get these sizes from the same place. So a step is never given less than
//! it needs, and a job is never admitted unless some node can run each of its steps.

use rotamax_algorithm::{ClassOrder, Config, Layout, Shape, TrialPlan};
use rotamax_base::{ByteSize, Result};
use rotamax_features::{CatalogueHeader, FeatureMatcher, Pages, ReadingNeeds};
use rotamax_model::{Inheritance, TableSize};
use rotamax_wire::{Measured, ShuffleSizes, Submission, record::ParentRecord};

use crate::{footprint::memory_for_task, ingest, lack::Lack};

/// A warm start fetches this many pages of the catalogues together.
pub const PAGES_AT_ONCE: usize = 2;

/// Validation scores at least this many bytes of rows at a time. It fetches the whole model for each
/// batch, so it takes up to one part in [`VALIDATION_BATCH_SHARE`] of a node's memory more.
const VALIDATION_BATCH_BYTES: u64 = 3 << 20;
const VALIDATION_BATCH_SHARE: u64 = 16;
/// Validation fetches class blocks together, which is faster, until they take this many stored bytes.
pub const VALIDATION_GROUP_BYTES: u64 = 256 << 10;
/// Validation puts several blocks in one scoring table only if that takes at most this much more memory
/// than an empty table.
pub const VALIDATION_TABLE_BYTES: u64 = 2 << 20;
/// What an evaluation keeps for each class, besides its label.
const VALIDATION_CLASS_BYTES: u64 = 128;

/// What making a schedule takes for each class, class block and scaled column. This covers the
/// tables that it is made from, the schedule itself and its stored form.
const SCHEDULING_CLASS_BYTES: u64 = 192;
const SCHEDULING_BLOCK_BYTES: u64 = 256;
const SCHEDULING_COLUMN_BYTES: u64 = 96;

/// A schedule that holds a solved model is no larger than this, with class blocks of the usual width.
const MOST_SOLUTION_BYTES: u64 = 2 << 20;

/// The most memory that each of a job's single-node steps takes. It is 0 for a step that the job
/// does not have.
#[derive(Clone, Copy, Debug, Default)]
pub struct StepMemory {
    /// What scoring the held-out rows holds throughout: the header and one page of the catalogue, the
    /// figures for each class, and one line of input.
    pub validation_fixed_bytes: u64,
    /// The stored size of the header that this allows for.
    pub validation_header_bytes: u64,
    /// The memory to read the headers of the job's catalogue and its parent's. The next two sizes
    /// include it.
    pub headers_bytes: u64,
    /// The memory to count the labels and number the features, while that is still to be done.
    pub numbering_bytes: u64,
    /// The memory to scatter a chunk, to assemble an example block or a page, and to order the classes.
    pub shuffling_bytes: [u64; 3],
    /// The memory to make the schedule.
    pub scheduling_bytes: u64,
    /// The memory to run the trials with which that step begins.
    pub trial_bytes: u64,
    /// The memory to make a warm start's first class blocks from its parent's.
    pub inheriting_bytes: u64,
    /// The memory to score the finished model on the held-out rows.
    pub validating_bytes: u64,
}

impl StepMemory {
    /// The sizes for a job with no parent and no held-out rows.
    pub fn new(layout: &Layout, measured: Measured) -> Self {
        let ShuffleSizes { scattering_bytes, assembling_bytes, ordering_bytes, .. } =
            measured.shuffle;
        Self {
            shuffling_bytes: [scattering_bytes, assembling_bytes, ordering_bytes],
            scheduling_bytes: schedule_bytes(layout.shape, layout.class_blocks().into())
                + u64::from(measured.scaled_columns) * SCHEDULING_COLUMN_BYTES
                + 4 * layout.text_gaps_bytes(),
            ..Self::default()
        }
    }

    /// Adds the numbering of the features, for labels of about `name_bytes`. With 0 it is a lower bound.
    #[must_use]
    pub fn with_numbering(self, shape: Shape, name_bytes: u64) -> Self {
        Self { numbering_bytes: ingest::numbering_bytes(shape, name_bytes), ..self }
    }

    /// Adds the trials of a job with these options, if it has any.
    #[must_use]
    pub fn with_trials(self, config: &Config, shape: Shape, measured: Measured) -> Self {
        let bytes = TrialPlan::new(config, shape, measured.traits).memory_bytes();
        // The step has the statistics and the order meanwhile.
        Self { trial_bytes: if bytes > 0 { bytes + self.scheduling_bytes } else { 0 }, ..self }
    }

    /// Adds the header that a job makes if its model remembers other columns than its stored data does.
    #[must_use]
    pub fn with_own_header(self, shape: Shape, measured: Measured) -> Self {
        let header_bytes = CatalogueHeader::most_memory_bytes(shape.classes, measured.header_bytes);
        Self { scheduling_bytes: self.scheduling_bytes.max(header_bytes), ..self }
    }

    /// Adds the steps of a warm start.
    #[must_use]
    pub fn with_parent(self, shape: Shape, measured: Measured, parent: &ParentRecord) -> Self {
        let mut parent_parts = parent.catalogue.iter().map(|part| part.bytes);
        let headers_bytes =
            CatalogueHeader::most_memory_bytes(shape.classes, measured.header_bytes)
                + CatalogueHeader::most_memory_bytes(
                    parent.shape.classes,
                    parent_parts.next().unwrap_or(0),
                );
        let page_bytes = parent_parts.fold(most_page_bytes(shape, measured), u64::max);
        let matching_bytes = headers_bytes
            + FeatureMatcher::most_memory_bytes(shape, parent.shape, FeatureMatcher::MOST_PASSES)
            + PAGES_AT_ONCE as u64 * page_bytes;

        // The catalogues have been dropped by the time that any of this is held.
        let block_bytes = parent.blocks.iter().map(|block| block.bytes).max().unwrap_or(0);
        let held_bytes = block_bytes + self.scheduling_bytes;
        let describing_bytes = schedule_bytes(parent.shape, parent.blocks.len() as u64)
            + 2 * parent.schedule.bytes.min(MOST_SOLUTION_BYTES);
        let inheritance_bytes = Inheritance::most_memory_bytes(parent.shape);
        let converting_bytes =
            inheritance_bytes + Inheritance::working_bytes(parent.most_block_rows);
        Self {
            headers_bytes,
            // The features are matched for the schedule too, which has the columns that the job inherits.
            scheduling_bytes: matching_bytes.max(held_bytes + describing_bytes + inheritance_bytes),
            inheriting_bytes: matching_bytes.max(held_bytes + converting_bytes),
            ..self
        }
    }

    /// Adds the scoring of the submission's held-out rows, if it has any.
    #[must_use]
    pub fn with_validation(
        self,
        layout: &Layout,
        measured: Measured,
        submission: &Submission,
    ) -> Self {
        let pieces = submission.validation.iter().map(|(_, upload)| upload.bytes);
        let Some(piece_bytes) = pieces.max() else { return self };
        let (features, classes) = (layout.shape.features, u64::from(layout.block_width));
        let table_bytes = |size: TableSize| size.table_bytes(features) + size.building_bytes();
        let shared_bytes = table_bytes(TableSize::default()) + VALIDATION_TABLE_BYTES;
        let weight_bytes = layout.blocks().iter().map(|block| {
            let rows = u64::from(block.max_features);
            let alone_bytes = table_bytes(TableSize::of_block(classes, rows, rows * classes));
            block.max_stored_bytes.max(VALIDATION_GROUP_BYTES) + alone_bytes.max(shared_bytes)
        });
        let (shape, needs) = (layout.shape, submission.validation_needs);
        // An evaluation has its own copy of the labels, which are in the header.
        let validation_fixed_bytes =
            CatalogueHeader::most_memory_bytes(shape.classes, measured.header_bytes)
                + most_page_bytes(shape, measured)
                + u64::from(shape.classes) * VALIDATION_CLASS_BYTES
                + measured.header_bytes
                + needs.line_memory_bytes();
        // Until the data has been read, this must be the least that the job can need.
        let terms_per_kib = measured.terms_per_kib.unwrap_or_else(|| match measured.header_bytes {
            0 => 0,
            _ => ReadingNeeds::terms_per_kib(&submission.options),
        });
        let scoring_bytes = validation_fixed_bytes
            + VALIDATION_BATCH_BYTES
            + piece_bytes
            + needs.piece_memory_bytes(terms_per_kib)
            + weight_bytes.max().unwrap_or(0);
        let reading_schedule = schedule_bytes(layout.shape, layout.class_blocks().into());
        Self {
            validation_fixed_bytes,
            validation_header_bytes: measured.header_bytes,
            validating_bytes: scoring_bytes.max(reading_schedule),
            ..self
        }
    }

    /// `validation_fixed_bytes` for a model whose header has this stored size. A warm start's may be
    /// larger than its data's, by the names of its parent's columns.
    pub fn validation_bytes_with(&self, header_bytes: u64) -> u64 {
        let more_bytes = header_bytes.saturating_sub(self.validation_header_bytes);
        self.validation_fixed_bytes + CatalogueHeader::most_memory_bytes(0, more_bytes)
    }

    /// The memory for one batch of held-out rows, on a node that has this much for its tasks.
    pub fn validation_batch_bytes(&self, task_bytes: u64) -> u64 {
        let spare_bytes = task_bytes.saturating_sub(self.validating_bytes);
        VALIDATION_BATCH_BYTES + spare_bytes.min(task_bytes / VALIDATION_BATCH_SHARE)
    }

    /// Refuses a job if the largest node, which has this much for its tasks, cannot run every step.
    /// Metadata takes up to `overhead_bytes` more of its memory.
    pub(crate) fn check(&self, largest_task_bytes: u64, overhead_bytes: u64) -> Result<(), Lack> {
        let [scattering_bytes, assembling_bytes, ordering_bytes] = self.shuffling_bytes;
        let steps = [
            ("counting its labels and numbering its features", self.numbering_bytes),
            ("numbering the features of its rows", scattering_bytes),
            ("assembling an example block or a page of its features", assembling_bytes),
            ("grouping its classes", ordering_bytes),
            ("making its schedule", self.scheduling_bytes),
            ("trying its settings on a sample", self.trial_bytes),
            ("reading its parent model", self.inheriting_bytes),
            ("scoring its --validation rows", self.validating_bytes),
        ];
        // The largest is named, so that the memory which the refusal advises is enough for them all.
        let (step, bytes) = steps.into_iter().max_by_key(|step| step.1).expect("there are steps");
        check_step_fits(step, bytes, largest_task_bytes, overhead_bytes)
    }
}

/// Estimates the largest page of the catalogue, because a job is admitted before its pages are made.
/// One page may have far longer names than the others, so this allows eight times the mean, or more
/// if more is known.
fn most_page_bytes(shape: Shape, measured: Measured) -> u64 {
    let names_bytes = measured.catalogue_bytes.saturating_sub(measured.header_bytes);
    let mean_bytes = names_bytes / u64::from(Pages::new(shape.features).count().max(1));
    names_bytes.min(8 * mean_bytes).max(measured.shuffle.most_page_bytes)
}

fn schedule_bytes(shape: Shape, class_blocks: u64) -> u64 {
    u64::from(shape.classes) * SCHEDULING_CLASS_BYTES
        + class_blocks * SCHEDULING_BLOCK_BYTES
        + 3 * ClassOrder::most_vector_bytes(shape)
}

/// Refuses a job if one of its steps needs more `bytes` than the largest node has for its tasks.
fn check_step_fits(
    step: &str,
    bytes: u64,
    largest_task_bytes: u64,
    overhead_bytes: u64,
) -> Result<(), Lack> {
    if bytes <= largest_task_bytes {
        return Ok(());
    }
    let before = format!(
        "{step} needs {} of memory on one node, and the largest has {} for all its work. It would \
         fit with",
        ByteSize(bytes),
        ByteSize(largest_task_bytes),
    );
    let memory = Some(memory_for_task(bytes + overhead_bytes));
    Err(Lack { before, memory, is_for_one_node: true, after: String::new() })
}
