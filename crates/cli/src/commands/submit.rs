//! `rotamax submit`.

use std::path::{Path, PathBuf};

use indicatif::ProgressBar;
use rotamax_base::{ErrorKind, Result};
use rotamax_client::{
    Blocking, Data, FoundModel, Input, ModelName, NewJob, StoredModel, Until, outcome,
};
use rotamax_model::ParentFolder;
use rotamax_wire::{JobId, JobState, KeyedJob, Priority, Source};

use crate::{
    Global,
    bounds_args::BoundsArgs,
    job_args::JobArgs,
    job_view::{follow, progress_bar},
    on_nodes::for_nodes,
    read_args::ReadArgs,
};

/// Train a model on a cluster
///
/// The files are streamed in from here unless --shared, --local-parts or --data-of says otherwise.
/// It returns once the data has been read and the job is known to fit.
#[derive(clap::Args)]
pub struct Args {
    /// Files or folders of training rows, or - for stdin
    #[arg(required_unless_present = "data_of", conflicts_with = "data_of")]
    data: Vec<PathBuf>,
    /// Return only when the job has ended
    // It makes the exit status say how the job ended. It is off because a job can run for hours,
    // and needs no client once it is admitted. Turn it on in a script that goes on to use the
    // model. Its gain was not measured, and no journal entry covers it.
    #[arg(long)]
    wait: bool,
    /// Have the nodes read DATA themselves. Every node must have all of it under its data roots
    // It saves the upload, and the disk for two copies of it. It is off because it needs the files
    // on every node. Turn it on for large data on a shared file system or in S3. The time that it
    // saves was not measured; journal/uploads.md has what an upload costs.
    #[arg(long, group = "source")]
    shared: bool,
    /// Have the nodes read DATA from their own disks. It has N parts, and each node has some of
    /// them
    #[arg(long, group = "source", value_name = "N")]
    local_parts: Option<u32>,
    /// Train on the data set that this job has stored
    #[arg(long, group = "source", value_name = "JOB")]
    data_of: Option<String>,
    /// Start from this model's weights, matched by label and feature. Give JOB, JOB@EPOCH, or a
    /// folder, which is uploaded. It adds one epoch, in which the rows are only scored
    #[arg(long, visible_alias = "parent", value_name = "MODEL")]
    warm_start: Option<String>,
    /// Held-out rows, which are streamed in. The cluster scores the finished model on them, and
    /// `jobs` shows the result
    #[arg(long, value_name = "DATA")]
    validation: Vec<PathBuf>,
    /// A name for the job, which `jobs` shows. It can stand for the job's number in any command,
    /// so it cannot be a number, or end in @ and a number
    #[arg(long)]
    name: Option<String>,
    /// For admins: the job's owner [default: the name in your certificate]
    #[arg(long)]
    user: Option<String>,
    /// Jobs of a higher priority go first. Only an admin may ask for high
    #[arg(long, default_value = "normal", value_name = "low|normal|high")]
    priority: Priority,
    /// Any text that identifies this submission. Submitting the same data and options with it again
    /// gives the same job, and anything else is refused. A job that fails gives up its key
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    placement: PlacementArgs,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    bounds: BoundsArgs,
}

