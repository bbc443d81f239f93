//! Runs the steps that follow the listing of the files, from parsing to the stored data set.

use rotamax_base::Result;
use rotamax_features::{catalogue_digest, data_hash};
use rotamax_ingest::ReadReport;
use rotamax_planner::HARMLESS_ROW_SPREAD;
use rotamax_wire::{
    IngestPhase, NodeName, NumberedData, NumberingResult, Object, StepOutput,
    record::{DataRecord, Progress},
};

use super::{
    Context,
    counting::Counting,
    excess::ExcessFinder,
    input::changed_files,
    parsing::{Parsing, most_laggards},
    row_coding::memory_if_coded,
    shuffle::{Shuffle, Shuffled},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// One reading of a job's pieces, and all that is made from it.
pub(super) struct Pipeline {
    pub parsing: Parsing,
    /// See [`memory_if_coded`]. It is known once the features have been numbered.
    pub coded_bytes: Option<u64>,
    /// How many nodes training can do without. It is known once the job has been admitted.
    pub spare_nodes: Option<usize>,
    counting: Counting,
    excess: ExcessFinder,
    /// It is made once the features have been numbered.
    shuffle: Option<Shuffle>,
}

impl Pipeline {
    pub fn new(parsing: Parsing) -> Self {
        Self {
            parsing,
            coded_bytes: None,
            spare_nodes: None,
            counting: Counting::default(),
            excess: ExcessFinder::default(),
            shuffle: None,
        }
    }

    /// The result of numbering the features and its report, once that step has succeeded.
    pub fn numbered(&self) -> Option<(&NumberedData, &ReadReport)> {
        match self.counting.result()? {
            NumberingResult::Done(data, report) => Some((data, report)),
            _ => None,
        }
    }

    /// Takes the outputs of earlier sessions' steps that follow parsing. Those are named by all the
    /// chunks, so every piece must have been parsed.
    fn adopt(&mut self, cluster: &mut Cluster) {
        self.counting.adopt(cluster, &self.parsing);
        let Some(result) = self.counting.result() else { return };
        if let NumberingResult::Done(data, _) = result {
            let spare_nodes = self.spare_nodes.unwrap_or(usize::MAX);
            let new = || Shuffle::new(cluster, &self.parsing, data, spare_nodes);
            self.shuffle.get_or_insert_with(new).adopt(cluster, &self.parsing);
        }
        cluster.ingest_notes.drop_receipts();
    }

    /// The data set without its example blocks, if that much is there, and the blocks so far.
    pub fn so_far(&self) -> Option<(DataRecord, &[(u32, Object)])> {
        let (shuffled, arrivals) = self.shuffle.as_ref()?.so_far()?;
        Some((data_record(self.numbered()?.0, shuffled), arrivals))
    }

    /// See [`Shuffle::homes`].
    pub fn homes(&self) -> &[NodeName] {
        self.shuffle.as_ref().map_or(&[], Shuffle::homes)
    }

    fn has_runs_of(&self, piece: usize) -> bool {
        self.shuffle.as_ref().is_some_and(|shuffle| shuffle.has_runs_of(piece))
    }

    /// Adds the objects that must be kept to `desired`.
    pub fn add_desired(
        &self,
        cluster: &Cluster,
        desired: &mut DesiredObjects,
        keeps_rows: bool,
        replicas: u8,
    ) {
        let Self { parsing, counting, excess, shuffle, .. } = self;
        counting.add_desired(cluster, desired, parsing, replicas);
        excess.add_desired(desired);
        parsing.add_desired_shipments(desired);
        if matches!(counting.result(), Some(NumberingResult::PassedBounds)) {
            // The search reads the summary of every piece.
            parsing.add_desired_summaries(desired, true);
        }
        let unscattered =
            parsing.outputs().enumerate().filter(|it| keeps_rows && !self.has_runs_of(it.0));
        let chunks = unscattered.flat_map(|(_, parsed)| &parsed.chunks);
        desired.add(chunks.map(|chunk| &chunk.rows), DesiredReplicas::KEPT);
        shuffle.iter().for_each(|shuffle| shuffle.add_desired(cluster, desired, replicas));
    }

    /// Collects the steps that have ended and starts others. Returns the data set once it is saved.
    pub fn advance(&mut self, cx: &mut Context, progress: &Progress) -> Result<Option<DataRecord>> {
        let has_receipts = !cx.cluster.ingest_notes.receipts().is_empty();
        if has_receipts {
            self.parsing.adopt(cx.cluster);
        }
        self.parsing.collect(cx)?;
        self.counting.collect(cx, &mut self.parsing)?;
        if has_receipts && self.parsing.is_complete() {
            self.adopt(cx.cluster);
        }
        self.shuffle.iter_mut().try_for_each(|shuffle| shuffle.collect(cx, &self.parsing))?;
        if self.parsing.too_large().is_some() {
            return Ok(None);
        }
        if self.parsing.lacks_memory(cx.cluster, |piece| self.has_runs_of(piece)) {
            *self =
                Self::new(self.parsing.restarted_with(cx.cluster, self.parsing.options().clone()));
        }
        cx.ended.extend(self.parsing.is_complete().then_some(IngestPhase::Parse));
        cx.ended.extend(self.counting.is_counted().then_some(IngestPhase::Count));
        let data = match self.counting.result() {
            // The summaries and the term lists may have been removed, and will probably not be needed.
            None if !self.parsing.is_complete() && awaits_adoption(cx.cluster) => {
                return self.parsing.parse_all(cx).map(|()| None);
            }
            None => {
                self.shuffle.iter_mut().for_each(Shuffle::cancel);
                self.counting.require_result(cx, &mut self.parsing)?;
                return self.parsing.ship_pieces(cx).map(|()| None);
            }
            Some(NumberingResult::ReadAgain(options)) => {
                *self = Self::new(self.parsing.restarted_with(cx.cluster, *options.clone()));
                cx.ended.clear();
                return self.advance(cx, progress);
            }
            Some(NumberingResult::PassedBounds) => {
                return self.excess.advance(cx, &mut self.parsing).map(|()| None);
            }
            Some(NumberingResult::Done(data, _)) => **data,
        };
        cx.ended.push(IngestPhase::Catalogue);
        self.coded_bytes = memory_if_coded(cx.cluster.scale, self.parsing.plan(), &data);

        if progress.shape.is_some_and(|admitted| admitted != data.shape) {
            return Err(changed_files());
        }
        if !progress.started && !cx.steps.faults.is_on_trial() {
            return Ok(None);
        }
        let spare_nodes = self.spare_nodes.unwrap_or(usize::MAX);
        cx.steps.needs_laggards = spare_nodes < most_laggards(cx.cluster.members.up_count());
        let shuffle = self
            .shuffle
            .get_or_insert_with(|| Shuffle::new(cx.cluster, &self.parsing, &data, spare_nodes));
        let inputs = (&mut self.parsing, &mut self.counting);
        let Some(shuffled) = shuffle.advance(cx, inputs, &data)? else { return Ok(None) };
        let (record, replicas) = (data_record(&data, shuffled), cx.submission.replicas);
        if record.objects().all(|object| cx.cluster.replicas.is_saved(object, replicas)) {
            return Ok(Some(record));
        }
        cx.waiting_for = Some(format!("capacity for its data on {replicas} machines"));
        Ok(None)
    }
}

/// Whether a node has a receipt for the numbering of the features.
fn awaits_adoption(cluster: &Cluster) -> bool {
    let mut outputs = cluster.ingest_notes.receipts().iter().map(|receipt| &receipt.output);
    outputs.any(|output| matches!(output, StepOutput::NumberFeatures(_)))
}

fn data_record(data: &NumberedData, shuffled: Shuffled) -> DataRecord {
    let Shuffled { example_blocks, pages, order } = shuffled;
    let sizes = example_blocks.iter().map(|block| (block.rows, block.nonzeros));
    let block_sizes = sizes.filter(|_| data.row_spread > HARMLESS_ROW_SPREAD).collect();
    let example_blocks = Vec::from_iter(example_blocks.iter().map(|block| block.object));
    let digests = |objects: &[Object]| Vec::from_iter(objects.iter().map(|object| object.digest));
    DataRecord {
        recipe: rotamax_algorithm::RECIPE,
        hash: data_hash(catalogue_digest(data.digest, digests(&pages)), &digests(&example_blocks)),
        catalogue_digest: catalogue_digest(data.prediction_digest, digests(&pages)),
        unlimited_digest: data.unlimited_digest.map(|it| catalogue_digest(it, digests(&pages))),
        catalogue: [data.header].into_iter().chain(pages).collect(),
        shape: data.shape,
        scaled_columns: data.scaled_columns,
        traits: data.traits,
        stats: data.stats,
        order,
        example_blocks,
        block_sizes,
    }
}
