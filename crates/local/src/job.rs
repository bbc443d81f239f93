//! Runs one job, from reading its rows to saving its model.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use rotamax_algorithm::{
    ClassBlock, Config, DistanceCheck, Findings, Kernel, NewRows, Schedule, reference,
};
use rotamax_base::Result;
use rotamax_features::Catalogue;
use rotamax_ingest::{Bounds, Dataset, IngestOptions, ingest, ingest_rows};
use rotamax_model::{Folder, StoredBlock, check_outside_data};
use rotamax_sources::{CsrRows, ReadOptions};

use crate::{
    EpochReport, Event, Options, Progress, Report, at,
    budget::{Budget, ParentMemory},
    checkpoint::{Checkpoint, EpochState, kept_path},
    engine::Engine,
    outputs::Outputs,
    parent::{ClosedParent, Parent, initial_block, make_schedule},
    validation::Validation,
};

/// The training rows.
#[derive(Clone, Copy, Debug)]
pub enum Source<'a> {
    /// Files and folders.
    Files(&'a [PathBuf]),
    /// A sparse matrix in memory, as Python passes it.
    Rows(CsrRows<'a>),
    /// Rows that [`read_data`] has read already. The reading options are then not used.
    Read(&'a Arc<Dataset>),
}

impl Source<'_> {
    /// Reads the rows, with the classes and features of any model that they are `added_to`, and then opens the parent.
    pub(crate) fn ingest(
        self,
        (read, [parent, added_to]): (&ReadOptions, [Option<&ClosedParent>; 2]),
        bounds: Bounds,
        budget: &Budget,
        scratch: &Path,
        progress: Progress,
    ) -> Result<(Arc<Dataset>, Option<Folder>)> {
        let open_parent = |data: &Dataset| parent.map(|it| it.open(budget, Some(data))).transpose();
        let added_to = added_to.filter(|_| !matches!(self, Self::Read(_)));
        let added_to = added_to.map(|it| it.open(budget, None)).transpose()?;
        let held_bytes = added_to.as_ref().map_or(0, |it| it.catalogue().memory_bytes() as u64);
        let options = IngestOptions {
            read: read.clone(),
            bounds,
            spill: Some(budget.holding(held_bytes).spill(scratch)),
            parent: added_to.as_ref().map(Folder::catalogue),
            progress: Some(&|step, share| progress(Event::Ingest(step, share))),
        };
        let mut data = match self {
            Self::Files(paths) => ingest(paths, &options)?,
            Self::Rows(rows) => ingest_rows(rows, &options)?,
            Self::Read(data) => return Ok((data.clone(), open_parent(data)?)),
        };
        drop(added_to);
        let parent = open_parent(&data)?;
        parent.as_ref().map_or(Ok(()), |parent| data.start_from(parent.catalogue(), read))?;
        data.report().lines().for_each(|line| tracing::warn!("{line}"));
        Ok((Arc::new(data), parent))
    }
}

/// Trains a model. If the same job was interrupted on its way to the same `out`, it resumes from
/// the last saved epoch.
pub fn train(
    source: Source,
    config: &Config,
    options: &Options,
    progress: Progress,
) -> Result<Report> {
    config.validate()?;
    let mut options = options.checked()?;
    if let (Source::Files(paths), [_, ..]) = (source, &options.validation[..]) {
        options.read.table_versions =
            rotamax_sources::shared_table_versions(paths, &options.validation, &options.read)?;
    }
    let options = &options;
    let first_kept = options.keep_epochs.as_ref().map(|all| kept_path(all, 1));
    for out in options.out.iter().chain(&first_kept) {
        // The parent is not among them, because --warm-start may name the model to replace.
        let rows = if let Source::Files(paths) = source { paths } else { &[] };
        let names = Vec::from_iter(options.read.label_names.iter().map(PathBuf::from));
        check_outside_data(out, &[rows, &options.validation, &names].concat())?;
    }
    options.home().as_deref().map_or(Ok(()), Checkpoint::check_place)?;
    let budget = Budget::new(options.machine.memory_bytes)?;
    budget.check_bounds(&options.bounds, config)?;
    let parent = ClosedParent::check(options.warm_start.as_deref(), config.parent, &budget)?;
    let parent_fingerprint = parent.as_ref().map(ClosedParent::fingerprint);
    let mut config = Config { parent: parent_fingerprint, ..config.clone() };
    let scratch = scratch_folder(options)?;
    options.read.check_warm_start(parent.is_some())?;
    config.check_new_rows(!options.bounds.is_empty())?;
    let parents = [parent.as_ref(), parent.as_ref().filter(|_| config.adds_rows())];
    let inherited = parent
        .as_ref()
        .map(|it| it.options_for_child(&options.read, config.new_rows, &budget))
        .transpose()?;
    let read = inherited.as_ref().unwrap_or(&options.read);
    read.label_map.check_one_meaning()?;
    read.label_map.rename_weights(&mut config.label_weights)?;

    options.machine.thread_pool()?.install(|| {
        let started = Instant::now();
        let (mut data, parent) =
            source.ingest((read, parents), options.bounds, &budget, &scratch, progress)?;
        let ingest_seconds = started.elapsed().as_secs_f64();
        let parent = parent.map(|folder| Parent::new(folder, &data, &budget)).transpose()?;
        let (schedule, columns, findings) =
            make_schedule(&config, (&data, &budget), parent.as_ref())?;
        // Training reads only the indexed form of a block, so unless other jobs share the data, the
        // stored form can go.
        let needs_distance = config.exact && !schedule.is_solved();
        let measures_distance =
            needs_distance && DistanceCheck::check_size(schedule.layout().shape).is_ok();
        if !measures_distance {
            Arc::get_mut(&mut data).into_iter().for_each(Dataset::give_each_block_once);
        }
        let config = Config { epochs: Some(schedule.learning_epochs()), ..config.clone() };
        let schedule = Arc::new(schedule);
        let kernel = options.machine.kernel.unwrap_or_else(Kernel::fastest);
        let layout = schedule.layout();

        let mut outputs = Outputs::open(
            &schedule,
            &config,
            (&data, &columns),
            options,
            budget.room_beside(&data),
        )?;
        let resumed_epoch = outputs.epoch() - 1;
        progress(Event::Started { layout, epochs: schedule.epochs(), resumed_epoch })?;
        let job = Job {
            schedule: &schedule,
            data: &data,
            parent: parent.as_ref(),
            measured_config: measures_distance.then_some(&config),
            kernel,
            budget,
            progress,
        };
        let distance = match options.reference {
            true => job.run_reference(&mut outputs)?,
            false => job.run(&mut outputs, &scratch)?,
        };
        if needs_distance && distance.is_none() {
            let cause = if measures_distance { "has too little memory" } else { "is too large" };
            tracing::warn!(
                "--exact may have ended far from its optimum, and the job {cause} to measure that; see whether its loss has stopped falling"
            );
        }
        let findings = Findings {
            distance_from_optimum: distance.or(findings.distance_from_optimum),
            ..findings
        };
        findings.warning().inspect(|warning| tracing::warn!("{warning}"));
        Ok(job.report((outputs.finish(), findings), resumed_epoch, ingest_seconds))
    })
}

/// Reads the rows as [`train`] would with these options, so that several jobs can share them
/// through [`Source::Read`].
pub fn read_data(
    source: Source,
    new_rows: Option<NewRows>,
    options: &Options,
    progress: Progress,
) -> Result<Arc<Dataset>> {
    let options = &options.checked()?;
    let (budget, scratch) = (Budget::new(options.machine.memory_bytes)?, scratch_folder(options)?);
    let parent = ClosedParent::check(options.warm_start.as_deref(), None, &budget)?;
    let read = match &parent {
        Some(parent) => parent.options_for_child(&options.read, new_rows, &budget)?,
        None => options.read.clone(),
    };
    read.label_map.check_one_meaning()?;
    let parents = [parent.as_ref(), parent.as_ref().filter(|_| new_rows == Some(NewRows::Add))];
    let ingest = || source.ingest((&read, parents), options.bounds, &budget, &scratch, progress);
    options.machine.thread_pool()?.install(ingest).map(|(data, _)| data)
}

/// The rows of some files, read only to learn whether jobs on them would fit in the memory.
pub struct Rehearsal {
    data: Dataset,
    budget: Budget,
}

impl Rehearsal {
    /// Reads the files as [`train`] would without a parent, but prints no warnings.
    pub fn read(paths: &[PathBuf], options: &Options, progress: Progress) -> Result<Self> {
        let options = &options.checked()?;
        let budget = Budget::new(options.machine.memory_bytes)?;
        let spill = Some(budget.spill(&scratch_folder(options)?));
        let data = options.machine.thread_pool()?.install(|| {
            let show = |step, share| progress(Event::Ingest(step, share));
            let (read, bounds) = (options.read.clone(), options.bounds);
            ingest(
                paths,
                &IngestOptions { read, bounds, spill, parent: None, progress: Some(&show) },
            )
        })?;
        Ok(Self { data, budget })
    }

    /// The labels and features of the rows.
    pub fn catalogue(&self) -> &Catalogue {
        self.data.catalogue()
    }

    /// Fails as [`train`] would, if this job does not fit.
    pub fn check(&self, config: &Config) -> Result<()> {
        let (schedule, ..) = make_schedule(config, (&self.data, &self.budget), None)?;
        self.budget.plan(&self.data, &schedule, ParentMemory::default(), 0).map(drop)
    }
}

/// Returns the folder for scratch files. It is the one that holds the model, where there must be
/// room, and not `/tmp`, which may be in memory.
fn scratch_folder(options: &Options) -> Result<PathBuf> {
    let Some(model) = options.home() else { return Ok(std::env::temp_dir()) };
    let folder = model.parent().unwrap_or(&model);
    fs::create_dir_all(folder).map_err(at(folder))?;
    Ok(folder.to_owned())
}

struct Job<'a> {
    schedule: &'a Arc<Schedule>,
    data: &'a Dataset,
    parent: Option<&'a Parent>,
    /// The job's options, if its distance from the optimum is to be measured.
    measured_config: Option<&'a Config>,
    kernel: Kernel,
    budget: Budget,
    progress: Progress<'a>,
}

