//! How much memory and disk a job needs, from its shape and from what has been measured so far.

use std::sync::Arc;

use rotamax_algorithm::{Layout, Shape, TrialPlan};
use rotamax_planner::{Footprint, Needs, StepMemory};
use rotamax_wire::{Measured, Object, ShuffleSizes, Source, Submission};

use super::{Job, disk::Counted, phase::Phase};

impl Job {
    /// The sizes that admission needs beside the shape, as far as they are known.
    pub(super) fn measured(&self) -> Measured {
        match (&self.work.phase, &self.data) {
            _ if self.is_admitted() => self.progress.measured,
            (Phase::Ingesting(ingest), _) => ingest.measured(),
            (Phase::Deferred { measured, .. }, _) => *measured,
            // They were copied from the job that read the files.
            _ if self.files.is_some() => self.progress.measured,
            // They were recorded when its trial ended.
            _ if !matches!(self.submission.source, Source::SameAs(_)) => self.progress.measured,
            (_, Some(data)) => {
                let (header, pages) =
                    (data.catalogue[0], Object::total_bytes(&data.catalogue[1..]));
                let terms_per_kib = self.progress.measured.terms_per_kib;
                Measured {
                    scaled_columns: data.scaled_columns,
                    traits: data.traits,
                    terms_per_kib,
                    ..Measured::default()
                }
                .with_catalogue(header.bytes, pages, data.stats.bytes)
            }
            (_, None) => Measured::default(),
        }
    }

    /// The memory and the disk that it needs, if its data has this shape.
    pub fn needs(&self, shape: Shape) -> Needs {
        self.needs_with(shape, self.measured())
    }

    /// Like [`Self::needs`], for sizes that it has not measured itself.
    pub fn needs_with(&self, shape: Shape, measured: Measured) -> Needs {
        let Submission { replicas, keep_epochs, replicas_per_slice, ref config, .. } =
            self.submission;
        // Only an admitted job keeps them, because only its metadata has room for a layout.
        let (footprint, steps) = match self.progress.shape == Some(shape) {
            true => self.sizes.get_or_init(|| self.work_out_sizes(shape, measured)).clone(),
            false => self.work_out_sizes(shape, measured),
        };
        let parent_header = self.parent.as_ref().and_then(|parent| parent.catalogue.first());
        Needs {
            warm_start: config.parent.is_some(),
            parent_header_bytes: parent_header.map_or(0, |header| header.bytes)
                + self.model_columns_bytes(),
            footprint,
            epochs: config
                .last_epoch_with(self.progress.chosen_epochs.or(Some(config.epochs_for(shape)))),
            replicas,
            keep_epochs,
            max_model_bytes: self.submission.max_model_bytes,
            replicas_per_slice,
            most_nodes: self.progress.most_nodes,
            upload_bytes: self.uploads().map(|object| object.bytes).sum(),
            held_out_bytes: self.held_out().map(|object| object.bytes).sum(),
            reads_files: self.data.is_none() || self.files().is_some(),
            reads_once: self.progress.reads_once,
            taken_data_bytes: self.taken_data_bytes(&Counted::default()),
            measured,
            steps,
        }
    }

    /// Its needs if its example blocks and its pages come out as uneven as they can. There are none
    /// once it has been admitted, or has its data.
    pub fn worst_needs(&self, needs: &Needs) -> Option<Needs> {
        if self.is_admitted() || self.data.is_some() {
            return None;
        }
        let mut worst = needs.measured;
        worst.shuffle.assembling_bytes = worst.shuffle.most_assembling_bytes;
        Some(Needs {
            steps: self.step_memory(needs.footprint.layout(), worst),
            footprint: needs.footprint.clone().at_worst(worst.shuffle.row_spread),
            ..needs.clone()
        })
    }

    fn step_memory(&self, layout: &Layout, measured: Measured) -> StepMemory {
        let steps = StepMemory::new(layout, measured)
            .with_validation(layout, measured, &self.submission)
            .with_trials(&self.submission.config, layout.shape, measured);
        // Once the features are numbered, it is known that a node could do it.
        let is_unread = self.shape().is_none();
        let steps = if is_unread { steps.with_numbering(layout.shape, 0) } else { steps };
        match (&self.parent, &self.progress.model_columns) {
            (Some(parent), _) => steps.with_parent(layout.shape, measured, parent),
            (None, Some(_)) => steps.with_own_header(layout.shape, measured),
            (None, None) => steps,
        }
    }

    fn work_out_sizes(&self, shape: Shape, mut measured: Measured) -> (Footprint, StepMemory) {
        let config = &self.submission.config;
        let layout = self.layout.clone().unwrap_or_else(|| {
            let parent = self.parent.iter().flat_map(|parent| &parent.blocks);
            let parent = Vec::from_iter(parent.map(|block| block.bytes));
            Arc::new(Layout::worst_case(config, shape, measured.scaled_columns, &parent))
        });
        measured.shuffle = match &self.data {
            Some(data) => {
                let pages = data.catalogue.iter().skip(1).map(|page| page.bytes);
                ShuffleSizes { most_page_bytes: pages.max().unwrap_or(0), ..Default::default() }
            }
            None => ShuffleSizes { most_page_bytes: 0, ..measured.shuffle },
        };
        let steps = self.step_memory(&layout, measured);
        let footprint = match &self.data {
            Some(data) if !data.block_sizes.is_empty() => {
                Footprint::of_blocks(layout, &data.block_sizes)
            }
            Some(data) => {
                let stored = Vec::from_iter(data.example_blocks.iter().map(|block| block.bytes));
                Footprint::measured(layout, &stored)
            }
            None => Footprint::estimated(layout),
        };
        let trials = TrialPlan::new(config, shape, measured.traits);
        (footprint.with_solution(trials.solution_bytes()), steps)
    }

    /// How many blocks [`Self::needs`] goes through, which is a measure of the time that it takes.
    pub fn blocks(&self) -> u64 {
        if self.progress.dropped.is_some() {
            return 0;
        }
        let example_blocks = self.shape().map_or(0, |shape| shape.example_blocks);
        u64::from(self.class_blocks()) + u64::from(example_blocks)
    }

    /// How many class blocks it has. This is 0 until the shape of its data is known, and then an
    /// estimate until it has its schedule.
    pub fn class_blocks(&self) -> u32 {
        let committed = self.committed_epochs.epochs.last().map(|last| last.blocks.len() as u32);
        let estimate = |shape| Layout::most_class_blocks(&self.submission.config, shape, 0);
        let known = self.layout.as_ref().map(|layout| layout.class_blocks()).or(committed);
        known.or_else(|| self.shape().map(estimate)).unwrap_or(0)
    }
}
