//! `rotamax plan`.

use std::fmt;

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::{ByteSize, Error, Result};
use rotamax_client::SharedName;
use rotamax_planner::{
    Candidate, Needs, Placement, Problem, Taken, Throughput, Verdict, admit, check_messages,
    expected_sizes, plausible_workloads, process_bytes, rescaled_workload,
};
use rotamax_transport::BitRate;
use rotamax_wire::{Measured, NodeSpec, Peer, Workload};
use serde::Serialize;

use super::submit::PlacementArgs;
use crate::{Global, job_args::JobArgs};

/// The size of a submission's record, with the list of a hundred uploaded pieces.
const USUAL_SUBMISSION_BYTES: usize = 24 << 10;

/// Say whether a job would fit on a cluster, how it would be placed, and how long it would take
///
/// It needs no cluster and no data. The verdict is the one that `submit` would give on an idle
/// cluster. A refusal has exit status 3. Only a run can show how much disk the labels, the
/// vocabulary and the parsed rows take, and how hard the classes are to tell apart, which decides
/// the times. So give --like if you can.
#[derive(clap::Args)]
pub struct Args {
    /// A job on similar data that has committed an epoch. The disk and the times are scaled from what
    /// it took, and the sizes below default to its own. Give the same training options as it had
    #[arg(long, value_name = "JOB")]
    like: Option<String>,
    /// The number of training rows
    #[arg(long, value_name = "N", required_unless_present = "like", value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    rows: Option<u64>,
    /// The number of distinct features in the data
    #[arg(long, value_name = "D", required_unless_present = "like", value_parser = clap::value_parser!(u32).range(1..))]
    features: Option<u32>,
    /// The number of distinct labels in the data
    #[arg(long, value_name = "K", required_unless_present = "like", value_parser = clap::value_parser!(u32).range(2..))]
    classes: Option<u32>,
    /// The mean number of non-zeros in a row [default: 40]
    #[arg(long)]
    nnz: Option<f64>,
    /// The size of the files to be streamed in, after compression. Plain text shrinks to about 40%
    #[arg(long, value_name = "SIZE")]
    upload: Option<ByteSize>,
    /// The size of the model, if an earlier job has shown it. It affects only the times
    #[arg(long, value_name = "SIZE", conflicts_with = "like")]
    model_size: Option<ByteSize>,
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    placement: PlacementArgs,
    #[command(flatten)]
    job: JobArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The cluster")]
struct ClusterArgs {
    /// The number of nodes, each on a machine of its own
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    nodes: u32,
    /// Each node's memory
    #[arg(long, value_name = "SIZE")]
    memory: ByteSize,
    /// Each node's disk [default: plenty]
    #[arg(long, value_name = "SIZE")]
    disk: Option<ByteSize>,
    /// Each node's threads for arithmetic
    #[arg(long, default_value_t = 1, value_name = "T", value_parser = clap::value_parser!(u32).range(1..=4096))]
    threads: u32,
    /// The speed of each node's network link, such as 10Gbit [default: 625Mbit for each thread]
    #[arg(long, value_name = "RATE")]
    link_rate: Option<BitRate>,
    /// The speed of one thread, relative to a core of a recent server
    #[arg(long, default_value_t = 1.0, value_name = "RATIO")]
    speed: f64,
}

#[derive(Serialize)]
struct Report {
    shape: Shape,
    class_blocks: u32,
    block_width: u32,
    data_bytes: u64,
    /// The largest size that the model can have, for which disk is reserved.
    weights_bytes: u64,
    /// The size of the model that the times assume.
    expected_weights_bytes: u64,
    peak_disk_bytes: u64,
    final_disk_bytes: u64,
    slices: usize,
    /// How many nodes hold each slice.
    replicas_per_slice: usize,
    nodes_used: usize,
    /// The memory of the node that needs most.
    node_memory_bytes: u64,
    slice_bytes: u64,
    buffer_bytes: u64,
    /// The bytes that cross each link in each epoch.
    bytes_per_link: u64,
    load_seconds: f64,
    epoch_seconds: f64,
    /// An epoch's time for easy data and for hard data. It is absent if an earlier job has shown
    /// how hard the data is.
    epoch_seconds_range: Option<[f64; 2]>,
    planned_epochs: u32,
    job_seconds: f64,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let config = args.job.config()?.0;
    let earlier =
        args.like.as_deref().map(|job| EarlierJob::find(job, &config, global)).transpose()?;
    let shape = args.shape(earlier.as_ref().map(|job| job.shape))?;
    let PlacementArgs { replicas_per_slice, replicas, keep_epochs, max_model_size } =
        args.placement;
    let nodes = args.cluster.nodes();
    check_messages(&config, shape, 0, USUAL_SUBMISSION_BYTES, nodes.iter())?;
    let nodes = Vec::from_iter(&nodes);
    let measured = earlier.as_ref().map_or_else(Measured::default, |job| {
        expected_sizes(shape, nodes[0], (job.shape, job.measured))
    });
    let needs = Needs {
        upload_bytes: args.upload.map_or(0, |size| size.0),
        replicas,
        keep_epochs,
        max_model_bytes: max_model_size.map(|size| size.0),
        replicas_per_slice,
        ..Needs::expected(&config, shape, measured)
    };
    let judge = |needs: &Needs| admit(needs, &nodes, Taken::default());
    if let (Verdict::Never(refusal), _) = needs.verdict_with_concessions(nodes.len(), judge) {
        return Err(refusal);
    }
    let footprint = &needs.footprint;
    let new_problem = || Problem::new(footprint, replicas, needs.epochs, replicas_per_slice);
    let mut problem = new_problem();
    if let Some(earlier) = &earlier {
        let from = Layout::worst_case(&config, earlier.shape, 0, &[]);
        problem = problem.with_workload(rescaled_workload(earlier.work, &from, footprint.layout()));
    }
    if let Some(size) = args.model_size {
        let workload = Workload { model_bytes: size.0 as f64, ..problem.workload() };
        problem = problem.with_workload(workload);
    }
    let metadata = needs.final_metadata(nodes.len()) + needs.working_metadata();
    let (candidate, memories) =
        (args.cluster.candidate()?, metadata.overhead(nodes.len()).memories(&nodes));
    let with_memory = |memory_bytes| Candidate { memory_bytes, ..candidate };
    let candidates = Vec::from_iter(memories.into_iter().map(with_memory));
    let place = |problem: &Problem| {
        let placement = problem.place(&candidates);
        placement.ok_or_else(|| Error::no_capacity("the cluster is large enough for the job, but its slices cannot be placed on these nodes"))
    };
    let mut report = Report::new(&needs, &nodes, &problem, &place(&problem)?);
    if earlier.is_none() && footprint.layout().screened {
        let [easy, hard] = plausible_workloads(problem.workload())
            .map(|workload| place(&new_problem().with_workload(workload)));
        report.epoch_seconds_range = Some([easy?.epoch_seconds, hard?.epoch_seconds]);
    }
    global.report(&report, Report::to_string)
}

impl Args {
    /// Returns the data's size as the options give it. What they leave out is taken from the
    /// earlier job.
    fn shape(&self, earlier: Option<Shape>) -> Result<Shape> {
        const USUAL_ROW_NONZEROS: u64 = 40;
        let earlier = earlier.unwrap_or(Shape::new(1, USUAL_ROW_NONZEROS, 0, 0));
        let (rows, features) =
            (self.rows.unwrap_or(earlier.rows), self.features.unwrap_or(earlier.sparse_features()));
        let row_nonzeros = self.nnz.unwrap_or(earlier.nonzeros as f64 / earlier.rows as f64);
        if !(0.0..=features.into()).contains(&row_nonzeros) {
            return Err(Error::bad_input("--nnz must be from 0 to the number of features"));
        }
        let nonzeros = (rows as f64 * row_nonzeros).round() as u64;
        Ok(Shape::new(rows, nonzeros, features, self.classes.unwrap_or(earlier.classes))
            .with_vectors(earlier.vector_features, earlier.vector_columns()))
    }
}

/// The job that `--like` names.
struct EarlierJob {
    shape: Shape,
    measured: Measured,
    /// The mean work of its epochs.
    work: Workload,
}

impl EarlierJob {
    fn find(name: &str, config: &Config, global: &Global) -> Result<Self> {
        let cluster = global.connect()?.for_one_command();
        let view = cluster.run(cluster.job(cluster.find_job(name, SharedName::Newest)?))?;
        let Some(shape) = view.shape.filter(|_| !view.epochs.is_empty()) else {
            return Err(Error::bad_input(format!(
                "job {name} has committed no epoch, so --like has nothing to go by yet"
            )));
        };
        if view.options.contains_key("exact") != config.exact {
            return Err(Error::bad_input(format!(
                "only one of job {name} and this plan has --exact, so their work is not alike"
            )));
        }
        let mean = |part: fn(&Workload) -> f64| {
            view.epochs.iter().map(|epoch| part(&epoch.work)).sum::<f64>()
                / view.epochs.len() as f64
        };
        let (core_seconds, model_bytes) = (mean(|it| it.core_seconds), mean(|it| it.model_bytes));
        Ok(Self {
            shape,
            measured: view.measured.unwrap_or_default(),
            work: Workload { core_seconds, model_bytes },
        })
    }
}

impl ClusterArgs {
    fn nodes(&self) -> Vec<NodeSpec> {
        const PLENTY: ByteSize = ByteSize(1 << 46);
        let node = |number: u32| NodeSpec {
            // Their lengths limit how many blocks a message can list, so they are those of `cluster up`.
            peer: Peer { name: format!("node-{number}").into(), address: "127.0.0.1:20000".into() },
            host: number.to_string(),
            zone: None,
            version: rotamax_base::RELEASE.into(),
            incarnation: 0,
            pid: 0,
            threads: self.usable_threads(),
            memory_bytes: self.memory.0,
            disk_bytes: self.disk.unwrap_or(PLENTY).0,
            only_admins_read_files: false,
        };
        (0..self.nodes).map(node).collect()
    }

