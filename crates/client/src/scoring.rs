//! Scoring jobs, in which the nodes read the rows themselves. No row passes through the client.

use std::sync::Arc;

use rotamax_base::{Error, Result};
use rotamax_features::{Catalogue, CatalogueHeader, QueryOptions, RowReader};
use rotamax_model::{
    Abstention, Exclusions, Folder, LocalModel, Metrics, PredictionReport, Provenance, Report,
    ReportOptions, Restriction, ScoredRows, Scorer, ScoringWork, Tally, Taxonomy,
    compare::{CompareOptions, Comparison, of_counts},
};
use rotamax_sources::{LabelMap, ReadOptions};
use rotamax_wire::{
    GetTally, JobId, JobView, ModelId, Priority, ScoringRequest, Source, SubmitJob, SubmitScoring,
};

use crate::{
    Blocking, Client, FoundModel, ModelName, NewJob, StoredModel, outcome, upload::Upload,
};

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
    /// See [`ScoringRequest::local_answers`].
    pub local_answers: bool,
    /// The columns for each of whose values an evaluation or a comparison also counts the rows.
    pub by: Vec<String>,
}

/// A model that the nodes are to score with.
pub enum ScoringModel {
    /// They have it.
    Stored(Box<StoredModel>),
    /// It is sent to them, and stays until the scoring job ends.
    Folder(Arc<Folder>),
}

impl ScoringModel {
    fn header(&self) -> &CatalogueHeader {
        match self {
            Self::Stored(model) => model.header(),
            Self::Folder(folder) => folder.catalogue().header(),
        }
    }

    fn provenance(&self) -> &Provenance {
        match self {
            Self::Stored(model) => model.provenance(),
            Self::Folder(folder) => &folder.manifest().provenance,
        }
    }

    /// Returns `λ·‖W‖²/2`.
    async fn penalty(&self) -> Result<f64> {
        Ok(match self {
            Self::Stored(model) => model.schedule.penalty() * model.squared_norm().await? / 2.0,
            Self::Folder(folder) => {
                let blocks = folder.manifest().class_blocks.iter();
                folder.manifest().penalty * blocks.map(|it| it.squared_norm).sum::<f64>() / 2.0
            }
        })
    }
}

