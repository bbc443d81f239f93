//! The steps of ingest, as `rotamax-data` defines them, between this node's disk and its peers'.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::Sampler;
use rotamax_base::{Error, ErrorKind};
use rotamax_data::{Bounds, Catalogue, LeastSize, Piece, ReadOptions, Summary, list_parts};
use rotamax_protocol::{
    Catalogued, Destination, Failure, IngestStep, Located, OrderNeeds, Outcome, Table, Ticket,
};

use crate::{Node, memory::Lease, shuffle::ShuffleStep};

/// How many summaries one step fetches at once.
const SUMMARY_FETCHES: usize = 6;

/// One step's memory and pin. It moves to whichever thread is doing the work.
struct Step {
    node: Arc<Node>,
    ticket: Ticket,
    lease: Lease,
}

/// A source that cannot be read is the user's to mend, so it is not tried again.
pub(crate) fn unreadable(error: Error) -> Error {
    if error.kind == ErrorKind::NotFound { Error::bad_input(error) } else { error }
}

impl Node {
    pub(crate) async fn save_summary(
        &self,
        summary: Summary,
        to: &Destination,
        ticket: Ticket,
    ) -> Result<Table, Failure> {
        let memory_bytes = summary.memory_bytes() as u64;
        let bytes = self.runtime.blocking(move || summary.to_bytes()).await;
        Ok(Table { object: self.save(Arc::new(bytes), to, ticket).await?, memory_bytes })
    }

    pub(crate) async fn ingest(
        self: &Arc<Self>,
        ticket: Ticket,
        step: IngestStep,
        memory_bytes: u64,
    ) -> Result<Outcome, Failure> {
        let work =
            Step { node: self.clone(), ticket, lease: self.memory.lease(memory_bytes).await? };
        match step {
            IngestStep::List { paths } => self.runtime.blocking(move || work.list(&paths)).await,
            IngestStep::Sample { pieces, options, sample_bytes } => {
                self.runtime.blocking(move || work.sample(&pieces, &options, sample_bytes)).await
            }
            IngestStep::Parse(step) => self.parse(ticket, *step, work.lease).await,
            IngestStep::MakeSchedule(step) => self.make_schedule(ticket, &step, work.lease).await,
            IngestStep::ReadSchedule(schedule) => self.describe_schedule(&schedule).await,
            IngestStep::Inherit(step) => {
                self.inherit(ticket, &step, work.lease).await.map(Outcome::Saved)
            }
            IngestStep::Validate(step) => {
                self.validate(&step, work.lease).await.map(Outcome::Validated)
            }
            IngestStep::Combine { summaries, to } => work.combine(&summaries, &to).await,
            IngestStep::Catalogue { summary, options, bounds, to } => {
                work.catalogue(&summary, options, bounds, &to).await
            }
            IngestStep::FindExcess { summaries, bounds, options, to } => {
                work.find_excess(&summaries, bounds, Arc::new(options), &to).await
            }
            IngestStep::Scatter { chunks, first_row, catalogue, to } => {
                work.shuffle().scatter(&chunks, first_row, &catalogue, &to).await
            }
            IngestStep::Assemble { blocks, runs, catalogue, to } => {
                work.shuffle().assemble(blocks, &runs, &catalogue, &to).await
            }
            IngestStep::Profile { ranges, runs, catalogue, to } => {
                work.shuffle().profile(ranges, &runs, &catalogue, &to).await
            }
            IngestStep::Order { stats, profiles, to } => {
                work.shuffle().order(&stats, &profiles, &to).await
            }
        }
    }
}

impl Step {
    fn shuffle(self) -> ShuffleStep {
        ShuffleStep::new(self.node, self.ticket, self.lease)
    }

    fn list(&self, paths: &[String]) -> Result<Outcome, Failure> {
        paths.iter().try_for_each(|path| self.node.machine.readable(path)).map_err(unreadable)?;
        let parts = list_parts(paths).map_err(unreadable)?;
        // A link inside a data root may lead out of it.
        parts.iter().try_for_each(|part| self.node.machine.readable(&part.name))?;
        Ok(Outcome::Listed(parts))
    }

