//! Drives ingest on a cluster, which turns a job's files into a stored data set. The nodes run the
//! steps that `rotamax-ingest` describes, and this module decides which step runs where.
//!
//! ```text
//! list -> parse -> count the terms ---> number the features -> scatter -> assemble
//!               -> merge the summaries ->                              -> profile -> order
//! ```
//!
//! The files are cut into *pieces*. Parsing a piece gives a *summary* of its labels and columns, and
//! *chunks* of rows, each with a list of its terms. Counting the terms gives their *ranks*, from which
//! the features are numbered. Each chunk is then scattered into a *run*, which has one *section* for
//! each example block. A block is assembled from its sections of all the runs.
//!
//! Three later steps use the same scheduler: `scheduling`, `inherit` and `validate`.
//!
//! Most of what these steps make has one copy, on the disk of the node that made it, and is made
//! again if that node goes. So the steps are driven as `make` drives them. Each part of this module
//! has methods named `require_...`, which return what is asked for if it is there, and otherwise
//! start whatever leads to it.
//!
//! A node keeps a *receipt* for each step that it has run, and shows those to every new leader. Methods
//! named `adopt` put their outputs where a finished step's would go, and the rest is made as usual.

mod advice;
mod agreement;
mod assembly;
mod backlog;
mod counting;
mod distance;
mod excess;
mod exchange;
mod homes;
mod inherit;
mod input;
mod listing;
mod mending;
mod mirrors;
mod order;
mod parsing;
mod pipeline;
mod plan;
mod prefetching;
mod preloading;
mod reach;
mod readers;
mod relisting;
mod replacements;
mod room;
mod row_coding;
mod runs;
mod scheduling;
mod scoring;
mod shuffle;
mod sizing;
mod steps;
mod surveys;
mod validate;

use std::{collections::BTreeMap, time::Duration};

use rotamax_algorithm::Shape;
use rotamax_base::{Digest, Error, Result};
use rotamax_ingest::ReadReport;
use rotamax_planner::Footprint;
use rotamax_sources::ModelColumns;
use rotamax_wire::{
    FileNames, FixedInput, IngestPhase, Measured, NodeName, NumberedData, Submission,
    record::{DataRecord, ParentRecord, Progress},
};

pub(super) use self::{
    distance::{Measuring, Remaking},
    inherit::Inheriting,
    input::changed_files,
    preloading::Preloading,
    relisting::Relisting,
    scheduling::Scheduling,
    scoring::{HeldBytes, Scoring, ScoringJob},
    sizing::LargestSize,
    steps::BlockedStep,
    validate::Validating,
};
use self::{
    input::Input,
    listing::Listing,
    parsing::{Parsing, most_laggards},
    pipeline::Pipeline,
    readers::Readers,
    replacements::Replacements,
    shuffle::Shuffle,
    sizing::Sizing,
    steps::StepScheduler,
};
use super::{
    cluster::Cluster,
    file_lists::ListPermit,
    repair::{DesiredObjects, DesiredReplicas},
};

/// What the parts of ingest work with during one call of [`Ingest::advance`].
struct Context<'a> {
    cluster: &'a mut Cluster,
    submission: &'a Submission,
    steps: &'a mut StepScheduler,
    /// What the job is waiting for, if a part finds that it cannot go on.
    waiting_for: Option<String>,
    /// The phases that the parts have found to be complete.
    ended: Vec<IngestPhase>,
}

impl Context<'_> {
    /// Runs `require`, which makes the sources of other steps. In a large cluster such readers wait with
    /// their cores idle, so they [make way](StepScheduler::make_way).
    fn making_way<T>(&mut self, has_readers: bool, require: impl FnOnce(&mut Self) -> T) -> T {
        if !has_readers || !reach::is_large(self.cluster) {
            return require(self);
        }
        let before = self.steps.make_way(true);
        let result = require(self);
        self.steps.make_way(before);
        result
    }
}

