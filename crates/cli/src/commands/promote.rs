//! `rotamax promote`.

use std::path::{Path, PathBuf};

use rotamax_base::{Error, Result, guard::WorkFolder};
use rotamax_client::FoundModel;
use rotamax_model::{
    Batches, Judgement, ModelStore, Parts, PromoteOptions, Report, ReportOptions,
    check_outside_data,
    compare::{CompareOptions, compare},
};
use rotamax_sources::{LabelMap, read_label_map};
use rotamax_wire::JobState;

use crate::{
    Global,
    gate_args::GateArgs,
    models::{Place, ScoreArgs},
    on_nodes::NodeArgs,
    store_view,
};

/// Make a model the live one of a store, unless it is worse than the one that is live
///
/// It copies the model into the store, and records the verdict, the report and the thresholds. It
/// ends with status 5 if the model is worse, was rolled back, or is of an earlier week, and with 2
/// if the rows cannot tell. A repeat changes nothing. Wherever a MODEL is read, STORE means the
/// live model.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder or, with a cluster, JOB or JOB@EPOCH
    model: PathBuf,
    /// The store's folder or s3:// address
    store: PathBuf,
    /// Files or folders of labelled rows, on which the models are compared
    #[arg(long = "test", value_name = "DATA", required = true, num_args = 1..)]
    data: Vec<PathBuf>,
    /// Make the store, with this as its first model. It is refused if the store has another
    // It is off because a mistyped or unmounted store would then skip the gate. Turn it on once for each
    // store. See journal/model-store.md.
    #[arg(long)]
    first: bool,
    /// Name the week that the model is for, so that it never replaces a later week's
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    week: Option<String>,
    /// A CSV file of old,new: labels that were renamed or merged. The store keeps it, and adds it to
    /// the maps that it has
    #[arg(long, value_name = "FILE")]
    label_map: Option<PathBuf>,
    #[command(flatten)]
    gate: GateArgs,
    #[command(flatten)]
    scoring: ScoreArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

/// Returns the exit status.
pub fn run(args: Args, global: &Global) -> Result<u8> {
    let store = ModelStore::at(&args.store)?;
    let options = PromoteOptions {
        first: args.first,
        week: args.week.clone(),
        label_map: args.label_map.as_deref().map(read_label_map).transpose()?,
        fingerprint: None,
    };
    let gate = args.gate.options(args.scoring.reading(), None)?;
    check_outside_data(&args.store, &[&args.data[..], &gate.old_data, &gate.unlabelled].concat())?;
    if !args.first {
        // An export may take long, and a mistyped store should not have to wait for it.
        store.live()?;
    }
    let scratch;
    let folder = match global.find_model(&args.model)? {
        Place::Path(path) | Place::Archived(path) => path,
        Place::Cluster(cluster, job) => {
            if job.epoch.is_none() && cluster.run(cluster.job(job.job))?.state != JobState::Done {
                return Err(Error::bad_input(format!(
                    "job {0} has not finished its training; wait for it, or name one of its epochs as {0}@EPOCH",
                    job.job
                )));
            }
            scratch = WorkFolder::temporary()?;
            let folder = scratch.path().join("model");
            super::export::export(global, job, &folder, Parts::All)?;
            folder
        }
    };
    let judge = |model: &Path, live: Option<&Path>, label_map: Option<LabelMap>| {
        args.judge(model, live, CompareOptions { label_map, ..gate.clone() }, global)
    };
    store_view::finish(&store.promote(&folder, &options, &judge)?, global)
}

impl Args {
    fn judge(
        &self,
        model: &Path,
        live: Option<&Path>,
        gate: CompareOptions,
        global: &Global,
    ) -> Result<Judgement> {
        let on_nodes =
            self.nodes.prepare(&self.data, gate.reading.clone(), gate.label_map.clone(), global)?;
        let for_nodes = |path: &Path| FoundModel::Folder { path: path.to_owned(), job: None };
        let Some(live) = live else {
            let options = ReportOptions { by: &gate.by, ..ReportOptions::default() };
            let report = match on_nodes {
                Some(on) => {
                    on.cluster.evaluate_on_nodes(for_nodes(model), &on.job, options, &|job| {
                        on.follow(job)
                    })
                }
                None => {
                    self.scoring.with_places([Place::Path(model.to_owned())], global, |[model]| {
                        let rows =
                            Batches::open(&self.data, gate.reading.clone(), model.catalogue())?;
                        Report::measure(model, rows.with_label_map(gate.label_map.clone()), options)
                    })
                }
            };
            return Ok(Judgement::Alone(report?.into()));
        };
        let [live_name, name] = [&self.store, &self.model].map(|it| it.to_string_lossy());
        let comparison = match on_nodes {
            Some(on) => {
                let models = [(&*live_name, for_nodes(live)), (&*name, for_nodes(model))];
                on.cluster.compare_on_nodes(models, &on.job, &gate, &|job| on.follow(job))
            }
            None => self.scoring.with_places(
                [live, model].map(|it| Place::Path(it.to_owned())),
                global,
                |[old, new]| compare((&live_name, old), (&name, new), &self.data, gate),
            ),
        };
        Ok(Judgement::Compared(comparison?.into()))
    }
}
