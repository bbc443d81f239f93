//! `rotamax audit`.

use std::{
    fmt,
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
};

use rotamax_base::{ErrorKind, Result, guard::WorkFolder};
use rotamax_client::{Archive, FoundModel};
use rotamax_local::{AuditOptions, AuditReport, Sample, Source, audit};
use rotamax_model::{Folder, Parts};
use rotamax_sources::Format;
use rotamax_wire::JobId;
use serde::Serialize;

use super::export::export;
use crate::{Global, machine_args::MachineArgs, models::Place, training_view::TrainingView};

/// Check a model against its data by training some of its class blocks again
///
/// Checking a class block takes that block's share of the job's arithmetic, and little memory. The
/// exit status is 4 if anything differs.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder or, with a cluster, JOB or JOB@EPOCH, which is first exported to $TMPDIR
    model: PathBuf,
    /// The files or folders that the model was trained on
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// How many class blocks to draw at random. `all` checks the normalizers too
    #[arg(long, value_name = "N|all", default_value = "4", value_parser = block_count)]
    blocks: u32,
    /// Repeat an earlier draw, by the seed that it printed [default: a seed that nobody can
    /// foresee]
    #[arg(long, value_name = "S")]
    sample_seed: Option<u64>,
    /// Check this class block instead of a random draw. It can be repeated
    #[arg(long, value_name = "INDEX", conflicts_with_all = ["blocks", "sample_seed"])]
    block: Vec<u32>,
    /// The model's parent, if it was a warm start: a folder, JOB or JOB@EPOCH [default: the one in the
    /// model's cluster or archive]
    #[arg(long, visible_alias = "parent", value_name = "MODEL")]
    warm_start: Option<PathBuf>,
    /// The data's format: auto, libsvm, csv, multiline-csv, spark-csv, decimal-comma-csv, tsv,
    /// quoted-tsv, spark-tsv, decimal-point-csv, fasttext, jsonl or parquet
    #[arg(long, default_value = "auto")]
    format: Format,
    /// Read a Delta or Iceberg table at this version [default: the one in the model's manifest]
    #[arg(long, value_name = "N")]
    table_version: Option<u64>,
    /// The file of the labels' names, if the model was trained with one
    #[arg(long, value_name = "FILE")]
    label_names: Option<String>,
    #[command(flatten)]
    machine: MachineArgs,
}

#[derive(Serialize)]
struct Passed {
    passed: bool,
    sample_seed: Option<u64>,
    #[serde(flatten)]
    report: AuditReport,
    proves: Vec<String>,
    does_not_prove: Vec<String>,
}

fn block_count(text: &str) -> Result<u32, &'static str> {
    if text == "all" { Ok(u32::MAX) } else { text.parse().map_err(|_| "give a number, or all") }
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    // The seed is under 2^53, so that any reader of JSON gets it exactly.
    let seed = args.sample_seed.unwrap_or_else(|| RandomState::new().hash_one(()) >> 11);
    let (sample, sample_seed) = match args.blocks {
        _ if !args.block.is_empty() => (Sample::These(args.block), None),
        u32::MAX => (Sample::All, None),
        blocks => (Sample::Random { blocks, seed }, Some(seed)),
    };
    let place = global.find_model(&args.model)?;
    let job = if let Place::Cluster(_, name) = &place { Some(name.job) } else { None };
    let (named, _exported) = as_folder(place, Parts::All, global)?;
    // A store's live model is found once. The audit itself says what is wrong with a model that cannot be opened.
    let model =
        rotamax_model::SavedBlocks::open(&named).map_or(named.clone(), |it| it.path().to_owned());
    let parent = match &args.warm_start {
        Some(parent) => Some(global.find_model(parent)?),
        None => find_parent((&named, &model), global.names_job(&args.model), global)?,
    };
    let parent = match (parent, job) {
        (Some(place), _) => Some(as_folder(place, Parts::WithoutNormalizers, global)?),
        (None, Some(job)) => export_parent(job, global)?,
        (None, None) => None,
    };
    let (warm_start, _exported_parent) = parent.unzip();
    let (format, machine) = (args.format, args.machine.prepare());
    let (table_version, label_names) = (args.table_version, args.label_names);
    let options = AuditOptions { sample, format, table_version, label_names, machine, warm_start };
    let view = TrainingView::new();
    let report = audit(&model, Source::Files(&args.data), &options, &|e| view.show(e))?;
    drop(view);
    let (proves, does_not_prove) = meaning(&report, sample_seed.is_some());
    let passed = Passed { passed: true, sample_seed, report, proves, does_not_prove };
    global.report(&passed, Passed::to_string)
}