    fn usable_threads(&self) -> u32 {
        rotamax_planner::Threads::within(self.threads, self.memory.0).arithmetic
    }

    fn candidate(&self) -> Result<Candidate> {
        let (memory, threads, speed) = (self.memory, self.usable_threads(), self.speed);
        if !(speed > 0.0 && speed.is_finite()) {
            return Err(Error::bad_input("--speed must be positive"));
        }
        let mut throughput = Throughput { speed, ..Throughput::assumed(threads) };
        if let Some(rate) = self.link_rate {
            throughput.link_bytes_per_second = rate.bytes_per_second();
        }
        Ok(Candidate {
            memory_bytes: memory.0,
            threads,
            throughput,
            machine: None,
            straggler: false,
            held: None,
            stored: None,
        })
    }
}

impl Report {
    fn new(needs: &Needs, nodes: &[&NodeSpec], problem: &Problem, placement: &Placement) -> Self {
        let footprint = &needs.footprint;
        let (layout, slices, node) = (footprint.layout(), &placement.slices, nodes[0]);
        let runs = placement.runs.iter().map(|&(_, run)| run);
        let largest = runs.max_by_key(|&it| footprint.slice_bytes(it)).expect("there is a node");
        let slice_budget = footprint.slice_budget(largest, node.memory_bytes, node.threads);
        let slice_budget = slice_budget.expect("the slice was cut to fit");
        let replicas_per_slice = placement.copies();
        let model_bytes = problem.workload().model_bytes as u64;
        Self {
            shape: layout.shape,
            class_blocks: layout.class_blocks(),
            block_width: layout.block_width,
            data_bytes: needs.data_bytes(),
            weights_bytes: needs.stored_weights_bytes(),
            expected_weights_bytes: model_bytes,
            peak_disk_bytes: needs.reservation(nodes).bytes(),
            final_disk_bytes: needs.final_disk_bytes(),
            slices: slices.len(),
            replicas_per_slice,
            nodes_used: placement.nodes(),
            node_memory_bytes: process_bytes(node.memory_bytes) + slice_budget.memory_bytes,
            slice_bytes: footprint.slice_bytes(largest),
            buffer_bytes: slice_budget.buffer_bytes,
            bytes_per_link: if slices.len() > 1 {
                model_bytes / replicas_per_slice as u64
            } else {
                0
            },
            load_seconds: placement.load_seconds,
            epoch_seconds: placement.epoch_seconds,
            epoch_seconds_range: None,
            planned_epochs: needs.epochs,
            job_seconds: problem.job_seconds(placement),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { class_blocks, block_width, slices, replicas_per_slice, nodes_used, .. } = self;
        let Self { load_seconds, epoch_seconds, planned_epochs, job_seconds, .. } = self;
        let [data, weights, expected, peak_disk, final_disk, memory, slice, buffer, link] = [
            self.data_bytes,
            self.weights_bytes,
            self.expected_weights_bytes,
            self.peak_disk_bytes,
            self.final_disk_bytes,
            self.node_memory_bytes,
            self.slice_bytes,
            self.buffer_bytes,
            self.bytes_per_link,
        ]
        .map(ByteSize);
        writeln!(f, "verdict   it fits")?;
        writeln!(f, "data      {data} in {} example blocks", self.shape.example_blocks)?;
        writeln!(
            f,
            "weights   about {expected}, and at most {weights}, in {class_blocks} class blocks of {block_width}"
        )?;
        writeln!(f, "disk      {peak_disk} in all at the peak, {final_disk} when done")?;
        writeln!(
            f,
            "slices    {slices}, each held by {replicas_per_slice}, using {nodes_used} nodes"
        )?;
        writeln!(
            f,
            "memory    {memory} a node, with {slice} of data and {buffer} for class blocks"
        )?;
        writeln!(f, "network   {link} on each link in each epoch")?;
        let range = self.epoch_seconds_range.map(|[easy, hard]| {
            format!(
                ": from {easy:.1} s for easy data to {hard:.1} s for hard. --like JOB finds out which"
            )
        });
        writeln!(f, "epoch     {epoch_seconds:.1} s, predicted{}", range.unwrap_or_default())?;
        writeln!(
            f,
            "job       {job_seconds:.0} s after ingest: {load_seconds:.0} s to load the slices, \
             then {planned_epochs} epochs"
        )
    }
}