/// Turns one job's files into a stored data set.
pub(super) struct Ingest {
    steps: StepScheduler,
    state: State,
    listed: Option<Box<ListedFiles>>,
    /// The pieces name every file, so they need the listing's permit for as long as they are kept.
    list_permit: Option<ListPermit>,
    readers: Option<Box<Readers>>,
    replacements: Box<Replacements>,
    /// Present while the data is measured, because the nodes lack the disk or the memory to count it.
    /// A job that has not been admitted does nothing else meanwhile.
    sizing: Option<Box<Sizing>>,
    /// When the disks were first found to lack that space, and the latest error that said so.
    lack_of_disk: Option<(Duration, Error)>,
    preloading: Option<Box<Preloading>>,
    /// When each phase was first complete.
    ended_at: BTreeMap<IngestPhase, Duration>,
    waiting_for: Option<String>,
}

/// What the nodes have listed for a job.
pub(super) struct ListedFiles {
    /// Where the files are.
    pub sources: Vec<rotamax_sources::DataSource>,
    /// Identifies the files and their versions, unless their store tells no versions.
    pub digest: Option<Digest>,
    pub input: Option<FixedInput>,
    pub names: Option<FileNames>,
}

enum State {
    /// The pieces are not yet known.
    Listing(Box<Listing>),
    Reading(Box<Pipeline>),
}

impl Ingest {
    /// Whether its steps have been failing for so long that the job counts as stalled.
    pub fn keeps_failing(&self, cluster: &Cluster) -> bool {
        self.steps.faults.keep_coming(cluster)
    }

    pub fn new() -> Self {
        Self {
            steps: StepScheduler::new(false),
            state: State::Listing(Box::new(Listing::for_parsing())),
            listed: None,
            list_permit: None,
            replacements: Box::default(),
            readers: None,
            sizing: None,
            lack_of_disk: None,
            preloading: None,
            ended_at: BTreeMap::new(),
            waiting_for: None,
        }
    }

    /// The files, once the nodes have listed them.
    pub fn listed_files(&self) -> Option<&ListedFiles> {
        self.listed.as_deref()
    }

    fn pipeline(&self) -> Option<&Pipeline> {
        match &self.state {
            State::Listing(_) => None,
            State::Reading(pipeline) => Some(pipeline),
        }
    }

    /// The size of the data, once its features are numbered.
    pub fn shape(&self) -> Option<Shape> {
        self.pipeline()?.numbered().map(|(data, _)| data.shape)
    }

    /// Identifies the rows and the names of their columns, once the features are numbered. It does not
    /// depend on the rows' order, or on how the files were cut.
    pub fn rows_digest(&self) -> Option<Digest> {
        let pipeline = self.pipeline()?;
        let (header, rows) = (pipeline.numbered()?.0.digest, pipeline.parsing.rows_hash()?);
        Some(Digest::of(&[&header.0[..], &rows.to_bytes()].concat()))
    }

    /// Whether any of the files that have been listed is Parquet.
    pub fn has_parquet(&self) -> bool {
        self.pipeline().is_some_and(|pipeline| pipeline.parsing.has_parquet())
    }

    /// How many rows have been parsed so far.
    pub fn parsed_rows(&self) -> u64 {
        let rows = |parsing: &Parsing| parsing.outputs().map(|parsed| parsed.rows).sum();
        self.parsings().map(rows).max().unwrap_or(0)
    }

    /// Whether so much is still to be parsed that a refusal should not wait for it. One that does
    /// wait can say how much would be enough.
    pub fn has_much_to_parse(&self) -> bool {
        const MUCH_BYTES: u64 = 16 << 20;
        self.parsings().all(|parsing| parsing.unparsed_bytes() > MUCH_BYTES)
    }

    fn parsings(&self) -> impl Iterator<Item = &Parsing> {
        let pipeline = self.pipeline().map(|pipeline| &pipeline.parsing);
        pipeline.into_iter().chain(self.sizing.as_deref().map(Sizing::parsing))
    }

    /// Has the data measured without saving anything. Call it if the disks stay full, for the reason
    /// that `error` gives. A job that has not been admitted drops its temporary files.
    pub fn begin_sizing(&mut self, cluster: &Cluster, is_admitted: bool, error: Error) {
        if self.pipeline().is_none() {
            return;
        }
        let since = self.lack_of_disk.take().map(|(since, _)| since);
        self.lack_of_disk = Some((since.unwrap_or(cluster.now), error));
        // An admitted job has only to find out whether its files have grown, so once is enough.
        if self.sizing.is_none() && !(is_admitted && since.is_some()) {
            self.measure(cluster, is_admitted);
        }
    }