impl Job<'_> {
    /// Returns the model's distance from the optimum, if that is to be measured.
    fn run(&self, outputs: &mut Outputs, scratch: &Path) -> Result<Option<f64>> {
        let held_bytes = outputs.validation.as_ref().map_or(0, Validation::memory_bytes);
        let parent = self.parent.map(Parent::memory).unwrap_or_default();
        let plan = |more| self.budget.plan(self.data, self.schedule, parent, held_bytes + more);
        // The measurement changes no model, so a job that has no memory for it does without.
        let check_bytes = || DistanceCheck::memory_bytes(self.data.catalogue().shape());
        let with_check = self.measured_config.and_then(|_| plan(check_bytes()).ok());
        let measures = with_check.is_some();
        let plan = with_check.map_or_else(|| plan(0), Ok)?;
        tracing::debug!(?plan);
        let workers = plan.workers;
        let mut engine = Engine::new(self.schedule, self.data, (plan, self.kernel), scratch)?;
        let class_blocks = Vec::from_iter(0..self.schedule.layout().class_blocks());
        outputs.start_clock();
        match outputs.checkpoint.as_ref().zip(outputs.epochs.last()) {
            Some((checkpoint, last)) => {
                let (blocks, normalizers) =
                    (checkpoint.blocks()?, checkpoint.normalizers(last.epoch)?);
                engine.each(class_blocks.len(), |index| match blocks.block(index as u32)? {
                    StoredBlock::Sparse(block) => engine.set_block(block),
                    StoredBlock::Dense(_) => unreachable!("format 1 had no such checkpoints"),
                })?;
                engine.adopt_normalizers(&normalizers)?;
            }
            None => {
                engine.start(&class_blocks, &|i| initial_block(self.schedule, self.parent, i))?
            }
        }

        for epoch in outputs.epoch()..=self.schedule.epochs() {
            engine.run_laps(epoch, &class_blocks, self.progress)?;
            let report = outputs.end_epoch(&EpochState {
                loss: engine.finish_epoch(epoch)?,
                block: &|index| engine.block(index),
                normalizers: &|index| engine.normalizers(index),
                model_bytes: engine.model_bytes(),
                workers,
            })?;
            (self.progress)(Event::Epoch(report))?;
        }
        if measures { self.distance(|index| engine.block(index)) } else { Ok(None) }
    }

    fn distance(&self, block: impl Fn(u32) -> Result<Arc<ClassBlock>>) -> Result<Option<f64>> {
        let Some(config) = self.measured_config else { return Ok(None) };
        let stats = self.data.catalogue().stats();
        let examples = |index| self.data.block(index);
        let first = (0..DistanceCheck::first_example_blocks(stats.shape)).map(examples);
        let job = (config, stats, &**self.schedule);
        let check = DistanceCheck::new(job, &first.collect::<Result<Vec<_>>>()?, true)?;
        check.run(block, (examples, stats.shape.example_blocks)).map(Some)
    }

    fn run_reference(&self, outputs: &mut Outputs) -> Result<Option<f64>> {
        let layout = self.schedule.layout();
        self.budget.check_reference(self.data, layout)?;
        let index = |index| self.schedule.index(index, &*self.data.block(index)?);
        let examples = (0..layout.shape.example_blocks).map(index).collect::<Result<Vec<_>>>()?;
        let initial = |index| initial_block(self.schedule, self.parent, index);
        let blocks = (0..layout.class_blocks()).map(initial).collect::<Result<_>>()?;

        outputs.start_clock();
        let last = reference(self.schedule, self.kernel, &examples, blocks, |end| {
            let report = outputs.end_epoch(&EpochState {
                loss: end.loss,
                block: &|index| Ok(Arc::new(end.blocks[index as usize].clone())),
                normalizers: &|index| Ok(end.normalizers[index as usize].clone()),
                model_bytes: end.blocks.iter().map(|block| block.as_bytes().len() as u64).sum(),
                workers: 1,
            })?;
            (self.progress)(Event::Epoch(report))
        })?;
        self.distance(|index| Ok(Arc::new(last.blocks[index as usize].clone())))
    }

    fn report(
        &self,
        (epochs, findings): (Vec<EpochReport>, Findings),
        resumed_epoch: u32,
        ingest_seconds: f64,
    ) -> Report {
        let layout = self.schedule.layout();
        let fingerprint = epochs.last().and_then(|last| last.fingerprint);
        Report {
            committed_epoch: self.schedule.epochs(),
            fingerprint: fingerprint.expect("the last epoch is hashed"),
            data_hash: self.data.hash(),
            rows: layout.shape.rows,
            features: layout.shape.features,
            classes: layout.shape.classes,
            class_blocks: layout.class_blocks(),
            c: self.schedule.c(),
            resumed_epoch,
            ingest_seconds,
            warnings: self
                .data
                .report()
                .warnings
                .iter()
                .cloned()
                .chain(findings.warning())
                .collect(),
            dialect: self.data.report().dialect.clone(),
            chosen_features: self.data.report().chosen_features.clone(),
            findings,
            bad_rows: self.data.report().bad_rows.clone(),
            epochs,
        }
    }
}