/// The options that say how much of a cluster a job takes. None of them changes the model.
#[derive(clap::Args)]
#[command(next_help_heading = "Placement")]
pub struct PlacementArgs {
    /// How many copies of the data to hold in memory [default: the fastest number that fits]
    #[arg(long, alias = "rings", value_name = "R", value_parser = clap::value_parser!(u32).range(1..))]
    pub replicas_per_slice: Option<u32>,
    /// How many machines keep a copy of everything that is saved
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=5))]
    pub replicas: u8,
    /// Keep every epoch's weights, not only the latest
    // It lets earlier epochs be queried, compared and exported. It is off because each epoch then
    // takes the disk of a whole model. Turn it on to choose among the epochs afterwards. Its gain
    // was not measured, and no journal entry covers it.
    #[arg(long)]
    pub keep_epochs: bool,
    /// Reserve disk for a model of at most this size, and fail the job if its model is larger
    /// [default: the largest that the data allows, which with --exact is a dense model]
    #[arg(long, value_name = "SIZE")]
    pub max_model_size: Option<rotamax_base::ByteSize>,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let until = if args.wait { Until::Ended } else { Until::Admitted };
    let (config, file) = args.job.config()?;
    let cluster = global.connect()?;
    let user = args.user.as_deref().unwrap_or(cluster.user());
    let key = args.key.as_deref().map(|words| NewJob::key_of(user, words));
    let holder = cluster.run(cluster.holder_of_key(user, key))?;
    let source = args.source(&cluster, holder.as_ref())?;
    let find = || find_parent(args.warm_start.as_deref(), holder.as_ref(), &cluster, global);
    let (mut parent, mut parent_folder) = find()?;
    let open_parent = parent.map(|it| open_if_done(&cluster, it));
    if open_parent.as_ref().is_some_and(|it| matches!(it, Err(e) if e.kind == ErrorKind::NotFound))
    {
        // It has expired since it was found, and its model is then in the archive.
        (parent, parent_folder) = find()?;
    }
    let mut job = NewJob {
        priority: args.priority,
        key,
        name: args.name,
        parent,
        parent_folder,
        options: args.read.over(&file)?,
        pins_recipe: file.pins_recipe,
        bounds: args.bounds.into(),
        replicas_per_slice: args.placement.replicas_per_slice,
        replicas: args.placement.replicas,
        keep_epochs: args.placement.keep_epochs,
        max_model_bytes: args.placement.max_model_size.map(|size| size.0),
        ..NewJob::new(user, config)
    };
    cluster.run(cluster.inherit_options(&mut job))?;
    if !args.validation.is_empty() {
        job.validation = Input::list_held_out(&args.validation, &args.data, &mut job.options)?;
    }
    let data = match source {
        Some(source) => Data::InPlace(source),
        None => {
            // Listing reads the start of every file, and all of a pipe.
            cluster.run(cluster.check_bounds(&job))?;
            Data::Streamed(Input::list(&args.data, &job.options)?)
        }
    };
    let bar = upload_bar(&data);
    let submitted = cluster.run(cluster.submit(&job, &data, &|bytes| bar.inc(bytes)));
    bar.finish_and_clear();
    drop(open_parent);
    report(&cluster, submitted?.job, until, global)
}

/// Opens a finished job's model, so that the job cannot expire while the data is listed.
fn open_if_done(cluster: &Blocking, model: ModelName) -> Result<Option<StoredModel>> {
    let is_done = cluster.run(cluster.job(model.job))?.state == JobState::Done;
    is_done.then(|| cluster.run(cluster.stored_model(model))).transpose()
}

fn report(cluster: &Blocking, job: JobId, until: Until, global: &Global) -> Result<()> {
    let view = follow(cluster, job, until)?;
    rotamax_client::warnings(&view).for_each(|warning| tracing::warn!("{warning}"));
    let printed =
        if global.json || outcome(&view).is_ok() { global.report_job(&view) } else { Ok(()) };
    outcome(&view).and(printed)
}

impl Args {
    /// Returns where the nodes find the data, or `None` if it is to be streamed to them.
    fn source(&self, cluster: &Blocking, holder: Option<&KeyedJob>) -> Result<Option<Source>> {
        let paths = || self.data.iter().map(|path| for_nodes(path)).collect::<Result<Vec<_>>>();
        Ok(Some(match (&self.data_of, self.local_parts) {
            (Some(job), _) => Source::SameAs(cluster.find_data(job, holder)?),
            (_, Some(parts)) => Source::Local { paths: paths()?, parts },
            _ if self.shared => Source::Shared(paths()?),
            _ => return Ok(None),
        }))
    }
}

/// Returns the job or else the folder that `--warm-start` names. `holder` has the submission's key.
pub fn find_parent(
    name: Option<&str>,
    holder: Option<&KeyedJob>,
    cluster: &Blocking,
    global: &Global,
) -> Result<(Option<ModelName>, Option<ParentFolder>)> {
    Ok(match name {
        Some(name) if global.names_job(Path::new(name)) => {
            match cluster.find_parent(name, holder)? {
                FoundModel::Job(job) => (Some(job), None),
                FoundModel::Folder { path, .. } => {
                    let folder =
                        ParentFolder::open(&path).map_err(rotamax_client::unreadable_archive)?;
                    (None, Some(folder))
                }
            }
        }
        Some(name) => {
            let first_parent = holder.and_then(|it| it.submission.config.parent);
            let kept = first_parent.map(|it| rotamax_model::kept_in_store(name.as_ref(), it));
            let kept = kept.transpose()?.flatten();
            (None, Some(ParentFolder::open(kept.as_deref().unwrap_or(name.as_ref()))?))
        }
        None => (None, None),
    })
}

/// Returns a progress bar for the bytes that are streamed in. It is hidden if there are none.
pub fn upload_bar(data: &Data) -> ProgressBar {
    let Data::Streamed(inputs) = data else { return ProgressBar::hidden() };
    let template = "sending [{bar:30}] {bytes} of {total_bytes}, {bytes_per_sec} (left: {eta})";
    progress_bar(inputs.iter().map(|input| input.piece.bytes).sum(), template)
}
