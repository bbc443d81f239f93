//! `rotamax run`. The crate `rotamax_run` has its workings.

use std::{
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result, address::is_address};
use rotamax_client::NewJob;
use rotamax_model::{ModelWriter, default_memory};
use rotamax_run::{Ending, Order, OwnFolders, PinnedRun, Trained};
use rotamax_server::{Address, RecordsHome, Security, Settings, Starting, process};
use serde::Serialize;

use crate::{
    Global,
    bounds_args::BoundsArgs,
    job_args::JobArgs,
    node_args::{NodeOptions, check_memory, check_state, open_state},
    on_nodes::for_nodes,
    read_args::ReadArgs,
};

const SECONDS_FOR_A_VOLUME: u32 = 20;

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
    let in_cgroup = process::cgroup_memory_bytes().map_or(u64::MAX, |bytes| bytes / 4 * 3);
    let memory = args.memory.unwrap_or_else(|| default_memory().min(ByteSize(in_cgroup)));
    check_memory(memory)?;
    let threads = process::prepare(args.node.threads(), memory.0)?;
    let health = args.node.health.as_ref().map(Address::resolve).transpose()?;
    let mut starting = Starting::begin(health)?;
    let order = args.order().map_err(|error| args.blame(error))?;
    let mut apart = vec![("--out", args.out.as_path())];
    apart.extend(args.data.iter().map(|path| ("the data in", path.as_path())));
    apart.extend(args.warm_start.as_deref().map(|path| ("--warm-start", path)));
    let state_is_in_doubt = await_volume(&args.state, &order)?;
    let state =
        open_state(&args.state, &apart).map_err(|error| match error.kind.is_about_access() {
            true => of_this_machine(error),
            false => error,
        })?;
    let begin = || check_state(&state).and_then(|()| args.read.over(&args.job.config()?.1));
    let run = PinnedRun::open(state.clone(), order, args.nodes, begin)?;
    let folders = OwnFolders::of(&run, &args.dir.unwrap_or_else(std::env::temp_dir));
    if let Some(result) = run.result_at_start()? {
        folders.clear();
        run.check_still_holds(&result)?;
        return report(&run, result, global);
    }
    let take_part = || {
        let (folder, lock) = folders.take_one()?;
        let security = Security::OwnKey(run.enrol()?);
        let records =
            RecordsHome::Store { state: state.clone(), nodes: args.nodes, keeps_backups: true };
        let node = with_defaults(args.node)?;
        let mut settings = node.settings(folder.clone(), memory, records, security)?;
        open_inputs(&mut settings, run.order())?;
        starting.close_port();
        let work = |node| {
            drop(starting);
            rotamax_run::take_part(&run, &node, args.nodes, &folder, state_is_in_doubt)
        };
        rotamax_server::run_beside(threads, settings, lock, work)
    };
    let ending = take_part().map_err(of_this_machine)?;
    // The copies are of use to a run that can be resumed.
    if !matches!(ending, Ending::GivenUp(_)) {
        folders.clear();
    }
    match ending {
        Ending::Result(result) => report(&run, result, global),
        Ending::Refused(error) => Err(error),
        Ending::Deleted => Err(Error::not_found(format!(
            "the run's state at {} has been deleted",
            run.state().location()
        ))),
        Ending::GivenUp(error) => Err(Error::unavailable(format!(
            "{}. No machine has got past that; mend it, and the same command goes on with the run",
            error.message.trim_end_matches('.')
        ))),
    }
}

/// Waits a little if both the state and an input may be on a volume that is not mounted, before anything is made in its place.
/// Returns whether the state alone may be.
fn await_volume(state: &Path, order: &Order) -> Result<bool> {
    for _ in 0..SECONDS_FOR_A_VOLUME {
        match PinnedRun::may_lack_its_volume(state) {
            true if order.may_lack_a_volume() => {
                std::thread::sleep(std::time::Duration::from_secs(1))
            }
            is_in_doubt => return Ok(is_in_doubt),
        }
    }
    let problem =
        "it and an input are missing under empty folders, so their volume may not be mounted";
    Err(Error::unavailable(problem).at(format!("--state {}", state.display())))
}

/// Gives an error the status 1. Schedulers stop every machine for one that blames the job.
fn of_this_machine(error: Error) -> Error {
    Error::new(ErrorKind::Io, error)
}

impl Args {
    /// Sorts an error of [`Self::order`]. A file that the machine which began the run could read is no fault of the command.
    fn blame(&self, error: Error) -> Error {
        let is_in_doubt = error.kind == ErrorKind::Lapsed
            || (error.kind == ErrorKind::Inaccessible
                && (PinnedRun::may_have_begun(&self.state)
                    || PinnedRun::may_lack_its_volume(&self.state)));
        if is_in_doubt { of_this_machine(error) } else { error }
    }

    fn order(&self) -> Result<Order> {
        if self.nodes < 2 {
            return Err(Error::bad_input("--nodes must be 2 or more; on one machine, use `train`"));
        }
        if self.data.iter().any(|path| path == "-") {
            return Err(Error::bad_input("every machine reads DATA, so it cannot be stdin"));
        }
        let (config, file) = self.job.config()?;
        let name = |path: &PathBuf| for_nodes(path).map(|it| it.trim_end_matches('/').to_owned());
        let (options, stores) = self.read.without_stores(&file)?;
        let job = NewJob { options, bounds: self.bounds.into(), ..NewJob::new("run", config) };
        Ok(Order {
            data: self.data.iter().map(name).collect::<Result<_>>()?,
            out: name(&self.out)?,
            warm_start: self.warm_start.as_ref().map(name).transpose()?,
            job,
            stores,
        })
    }
}

/// Lets the node read the order's files. It joins even if it lacks them, since the others may have read them already.
fn open_inputs(settings: &mut Settings, order: &Order) -> Result<()> {
    let data = order.data.iter().map(|it| rotamax_sources::root_of_data(it));
    for root in data.chain(order.job.options.label_names.as_deref()) {
        match is_address(Path::new(root)) {
            true => settings.data_roots.push(root.to_owned()),
            false => settings.awaited_data_roots.push(ModelWriter::resolve(Path::new(root))?),
        }
    }
    Ok(())
}

/// Fills in what `node` would need to be told.
fn with_defaults(mut node: NodeOptions) -> Result<NodeOptions> {
    let (host, number) = (process::host_name()?, RandomState::new().hash_one(0) as u32);
    let name = node.name.get_or_insert_with(|| format!("{host}-{number:08x}"));
    node.host.get_or_insert_with(|| name.clone());
    if node.advertise.is_none() && node.listen.resolve()?.ip().is_unspecified() {
        // Other pods cannot look a pod's name up. Some machines take their own name for loopback.
        let named = Address { host, port: node.listen.port };
        let ip =
            named.resolve().map_err(|it| Error::bad_input(format!("{it}; give --advertise")))?.ip();
        node.advertise = (!ip.is_loopback()).then(|| Address { host: ip.to_string(), ..named });
    }
    Ok(node)
}

fn report(run: &PinnedRun, result: Result<Trained>, global: &Global) -> Result<()> {
    let model = &run.order().out;
    match &result {
        Ok(trained) => {
            crate::output::warn(trained.warnings().iter().cloned());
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