    fn sample(
        &self,
        pieces: &[Piece],
        options: &ReadOptions,
        sample_bytes: u64,
    ) -> Result<Outcome, Failure> {
        let readable = |piece: &Piece| self.node.machine.readable(&piece.name);
        pieces.iter().try_for_each(readable).map_err(unreadable)?;
        Ok(Outcome::Sampled(LeastSize::sample(pieces, options, sample_bytes)))
    }

    async fn find_excess(
        mut self,
        summaries: &[Located],
        bounds: Bounds,
        options: Arc<ReadOptions>,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, mut total) = (self.node.clone(), Summary::default());
        for (piece, summary) in (0..).zip(summaries) {
            let (bytes, options) = (node.fetch(summary).await?, options.clone());
            let merge = move || -> Result<_, Failure> {
                let mut merged = Summary::from_bytes(&bytes)?;
                drop(bytes);
                self.lease.grow_to(3 * (total.memory_bytes() + merged.memory_bytes()) as u64)?;
                merged.merge(total.clone());
                let passed = bounds.are_passed_by(&merged, &options);
                Ok((self, if passed { total } else { merged }, passed))
            };
            let passed;
            (self, total, passed) = node.runtime.blocking(merge).await?;
            if passed {
                let before = node.save_summary(total, to, self.ticket).await?;
                return Ok(Outcome::ExcessIn { piece, before });
            }
        }
        Err(Error::bad_input("a file changed while it was being read").into())
    }

    async fn combine(
        mut self,
        summaries: &[Located],
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, mut total) = (self.node.clone(), Summary::default());
        let fetches = Vec::from_iter(summaries.iter().map(|summary| node.fetch(summary)));
        let stored_bytes: u64 = summaries.iter().map(|summary| summary.object.bytes).sum();
        self.lease.grow_to(stored_bytes)?;
        let fetched: Vec<_> = stream::iter(fetches).buffered(SUMMARY_FETCHES).try_collect().await?;
        for bytes in fetched {
            let merge = move || -> Result<_, Failure> {
                let part = Summary::from_bytes(&bytes)?;
                drop(bytes);
                let merging_bytes = 2 * (total.memory_bytes() + part.memory_bytes()) as u64;
                self.lease.grow_to(stored_bytes + merging_bytes)?;
                total.merge(part);
                Ok((self, total))
            };
            (self, total) = node.runtime.blocking(merge).await?;
        }
        Ok(Outcome::Combined(node.save_summary(total, to, self.ticket).await?))
    }

    async fn catalogue(
        mut self,
        summary: &Located,
        options: ReadOptions,
        bounds: Bounds,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, bytes) = (self.node.clone(), self.node.fetch(summary).await?);
        let make = move || -> Result<_, Failure> {
            let summary = Summary::from_bytes(&bytes)?;
            drop(bytes);
            if bounds.are_passed_by(&summary, &options) {
                return Ok(None);
            }
            self.lease.grow_to(summary.catalogue_building_bytes())?;
            let report = Box::new(summary.report(&options)?);
            let catalogue = Catalogue::from_summary(summary, &options)?;
            let stats = postcard::to_stdvec(catalogue.stats()).expect("stats are plain data");
            let digests = (catalogue.digest(), catalogue.prediction_digest());
            Ok(Some((self, catalogue.to_bytes(), stats, digests, catalogue, report)))
        };
        let Some((step, bytes, stats, (digest, prediction_digest), catalogue, report)) =
            node.runtime.blocking(make).await?
        else {
            return Ok(Outcome::PassedBounds);
        };
        let (object, stats) = futures::try_join!(
            node.save(Arc::new(bytes), to, step.ticket),
            node.save(Arc::new(stats), to, step.ticket)
        )?;
        let table = Table { object, memory_bytes: catalogue.memory_bytes() as u64 };
        let sampler = Sampler::new(catalogue.stats());
        let order = OrderNeeds {
            ranges: sampler.ranges(),
            sample_bytes: sampler.sample_bytes(),
            profile_memory_bytes: sampler.profile_memory_bytes(),
            order_memory_bytes: sampler.order_memory_bytes(),
        };
        Ok(Outcome::Catalogued(
            Catalogued {
                catalogue: table,
                digest,
                prediction_digest,
                stats,
                order,
                shape: catalogue.shape(),
                scaled_columns: catalogue.stats().columns.len() as u32,
            },
            report,
        ))
    }
}
