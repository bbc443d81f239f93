//! `rotamax run`.
//!
//! Every process is a node, and waits for the result to appear in the state (`pins`). The one that leads is
//! also the cluster's only client (`conductor`). All share the writing of the model (`publisher`).

mod conductor;
mod pins;
mod publisher;
mod share_writer;
mod shares;

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result, address::is_address, guard};
use rotamax_client::NewJob;
use rotamax_model::{ModelWriter, default_memory};
use rotamax_server::{Address, FolderLock, RecordsHome, RunningNode, Security, process};
use serde::Serialize;

use self::{
    conductor::Conductor,
    pins::{Order, PinnedRun, Trained},
};
use crate::{
    Global,
    bounds_args::BoundsArgs,
    job_args::JobArgs,
    node_args::{NodeOptions, check_memory, open_state},
    on_nodes::for_nodes,
    read_args::ReadArgs,
};

/// How often a node sees whether it leads.
const TICK: Duration = Duration::from_millis(100);
/// A node's looks for the result, and for a share of the model, are this far apart for each node, so all together make 200 a second.
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
/// With one look in this many, it also sees whether the state is still there.
const LOOKS_PER_CHECK: u64 = 8;

/// Train a model on machines that exist only for this job
///
/// Give every machine the same command. They meet through --state, train the model that `train`
/// would, write it to --out, and all exit with the job's status. Any of them may be lost or
/// replaced meanwhile.
#[derive(clap::Args)]
#[command(
    mut_arg("listen", |it| it.default_value("0.0.0.0:0").help("Where to listen for the other nodes. Port 0 is any free one")),
    mut_arg("advertise", |it| it.help("Where others can reach this node [default: --listen, with the host name's address in place of 0.0.0.0]")),
    mut_arg("name", |it| it.help("The node's name, which must be unique [default: the host name and a random number]")),
    mut_arg("host", |it| it.help("The name of the node's machine. Two copies of a block are never put on one machine [default: the node's name]")),
    mut_arg("data_root", |it| it.help("A folder outside DATA to which links in DATA may lead. May be repeated")),
    mut_arg("forget_after", |it| it.default_value("30s").help("A node that has been down for this long no longer counts as a member")),
)]
pub struct Args {
    /// Files or folders of training rows, which every machine can read under these names
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// An s3:// prefix or a shared folder for this run alone. Whoever may write there may join it
    #[arg(long, value_name = "PATH")]
    state: PathBuf,
    /// How many machines you start. The job begins when most have come and it fits on them
    #[arg(long, value_name = "N")]
    nodes: u32,
    /// The model's folder, in a bucket or on a shared disk. A model that is there already is replaced
    /// only at the very end
    #[arg(long, value_name = "MODEL")]
    out: PathBuf,
    /// Start from this model's weights, matched by label and feature. It adds one epoch, in which
    /// the rows are only scored
    #[arg(long, visible_alias = "parent", value_name = "MODEL")]
    warm_start: Option<PathBuf>,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    bounds: BoundsArgs,
    /// A folder on a local disk, in which this node makes one of its own until the run ends [default:
    /// the temporary folder]
    #[arg(long, help_heading = THIS_NODE)]
    dir: Option<PathBuf>,
    /// A hard budget for this node's memory [default: three quarters of what is free, or of the
    /// cgroup's limit]
    #[arg(long, value_name = "SIZE", help_heading = THIS_NODE)]
    memory: Option<ByteSize>,
    #[command(flatten, next_help_heading = THIS_NODE)]
    node: NodeOptions,
}

const THIS_NODE: &str = "This node (these never change the model)";

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum Printed<'a> {
    Done {
        model: &'a str,
        #[serde(flatten)]
        trained: &'a Trained,
    },
    Failed {
        error: &'a Error,
    },
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let order = args.order()?;
    let in_cgroup = process::cgroup_memory_bytes().map_or(u64::MAX, |bytes| bytes / 4 * 3);
    let memory = args.memory.unwrap_or_else(|| default_memory().min(ByteSize(in_cgroup)));
    check_memory(memory)?;
    let threads = process::prepare(args.node.threads(), memory.0)?;
    let mut apart = vec![("--out", args.out.as_path())];
    apart.extend(args.data.iter().map(|path| ("the data in", path.as_path())));
    apart.extend(args.warm_start.as_deref().map(|path| ("--warm-start", path)));
    let run = PinnedRun::open(open_state(&args.state, &apart)?, order, || args.check_paths())?;
    let result = match run.result()? {
        Some(result) => run.check_still_holds(&result).map(|()| result)?,
        None => {
            args.check_paths()?;
            let (folder, lock) = own_folder(args.dir.unwrap_or_else(std::env::temp_dir), &run)?;
            let records = RecordsHome::Store {
                state: run.state().clone(),
                nodes: args.nodes,
                keeps_backups: true,
            };
            let security = Security::OwnKey(run.state().enrol(run.id())?);
            let node = with_defaults(args.node, run.order())?;
            let settings = node.settings(folder.clone(), memory, records, security)?;
            let work = |node| await_result(&run, &node, args.nodes);
            let result = rotamax_server::run_beside(threads, settings, lock, work)?;
            // Nothing in it is of any use once the result is in the state.
            let _ = fs::remove_dir_all(&folder);
            let _ = folder.parent().map(fs::remove_dir);
            result
        }
    };
    report(&run, result, global)
}