impl Client {
    /// Submits a job that does `work` with one model, or compares two. Predictions go to the folder `out`.
    pub async fn submit_scoring(
        &self,
        job: &NewScoring,
        models: &[&ScoringModel],
        work: ScoringWork,
        out: Option<String>,
    ) -> Result<JobView> {
        let own = models.last().expect("there is a model").header().options().clone();
        let options = ReadOptions {
            format: job.reading.format,
            table_version: job.reading.table_version,
            max_bad_rows: job.reading.max_bad_rows.or(own.max_bad_rows),
            label_map: job.label_map.clone().unwrap_or_else(|| own.label_map.clone()),
            ..own
        };
        let new = NewJob {
            priority: job.priority,
            options,
            ..NewJob::new(&job.user, Default::default())
        };
        let (key, nonce, mut folders) = (self.runtime.random(), self.runtime.random(), Vec::new());
        let identify = |model: &&ScoringModel| {
            let job = match model {
                ScoringModel::Stored(model) => Some(model.read_pin.view().job),
                ScoringModel::Folder(folder) => {
                    folders.push(folder.clone());
                    None
                }
            };
            let Provenance { epoch, fingerprint, .. } = *model.provenance();
            ModelId { job, epoch, fingerprint }
        };
        let (models, local_answers) = (models.iter().map(identify).collect(), job.local_answers);
        let (by, test_rows) = (job.by.clone(), job.reading.test_rows.clone());
        let request = Box::new(ScoringRequest { models, work, out, local_answers, by, test_rows });
        let submission = new.submission(key, nonce, job.source.clone());
        let job = SubmitJob { submission, next_job: 0, retries: None, holder: None };
        let (upload, uploaded) = (Upload::new(self, &new, key, nonce), Vec::new());
        let submit = upload.submit_scoring(SubmitScoring { job, request, uploaded }, folders);
        let no_job = || Error::damaged("the leader has made no job, and has given no reason");
        upload.pinned(submit).await?.ok_or_else(no_job)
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
    fn open_for_nodes(&self, model: &FoundModel) -> Result<ScoringModel> {
        Ok(match model {
            FoundModel::Job(name) => {
                ScoringModel::Stored(self.run(self.stored_model(*name))?.into())
            }
            FoundModel::Folder { path, .. } => {
                ScoringModel::Folder(Folder::open_to_score(path)?.into())
            }
        })
    }

    /// Opens the same model again, with the names of its features.
    fn open_with_names(&self, model: &ScoringModel) -> Result<Box<dyn Scorer>> {
        let opened: Box<dyn Scorer> = match model {
            ScoringModel::Stored(it) => {
                let (job, epoch) = (it.read_pin.view().job, Some(it.provenance().epoch));
                Box::new(self.open_model(ModelName { job, epoch })?)
            }
            ScoringModel::Folder(it) => Box::new(LocalModel::open(it.path(), None)?),
        };
        match opened.provenance().fingerprint == model.provenance().fingerprint {
            true => Ok(opened),
            false => {
                Err(Error::bad_input("a model was replaced while it was being opened; try again"))
            }
        }
    }

    /// Runs a job to its end, and returns its number and what it has found.
    fn score(
        &self,
        job: &NewScoring,
        models: &[&ScoringModel],
        (work, out): (ScoringWork, Option<String>),
        follow: Follow,
    ) -> Result<(JobId, ScoredRows)> {
        let view = follow(self.run(self.submit_scoring(job, models, work, out))?.job)?;
        outcome(&view)?;
        let scored = view.scoring.map(|it| it.scored).filter(|it| it.values.len() == models.len());
        Ok((view.job, scored.ok_or_else(another_job)?))
    }

    /// Has the nodes write a model's answers to the folder `out`. `work` must be a prediction, and
    /// gets the classes of the labels to `exclude`.
    pub fn predict_on_nodes(
        &self,
        model: FoundModel,
        job: &NewScoring,
        (mut work, exclude): (ScoringWork, &[String]),
        out: String,
        follow: Follow,
    ) -> Result<PredictionReport> {
        let model = self.open_for_nodes(&model)?;
        let catalogue = Catalogue::without_pages(model.header().clone());
        let mut warning = None;
        if let ScoringWork::Predict { columns, min_probability, label_separator, excluded } =
            &mut work
        {
            columns.top = columns.top.min(catalogue.shape().classes);
            let (separator, has_branches) = (label_separator.as_deref(), columns.within.is_some());
            (*excluded, warning) = Exclusions::of(exclude, separator, &catalogue)?;
            Restriction::new(excluded, has_branches, separator, &catalogue)?;
            let taxonomy =
                min_probability.and(separator).map(|it| Taxonomy::new(it, catalogue.labels()));
            Abstention::new(*min_probability, taxonomy.transpose()?.as_ref())?;
            columns.check()?;
        }
        let (job, scored) = self.score(job, &[&model], (work, Some(out)), follow)?;
        Ok(PredictionReport {
            job: Some(job),
            warning,
            ..PredictionReport::new(model.provenance(), &catalogue, &scored)
        })
    }

    /// Has the nodes measure a model. The report is that of [`Report::measure`] on the same files.
    pub fn evaluate_on_nodes(
        &self,
        model: FoundModel,
        job: &NewScoring,
        options: ReportOptions,
        follow: Follow,
    ) -> Result<Report> {
        let model = self.open_for_nodes(&model)?;
        let catalogue = Catalogue::without_pages(model.header().clone());
        let map = job.label_map.as_ref().unwrap_or(&catalogue.options().label_map);
        options.check(&catalogue, map, &job.reading.test_rows)?;
        let penalty = self.run(model.penalty())?;
        let work = ScoringWork::Evaluate { counts_confusions: options.needs_confusions() };
        let mut job = NewScoring { by: options.by.to_vec(), ..job.clone() };
        job.reading.test_rows.follow(map, &catalogue.options().skip_labels, &[catalogue.labels()]);
        let (id, scored) = self.score(&job, &[&model], (work, None), follow)?;
        let Tally::Evaluation(measures) = self.run(self.tally(id))? else {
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
    ///
    /// The rows of `job` are the test rows, unless it has no paths. The nodes find [`CompareOptions::unlabelled`] in
    /// the same way, in a second job.
    pub fn compare_on_nodes(
        &self,
        models: [(&str, FoundModel); 2],
        job: &NewScoring,
        options: &CompareOptions,
        follow: Follow,
    ) -> Result<Comparison> {
        if !options.old_data.is_empty() {
            return Err(Error::bad_input(
                "the nodes read the same files for both models, so --old-data needs the client to read them",
            ));
        }
        let scored_with = [self.open_for_nodes(&models[0].1)?, self.open_for_nodes(&models[1].1)?];
        let (old, new) =
            (self.open_with_names(&scored_with[0])?, self.open_with_names(&scored_with[1])?);
        let label_map = Some(options.label_map_for(old.catalogue(), new.catalogue())?.0);
        let reading = options.reading_for(old.catalogue(), new.catalogue());
        let job = &NewScoring { label_map, reading, by: options.by.clone(), ..job.clone() };
        RowReader::open(&[""; 0], old.catalogue())?.numbered_for(new.catalogue())?;
        let count = |job: &NewScoring, work| {
            let (job, scored) = self.score(job, &scored_with.each_ref(), (work, None), follow)?;
            match (self.run(self.tally(job))?, scored.values.try_into()) {
                (Tally::Comparison(counts), Ok(values)) => Ok((*counts, values)),
                _ => Err(another_job()),
            }
        };
        let mut waiting = NewScoring { by: Vec::new(), ..job.clone() };
        waiting.reading.table_version = None;
        let (Source::Shared(paths) | Source::Local { paths, .. }) = &mut waiting.source else {
            return Err(Error::bad_input("the nodes must read the rows themselves"));
        };
        let unlabelled = options.unlabelled.iter().map(|it| it.to_string_lossy().into_owned());
        let has_test_rows = !std::mem::replace(paths, unlabelled.collect()).is_empty();
        if has_test_rows {
            options.check_test_rows(old.catalogue(), new.catalogue())?;
        }
        let test = (has_test_rows || options.unlabelled.is_empty())
            .then(|| count(job, ScoringWork::Compare))
            .transpose()?;
        let churn = (!options.unlabelled.is_empty())
            .then(|| count(&waiting, ScoringWork::Churn))
            .transpose()?;
        of_counts((models[0].0, &*old), (models[1].0, &*new), test, churn.map(|it| it.0), options)
    }
}

fn another_job() -> Error {
    Error::damaged("the job's result is not of the kind that was asked for")
}