/// Looks for a warm start's parent in the store or the archive that the model is in, and then in its job's cluster.
fn find_parent(
    (named, model): (&Path, &Path),
    is_of_job: bool,
    global: &Global,
) -> Result<Option<Place>> {
    // The audit itself says what is wrong with a model that cannot be opened.
    let Some(parent) = Folder::provenance_at(model).ok().and_then(|it| it.config.parent) else {
        return Ok(None);
    };
    if let Some(kept) = rotamax_model::kept_in_store(named, parent)? {
        return Ok(Some(Place::Path(kept)));
    }
    let archived = Archive::around(model).map_or(Ok(None), |it| it.find(parent, None));
    if let Ok(Some(path)) = archived {
        return Ok(Some(Place::Path(path)));
    } else if !is_of_job {
        return Ok(None);
    }
    let cluster = global.connect()?;
    Ok(cluster.find_by_fingerprint(parent)?.map(|found| match found {
        FoundModel::Job(job) => Place::Cluster(Box::new(cluster), job),
        FoundModel::Folder { path, .. } => Place::Path(path),
    }))
}

/// Exports the job's own copy of its parent, if it has one, as [`as_folder`] does.
fn export_parent(job: JobId, global: &Global) -> Result<Option<(PathBuf, Option<WorkFolder>)>> {
    let cluster = global.connect()?;
    let parent = match cluster.run(cluster.stored_parent(job)) {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
        parent => parent?,
    };
    let scratch = WorkFolder::temporary()?;
    let folder = scratch.path().canonicalize()?.join("parent");
    cluster.run(parent.export(&folder))?;
    Ok(Some((folder, Some(scratch))))
}

/// Returns the folder of a MODEL argument. A job is exported to a temporary folder, which lasts as
/// long as the returned `WorkFolder`.
fn as_folder(model: Place, parts: Parts, global: &Global) -> Result<(PathBuf, Option<WorkFolder>)> {
    let job = match model {
        Place::Path(path) | Place::Archived(path) => return Ok((path, None)),
        Place::Cluster(_, job) => job,
    };
    let scratch = WorkFolder::temporary()?;
    let folder = scratch.path().canonicalize()?.join("model");
    export(global, job, &folder, parts)?;
    Ok((folder, Some(scratch)))
}

/// Returns sentences that say what the audit proves, and what it does not.
fn meaning(report: &AuditReport, was_drawn: bool) -> (Vec<String>, Vec<String>) {
    let mut proves = vec![
        "The data is the data that the manifest names, row for row.".to_owned(),
        "Every file of the model matches its checksum.".to_owned(),
    ];
    let mut does_not = vec![];
    if report.normalizers_checked {
        proves.push(
            "Every weight, and every epoch's normalizers and loss, is exactly what this data and \
             the manifest's configuration give."
                .to_owned(),
        );
    } else {
        proves.push(format!(
            "Class blocks {:?} are exactly what this data, the manifest's configuration and the \
             saved normalizers give.",
            report.checked_blocks
        ));
        let others = report.class_blocks as usize - report.checked_blocks.len();
        let mut unchecked = format!("That the other {others} class blocks were trained correctly.");
        if was_drawn {
            let missed = 100.0 * others as f64 / f64::from(report.class_blocks);
            unchecked += &format!(" One bad block escapes such a draw {missed:.1}% of the time.");
        }
        does_not.push(unchecked);
        does_not.push(
            "That the saved normalizers are right. They depend on every class block, so only \
             --blocks all can check them."
                .to_owned(),
        );
    }
    does_not.push("That the data and the configuration are the ones that you meant.".to_owned());
    (proves, does_not)
}

impl fmt::Display for Passed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let AuditReport { fingerprint, epoch, class_blocks, .. } = self.report;
        let (name, checked) = (fingerprint.short(), self.report.checked_blocks.len());
        write!(
            f,
            "Model {name} at epoch {epoch} passed: {checked} of {class_blocks} class blocks"
        )?;
        if let Some(seed) = self.sample_seed {
            write!(f, " (--sample-seed {seed})")?;
        }
        writeln!(f, "\n\nThis proves:")?;
        self.proves.iter().try_for_each(|claim| writeln!(f, "  - {claim}"))?;
        writeln!(f, "It does not prove:")?;
        self.does_not_prove.iter().try_for_each(|claim| writeln!(f, "  - {claim}"))
    }
}