impl Args {
    fn order(&self) -> Result<Order> {
        if self.nodes < 2 {
            return Err(Error::bad_input("--nodes must be 2 or more; on one machine, use `train`"));
        }
        if self.data.iter().any(|path| path == "-") {
            return Err(Error::bad_input("every machine reads DATA, so it cannot be stdin"));
        }
        let (config, read) = self.job.config()?;
        let name = |path: &PathBuf| for_nodes(path).map(|it| it.trim_end_matches('/').to_owned());
        let job = NewJob {
            options: self.read.over(read)?,
            bounds: self.bounds.into(),
            ..NewJob::new("run", config)
        };
        Ok(Order {
            data: self.data.iter().map(name).collect::<Result<_>>()?,
            out: name(&self.out)?,
            warm_start: self.warm_start.as_ref().map(name).transpose()?,
            job,
        })
    }

    /// Keeps a machine that lacks a mount or a right out of the run, which it would fail if it led.
    fn check_paths(&self) -> Result<()> {
        let names = self.read.over(self.job.config()?.1)?.label_names.map(PathBuf::from);
        let inputs = [&self.data[..], names.as_slice()].concat();
        for path in inputs.iter().chain(&self.warm_start).filter(|path| !is_address(path)) {
            fs::metadata(path).map_err(|error| Error::bad_input(error).at(path.display()))?;
        }
        guard::check_not_input(&self.out, &inputs)?;
        ModelWriter::check_destination(&self.out)
    }
}

/// Fills in what `node` would need to be told.
fn with_defaults(mut node: NodeOptions, order: &Order) -> Result<NodeOptions> {
    node.data_root.extend(order.job.options.label_names.clone());
    let (host, number) = (process::host_name()?, RandomState::new().hash_one(0) as u32);
    let name = node.name.get_or_insert_with(|| format!("{host}-{number:08x}"));
    node.host.get_or_insert_with(|| name.clone());
    node.data_root.extend(order.data.iter().map(|it| rotamax_sources::root_of_data(it).to_owned()));
    if node.advertise.is_none() && node.listen.resolve()?.ip().is_unspecified() {
        // Other pods cannot look a pod's name up. Some machines take their own name for loopback.
        let named = Address { host, port: node.listen.port };
        let ip =
            named.resolve().map_err(|it| Error::bad_input(format!("{it}; give --advertise")))?.ip();
        node.advertise = (!ip.is_loopback()).then(|| Address { host: ip.to_string(), ..named });
    }
    Ok(node)
}

/// Takes the first of the run's folders in `parent` that no process uses. A node that is started again so
/// finds its copies, and several can be given the same `--dir`.
fn own_folder(parent: PathBuf, run: &PinnedRun) -> Result<(PathBuf, FolderLock)> {
    // The run's id is kept from those who cannot read the state.
    let name = rotamax_base::Digest::of(&run.id().0).short();
    let folders = parent.join(format!("rotamax-run-{name}"));
    let at = |error: std::io::Error| Error::bad_input(error).at(folders.display());
    guard::create_folders(&parent).map_err(at)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folders).map_err(at)?;
    // SAFETY: `geteuid` takes no pointer.
    if folders.symlink_metadata().map_err(at)?.uid() != unsafe { libc::geteuid() } {
        return Err(Error::bad_input("it is another user's; give --dir").at(folders.display()));
    }
    let try_one = |number: u32| {
        let folder = folders.join(number.to_string());
        match FolderLock::acquire_within(&folder, Duration::ZERO) {
            Err(error) if error.kind == ErrorKind::BadInput => None,
            lock => Some(lock.map(|lock| (folder, lock))),
        }
    };
    (0..).find_map(try_one).expect("some number is free")
}

/// Returns the run's result once it is in the state, and works towards it whenever this node leads.
fn await_result(run: &PinnedRun, node: &RunningNode, nodes: u32) -> Result<Result<Trained>> {
    let (mut conductor, mut next_look) = (Conductor::new(run, node, nodes), Instant::now());
    let (mut looks, warn) = (0_u64, |error| tracing::warn!("cannot read the state: {error}"));
    loop {
        let leads = node.is_leading();
        if leads || Instant::now() >= next_look {
            // Whoever deletes the state must not leave machines waiting for ever.
            looks += 1;
            let exists = if leads || looks.is_multiple_of(LOOKS_PER_CHECK) {
                run.check_exists()
            } else {
                Ok(())
            };
            match exists.and_then(|()| run.result()) {
                Ok(Some(result)) => return Ok(result),
                Ok(None) if leads => conductor.take_turn(),
                Ok(None) => conductor.own_share().look().unwrap_or_else(warn),
                Err(error) if error.kind == ErrorKind::NotFound => return Err(error),
                Err(error) => warn(error),
            }
            // Once the model is being written, the result is near.
            let least = if conductor.own_share().rounds() > 0 { Duration::ZERO } else { 5 * TICK };
            next_look = Instant::now() + (PAUSE_PER_NODE * nodes).max(least);
        }
        std::thread::sleep(TICK);
    }
}

fn report(run: &PinnedRun, result: Result<Trained>, global: &Global) -> Result<()> {
    let model = &run.order().out;
    match &result {
        Ok(trained) => {
            crate::output::warn(trained.warnings.iter().cloned());
            let text = format!("model        {model}\n{trained}");
            global.report(&Printed::Done { model, trained }, |_| text)
        }
        Err(error) => {
            if global.json {
                global.report(&Printed::Failed { error }, |_| "")?;
            }
            let state: &Path = run.state().location().path();
            let advice = format!(
                "This run is over; to try again, give another --state than {}",
                state.display()
            );
            Err(Error::new(
                error.kind,
                format!("{}. {advice}", error.message.trim_end_matches('.')),
            ))
        }
    }
}
