//! Scoring jobs, in which the nodes read the rows themselves. No row passes through the client.

use rotamax_base::{Error, Result};
use rotamax_features::{Catalogue, QueryOptions, RowReader};
use rotamax_model::{
    Abstention, Metrics, PredictionReport, Report, ReportOptions, ScoredRows, Scorer, ScoringWork,
    Tally, Taxonomy, check_label_map,
    compare::{CompareOptions, Comparison, of_counts},
};
use rotamax_sources::{LabelMap, ReadOptions};
use rotamax_wire::{
    GetNextJob, GetTally, JobId, JobView, ModelId, Priority, ScoringRequest, Source, SubmitJob,
    SubmitScoring, Submitted,
};

use crate::{Blocking, Client, ModelName, NewJob, StoredModel, outcome};

/// The rows of a scoring job, and its place in the queue.
#[derive(Clone, Debug)]
pub struct NewScoring {
    /// The job's owner.
    pub user: String,
    /// The job's priority.
    pub priority: Priority,
    /// Where the nodes find the rows: [`Source::Shared`] or [`Source::Local`].
    pub source: Source,
    /// How they read them.
    pub reading: QueryOptions,
    /// The new names of labels. By default they are those that the last model was trained with.
    pub label_map: Option<LabelMap>,
}

impl Client {
    /// Submits a job that does `work` with one model, or compares two. Predictions go to the folder `out`.
    pub async fn submit_scoring(
        &self,
        job: &NewScoring,
        models: &[&StoredModel],
        work: ScoringWork,
        out: Option<String>,
    ) -> Result<JobView> {
        let own = models.last().expect("there is a model").header().options().clone();
        let options = ReadOptions {
            format: job.reading.format,
            max_bad_rows: job.reading.max_bad_rows.or(own.max_bad_rows),
            label_map: job.label_map.clone().unwrap_or_else(|| own.label_map.clone()),
            ..own
        };
        let new = NewJob {
            priority: job.priority,
            options,
            ..NewJob::new(&job.user, Default::default())
        };
        let submission =
            new.submission(self.runtime.random(), self.runtime.random(), job.source.clone());
        let identify = |model: &&StoredModel| {
            let view = model.read_pin.view();
            ModelId { job: view.job, epoch: view.epoch, fingerprint: view.fingerprint }
        };
        let request =
            Box::new(ScoringRequest { models: models.iter().map(identify).collect(), work, out });
        let job = SubmitJob { submission, next_job: self.ask(GetNextJob).await?, retries: None };
        match self.ask(SubmitScoring { job, request }).await? {
            Submitted::Job(view) => Ok(*view),
            _ => Err(Error::damaged("the leader has made no job, and has given no reason")),
        }
    }

    /// Downloads the tally of an evaluation or a comparison that is done.
    pub async fn tally(&self, job: JobId) -> Result<Tally> {
        let mut attempts_left = 5;
        loop {
            match self.fetch("the job's figures", &self.ask(GetTally { job }).await?).await {
                Ok(bytes) => return postcard::from_bytes(&bytes).map_err(Error::damaged),
                Err(error) if attempts_left == 0 => return Err(error),
                Err(_) => attempts_left -= 1,
            }
            self.runtime.sleep(std::time::Duration::from_secs(2)).await;
        }
    }
}

/// A function that waits until a job has ended, and shows its progress meanwhile.
pub type Follow<'a> = &'a dyn Fn(JobId) -> Result<JobView>;

impl Blocking {
    /// Runs a job to its end, and returns its number and what it has found.
    fn score(
        &self,
        job: &NewScoring,
        models: &[&StoredModel],
        (work, out): (ScoringWork, Option<String>),
        follow: Follow,
    ) -> Result<(JobId, ScoredRows)> {
        let view = follow(self.run(self.submit_scoring(job, models, work, out))?.job)?;
        outcome(&view)?;
        let scored = view.scoring.map(|it| it.scored).filter(|it| it.values.len() == models.len());
        Ok((view.job, scored.ok_or_else(another_job)?))
    }

    /// Has the nodes write a model's answers to the folder `out`. `work` must be a prediction.
    pub fn predict_on_nodes(
        &self,
        model: ModelName,
        job: &NewScoring,
        mut work: ScoringWork,
        out: String,
        follow: Follow,
    ) -> Result<PredictionReport> {
        let model = self.run(self.stored_model(model))?;
        let catalogue = Catalogue::without_pages(model.header().clone());
        if let ScoringWork::Predict { columns, min_probability, label_separator } = &mut work {
            columns.top = columns.top.min(catalogue.shape().classes);
            let taxonomy = label_separator.as_ref().map(|it| Taxonomy::new(it, catalogue.labels()));
            Abstention::new(*min_probability, taxonomy.transpose()?.as_ref())?;
            columns.check()?;
        }
        let (job, scored) = self.score(job, &[&model], (work, Some(out)), follow)?;
        Ok(PredictionReport {
            job: Some(job),
            ..PredictionReport::new(model.provenance(), &catalogue, &scored)
        })
    }

    /// Has the nodes measure a model. The report is that of [`Report::measure`] on the same files.
    pub fn evaluate_on_nodes(
        &self,
        model: ModelName,
        job: &NewScoring,
        options: ReportOptions,
        follow: Follow,
    ) -> Result<Report> {
        let model = self.run(self.stored_model(model))?;
        let catalogue = Catalogue::without_pages(model.header().clone());
        let map = job.label_map.as_ref().unwrap_or(&catalogue.options().label_map);
        options.check(&catalogue, map)?;
        let penalty = model.schedule.penalty() * self.run(model.squared_norm())? / 2.0;
        let work = ScoringWork::Evaluate { counts_confusions: options.needs_confusions() };
        let (job, scored) = self.score(job, &[&model], (work, None), follow)?;
        let Tally::Evaluation(measures) = self.run(self.tally(job))? else {
            return Err(another_job());
        };
        let metrics = Metrics { bad_rows: scored.bad_rows, ..measures.metrics(penalty)? };
        Report::of(
            (model.provenance(), &catalogue),
            (&measures, metrics, &scored.values[0]),
            map,
            options,
        )
    }

    /// Has the nodes compare an old model with a new one, each of which comes with the name that the
    /// report should call it by. The report is that of [`rotamax_model::compare::compare`].
    pub fn compare_on_nodes(
        &self,
        models: [(&str, ModelName); 2],
        job: &NewScoring,
        options: &CompareOptions,
        follow: Follow,
    ) -> Result<Comparison> {
        if !options.old_data.is_empty() {
            return Err(Error::bad_input(
                "the nodes read the same files for both models, so --old-data needs the client to read them",
            ));
        }
        let (old, new) = (self.open_model(models[0].1)?, self.open_model(models[1].1)?);
        if let Some(map) = &job.label_map {
            check_label_map(map, &[old.catalogue(), new.catalogue()])?;
        }
        RowReader::open(&[""; 0], old.catalogue())?.numbered_for(new.catalogue())?;
        let (job, scored) =
            self.score(job, &[&old.model, &new.model], (ScoringWork::Compare, None), follow)?;
        let Tally::Comparison(counts) = self.run(self.tally(job))? else {
            return Err(another_job());
        };
        of_counts(
            (models[0].0, &old),
            (models[1].0, &new),
            (*counts, [&scored.values[0], &scored.values[1]]),
            options,
        )
    }
}

fn another_job() -> Error {
    Error::damaged("the job's result is not of the kind that was asked for")
}
