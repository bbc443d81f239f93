//! The whole cluster in Prometheus's text format. A name that ends in `_total` is a counter.

use std::{collections::BTreeSet, fmt::Write};

use rotamax_base::{Error, ErrorKind};
use rotamax_wire::{ClusterView, EpochTime, JobState, JobView, NodeView};

use super::Overview;

/// A name, its help text, and how to read it, if it has a value yet.
type Metric<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

#[rustfmt::skip]
const CLUSTER: [Metric<ClusterView>; 7] = [
    ("leader_term", "Rises at every election.", |c| Some(c.term as f64)),
    ("copies_to_repair", "Objects with too few copies.", |c| Some(c.copies_to_repair as f64)),
    ("objects_unavailable", "Objects with no copy.", |c| Some(c.objects_unavailable as f64)),
    ("record_replicas", "Machines with a replica of etcd's records.", |c| Some(c.record_replicas as f64)),
    ("leader_rejections_total", "Fenced-off results refused.", |c| Some(c.rejections as f64)),
    ("leader_transactions_total", "Transactions made in etcd.", |c| Some(c.transactions as f64)),
    ("leader_reports_total", "Reports received from nodes.", |c| Some(c.reports as f64)),
];

#[rustfmt::skip]
const NODE: [Metric<NodeView>; 11] = [
    ("node_up", "1 while the leader hears the node.", |n| Some(n.up.into())),
    ("node_straggler", "1 while it is much slower than the rest.", |n| Some(n.straggler.into())),
    ("node_memory_bytes", "Resident memory.", |n| Some(n.metrics.memory_bytes as f64)),
    ("node_peak_memory_bytes", "Its peak.", |n| Some(n.metrics.peak_memory_bytes as f64)),
    ("node_memory_budget_bytes", "The node's --memory.", |n| Some(n.spec.memory_bytes as f64)),
    ("node_stored_bytes", "Copies on the node's disk.", |n| Some(n.stored_bytes as f64)),
    ("node_disk_budget_bytes", "The node's --disk.", |n| Some(n.spec.disk_bytes as f64)),
    ("node_sent_bytes_total", "Sent to nodes and clients.", |n| Some(n.metrics.sent_bytes as f64)),
    ("node_arithmetic_seconds_total", "Thread time in tiles.", |n| Some(n.metrics.arithmetic.seconds)),
    ("node_rejections_total", "Fenced-off messages refused.", |n| Some(n.metrics.rejections as f64)),
    ("node_damaged_copies_total", "Bad checksums found.", |n| Some(n.metrics.damaged_copies as f64)),
];

#[rustfmt::skip]
const JOB: [Metric<JobView>; 12] = [
    ("job_committed_epoch", "The last epoch that is saved.", |j| Some(j.committed_epoch.into())),
    ("job_planned_epochs", "The epochs that it will run.", |j| Some(j.planned_epochs.into())),
    ("job_waiting", "1 while it cannot go on.", |j| Some(j.waiting_for.is_some().into())),
    ("job_stalled", "1 while its state is stalled.", |j| Some((j.state == JobState::Stalled).into())),
    ("job_slices", "The slices that its data is cut into.", |j| Some(j.slices.len() as f64)),
    ("job_slice_replicas", "The nodes that hold its slices.", |j| Some(BTreeSet::from_iter(j.slices.iter().flat_map(|it| &it.replicas)).len() as f64)),
    ("job_running_loss", "The mean loss during the last epoch, while its weights changed.", |j| Some(j.epochs.last()?.loss)),
    ("job_epoch_seconds", "The last epoch's wall time.", |j| Some(j.epochs.last()?.seconds)),
    ("job_epoch_arithmetic_seconds", "Of that, in tiles.", |j| Some(time(j)?.arithmetic_seconds)),
    ("job_epoch_waiting_seconds", "Of that, awaiting blocks.", |j| Some(time(j)?.waiting_seconds)),
    ("job_epoch_tail_seconds", "Of that, after the last lap began.", |j| Some(time(j)?.tail_seconds)),
    ("job_epoch_commit_seconds", "Of that, committing.", |j| Some(time(j)?.commit_seconds)),
];

const STATES: [(JobState, &str); 7] = [
    (JobState::Queued, "queued"),
    (JobState::Loading, "loading"),
    (JobState::Training, "training"),
    (JobState::Stalled, "stalled"),
    (JobState::Done, "done"),
    (JobState::Failed, "failed"),
    (JobState::Cancelled, "cancelled"),
];

fn time(job: &JobView) -> Option<EpochTime> {
    Some(job.epochs.last()?.time)
}

/// Without an overview there are still two metrics, to alert on.
pub fn render(overview: Result<&Overview, &Error>) -> String {
    let mut text = String::new();
    let is_stopped = overview.is_err_and(|error| error.kind == ErrorKind::NeedsRecovery);
    let help = "1 while etcd has lost changes, and the cluster waits for a recovery.";
    family(&mut text, "needs_recovery", help, [(String::new(), f64::from(is_stopped))]);
    let overview = overview.ok();
    let reachable = [(String::new(), f64::from(overview.is_some()))];
    family(&mut text, "leader_reachable", "1 if a leader answered this node.", reachable);
    let Some(Overview { cluster, jobs }) = overview else { return text };

    let count = |state| jobs.iter().filter(|job| job.state == state).count() as f64;
    let counts = STATES.map(|(state, name)| (label("state", name), count(state)));
    family(&mut text, "jobs", "Jobs in each state.", counts);
    families(&mut text, &CLUSTER, std::slice::from_ref(cluster), |_| String::new());
    families(&mut text, &NODE, &cluster.nodes, |node| label("node", &node.spec.peer.name));
    let versions = cluster.nodes.iter().map(|node| {
        (labels(&[("node", &node.spec.peer.name), ("version", &node.spec.version)]), 1.0)
    });
    family(&mut text, "node_info", "Always 1. The label gives the node's release.", versions);
    // Prometheus keeps the label `job` for itself.
    families(&mut text, &JOB, jobs, |job| label("job_id", &job.job.to_string()));
    text
}

fn families<T>(text: &mut String, metrics: &[Metric<T>], items: &[T], label: fn(&T) -> String) {
    for (name, help, read) in metrics {
        family(text, name, help, items.iter().filter_map(|item| Some((label(item), read(item)?))));
    }
}

fn family(
    text: &mut String,
    name: &str,
    help: &str,
    samples: impl IntoIterator<Item = (String, f64)>,
) {
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    let _ = writeln!(text, "# HELP rotamax_{name} {help}\n# TYPE rotamax_{name} {kind}");
    for (label, value) in samples {
        let _ = writeln!(text, "rotamax_{name}{label} {value}");
    }
}

fn label(name: &str, value: &str) -> String {
    labels(&[(name, value)])
}

fn labels(pairs: &[(&str, &str)]) -> String {
    let quote = |(name, value): &(&str, &str)| {
        let value = value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        format!("{name}=\"{value}\"")
    };
    format!("{{{}}}", Vec::from_iter(pairs.iter().map(quote)).join(","))
}