    fn measure(&mut self, cluster: &Cluster, is_admitted: bool) {
        let State::Reading(pipeline) = &mut self.state else { return };
        self.sizing = Some(Box::new(Sizing::new(cluster, &pipeline.parsing, is_admitted)));
        if !is_admitted {
            let options = pipeline.parsing.options().clone();
            **pipeline = Pipeline::new(pipeline.parsing.restarted_with(cluster, options));
        }
    }

    /// The largest shape and sizes that the data can have, if it has been measured in that way. The
    /// job must then be refused, or be told to [try again](Self::end_sizing).
    pub fn largest_size(&self) -> Option<LargestSize> {
        self.sizing.as_ref()?.largest_size()
    }

    /// Goes back to saving. Returns when the disks were first found full, and a node's latest error.
    pub fn end_sizing(&mut self) -> Option<(Duration, Error)> {
        self.sizing = None;
        self.lack_of_disk.clone()
    }

    /// Whether it has parsed more than a reading that gave this shape and these sizes can have.
    pub fn has_outgrown(&self, shape: Shape, measured: Measured) -> bool {
        // The same rows take somewhat more or less, depending on how the files are cut.
        const SLACK_FACTOR: u64 = 4;
        let bytes = |parsing: &Parsing| parsing.chunks().map(|chunk| chunk.rows.bytes).sum();
        let bytes: u64 = self.parsings().map(bytes).max().unwrap_or(0);
        self.parsed_rows() > shape.rows || bytes > SLACK_FACTOR * measured.parsed_bytes
    }

    /// What the user should be told about the data. It is known once the [`shape`](Self::shape) is.
    pub fn report(&self) -> Option<&ReadReport> {
        self.pipeline()?.numbered().map(|(_, report)| report)
    }

    /// A second reading, for a job that has lost part of this data. See [`StepScheduler::awaits_files`].
    pub fn again(data: Option<&DataRecord>) -> Self {
        let mut ingest = Self::new();
        ingest.steps.awaits_files = false;
        ingest.steps.data_to_mend = data.cloned().map(Box::new);
        ingest
    }

    /// A reading of the files as they are now, beside the job's own. Each needs another `number`.
    pub fn beside_the_jobs(number: u64) -> Self {
        let mut ingest = Self::new();
        ingest.steps.reading = number;
        ingest
    }

    /// See [`StepScheduler::take_blocked`].
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.steps.take_blocked()
    }

    /// Has the data stored before the job is admitted. That is for a job which fits if its example
    /// blocks and pages come out even, but not if they are as uneven as they can be. If one of them
    /// cannot even be made, the job fails with this `refusal`, or else with that step's error.
    pub fn put_on_trial(&mut self, refusal: Option<Error>) {
        self.steps.faults.put_on_trial(refusal);
    }

    pub fn is_on_trial(&self) -> bool {
        self.steps.faults.is_on_trial()
    }

    /// Whether the nodes are looking for the files of a machine that is down.
    pub fn is_seeking_files(&self) -> bool {
        self.replacements.is_searching()
    }

    /// Whether the nodes keep refusing its writes for lack of disk, although its files have not grown.
    pub fn is_refused_disk(&self) -> bool {
        self.steps.faults.is_refused_disk()
            && self.sizing.as_ref().is_none_or(|it| it.parsing().is_complete())
    }

    /// Why it cannot go on, if it cannot.
    pub fn waiting_for(&self) -> Option<String> {
        self.waiting_for.clone()
    }

    /// The phases that have ended, each with the seconds from `start` to its end.
    pub fn phases_since(&self, start: Duration) -> Vec<(IngestPhase, f64)> {
        let since = |end: &Duration| end.saturating_sub(start).as_secs_f64();
        self.ended_at.iter().map(|(&phase, end)| (phase, since(end))).collect()
    }

    /// The sizes that admission needs beside the shape, as far as they are known.
    pub fn measured(&self) -> Measured {
        let Some(pipeline) = self.pipeline() else { return Measured::default() };
        let parsed = pipeline.parsing.measured();
        let Some((data, _)) = pipeline.numbered() else { return parsed };
        let NumberedData { scaled_columns, header, page_bytes, stats, has_short_values, .. } =
            *data;
        let (shuffle, terms_per_kib) = (
            Shuffle::sizes(&pipeline.parsing, data, pipeline.coded_bytes),
            Some(data.terms_per_kib),
        );
        Measured {
            scaled_columns,
            traits: data.traits,
            shuffle,
            terms_per_kib,
            has_short_values,
            ..parsed
        }
        .with_catalogue(header.bytes, page_bytes, stats.bytes)
    }

    /// Collects the steps that have ended and starts others. Returns the data set once all of it is
    /// saved.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        (submission, parent): (&Submission, Option<&ParentRecord>),
        progress: &Progress,
    ) -> Result<Option<DataRecord>> {
        if progress.shape.is_some() {
            self.steps.faults.admit();
            self.steps.faults.set_admitted_memory(progress.admitted_memory_bytes);
        }
        let is_admitted = progress.shape.is_some();
        if let Some(error) = self.steps.faults.take_lack_of_disk() {
            cluster.ingest_notes.drop_receipts();
            self.begin_sizing(cluster, is_admitted, error);
        }
        cluster.ingest_notes.note_ingesting();
        self.steps.begin_round();
        let (waiting_for, steps) = (self.steps.faults.last_fault(), &mut self.steps);
        let mut cx = Context { cluster, submission, steps, waiting_for, ended: Vec::new() };
        if let (State::Listing(listing), true) =
            (&mut self.state, is_admitted || progress.was_admitted_earlier)
        {
            listing.look_for(progress.input.as_ref(), progress.file_names.as_ref());
        } else if let (State::Listing(listing), Some(pinned)) =
            (&mut self.state, &submission.pinned_files)
        {
            let (input, names) = pinned.wanted();
            listing.look_for(Some(input), names);
        }
        if let State::Listing(listing) = &mut self.state
            && let cutting = plan::cutting(cx.cluster)
            && let Some(mut pieces) = listing.advance(&mut cx, cutting, is_admitted)?
        {
            (self.readers, self.list_permit) = (listing.readers.take(), listing.permit.take());
            self.listed = listing.sources.take().map(|sources| {
                let (input, names) = (listing.input.take(), listing.only.take());
                Box::new(ListedFiles {
                    sources,
                    digest: listing::files_digest(&pieces),
                    input,
                    names,
                })
            });
            pieces.extend(parent.filter(|_| submission.config.adds_rows()).map(Input::of_parent));
            let plan = plan::for_pieces(&cx, cutting, &pieces);
            let parsing = Parsing::new(pieces, plan);
            self.state = State::Reading(Box::new(Pipeline::new(parsing)));
            cx.ended.push(IngestPhase::List);
        }
        self.readers.iter_mut().try_for_each(|readers| readers.advance(&mut cx))?;
        if let State::Reading(pipeline) = &mut self.state {
            let sizing = self.sizing.as_deref_mut().map(Sizing::parsing_mut);
            let mut parsings = [Some(&mut pipeline.parsing), sizing];
            let lacking = parsings.iter_mut().flatten().map(|it| it.take_lack_of_a_machine());
            if let Some(found) = self.replacements.advance(&mut cx, lacking.max() == Some(true))? {
                parsings.iter_mut().flatten().for_each(|it| it.move_pieces(cx.cluster, &found));
            }
        }
        if let Some(sizing) = &mut self.sizing {
            sizing.advance(&mut cx)?;
            let rows: u64 = sizing.parsing().outputs().map(|parsed| parsed.rows).sum();
            if progress.shape.is_some_and(|admitted| rows > admitted.rows) {
                return Err(Error::bad_input(
                    "the files have more rows than when the job was admitted, so they have changed",
                ));
            }
        }
        let data = match &mut self.state {
            State::Listing(_) => None,
            State::Reading(_) if self.sizing.is_some() && !is_admitted => None,
            State::Reading(pipeline) => pipeline.advance(&mut cx, progress)?,
        };
        if !cx.ended.contains(&IngestPhase::Parse) {
            // The rows may be being read a second time, with other features.
            self.ended_at.retain(|&phase, _| phase == IngestPhase::List);
        }
        for phase in cx.ended {
            self.ended_at.entry(phase).or_insert(cx.cluster.now);
        }
        self.waiting_for = cx.waiting_for;
        if !is_admitted
            && self.pipeline().is_some_and(|pipeline| pipeline.parsing.too_large().is_some())
        {
            // The job will be refused, once it is known how much would be enough.
            self.measure(cluster, is_admitted);
            return self.advance(cluster, (submission, parent), progress);
        }
        if data.is_some() {
            cluster.ingest_notes.note_end_of_ingest();
        }
        Ok(data)
    }

    /// Whether it has still to be told the job's [footprint](Self::note_footprint).
    pub fn lacks_footprint(&self) -> bool {
        self.pipeline().is_some_and(|it| it.spare_nodes.is_none())
    }

    /// Works out how many slow nodes can be left out. If two copies of the data would then no longer fit,
    /// training would take them back, and most nodes' slices would not be the blocks on their disks.
    pub fn note_footprint(&mut self, cluster: &Cluster, footprint: &Footprint) {
        let State::Reading(pipeline) = &mut self.state else { return };
        let members =
            cluster.members.up().filter(|it| !cluster.members.is_full_time_leader(it.name()));
        let sizes = Vec::from_iter(members.map(|it| (it.memory_bytes, it.spec.threads)));
        let fits_without = |count: usize| footprint.fits_twice(sizes.iter().skip(count).copied());
        let too_many =
            (0..=most_laggards(cluster.members.up_count())).find(|&it| !fits_without(it));
        pipeline.spare_nodes =
            Some(too_many.and_then(|it| it.checked_sub(1)).unwrap_or(usize::MAX));
    }

    /// The data's shape, if it is time to [begin preloading](Self::begin_preloading).
    pub fn shape_to_preload(&self, cluster: &Cluster) -> Option<Shape> {
        let (data, _) = self.pipeline().filter(|_| self.preloading.is_none())?.so_far()?;
        Preloading::is_worthwhile(cluster, data.shape).then_some(data.shape)
    }

    /// Has the job's schedule made by this step, and its example blocks indexed as they arrive.
    pub fn begin_preloading(&mut self, scheduling: Scheduling) {
        self.preloading = Some(Box::new(Preloading::new(scheduling)));
    }

    /// Advances the preloading, if it has begun. The job's `parent` and `columns` go into its schedule.
    pub fn preload(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        (parent, columns): (Option<&ParentRecord>, Option<&ModelColumns>),
    ) -> Result<()> {
        let (Some(preloading), State::Reading(pipeline)) = (&mut self.preloading, &self.state)
        else {
            return Ok(());
        };
        let Some((data, assembled)) = pipeline.so_far() else {
            // A page or the order has been lost. Making it again may need the places of these steps.
            self.preloading = None;
            return Ok(());
        };
        preloading.advance(cluster, submission, (&data, parent, columns), assembled)
    }

    /// The [`homes`] of the example blocks, unless the data is too small for them to matter.
    pub fn homes(&self) -> &[NodeName] {
        self.pipeline().map_or(&[], Pipeline::homes)
    }

    /// Ends the preloading, and returns the step that it was given.
    pub fn take_scheduling(&mut self) -> Option<Scheduling> {
        Some(self.preloading.take()?.into_scheduling())
    }

    /// Adds the objects that must be kept to `desired`.
    pub fn add_desired(&self, cluster: &Cluster, desired: &mut DesiredObjects, replicas: u8) {
        self.preloading.iter().for_each(|it| it.add_desired(desired, replicas));
        if let Some(pipeline) = self.pipeline() {
            let add_to = |desired: &mut _| {
                pipeline.add_desired(cluster, desired, self.steps.faults.keeps_rows(), replicas)
            };
            add_to(desired);
            // A machine that leaves takes its own files with it, so it must hand on what it has made of them.
            if cluster.replicas.is_any_leaving() && pipeline.parsing.has_local_parts() {
                let mut own = DesiredObjects::default();
                add_to(&mut own);
                let copies = own.digests().into_iter().map(|digest| cluster.replicas.of(&digest));
                let leaving =
                    copies.filter(|it| it.iter().all(|it| cluster.replicas.is_leaving(it)));
                desired
                    .add(leaving.flatten().map(|it| &it.copy.object), DesiredReplicas::urgently(1));
            }
        }
    }
}
