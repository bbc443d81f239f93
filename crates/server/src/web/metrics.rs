//! Describes the whole cluster in Prometheus's text format. A name that ends in `_total` is a
//! counter, and any other is a gauge.

use std::{collections::BTreeSet, fmt::Write};

use rotamax_base::{Error, ErrorKind};
use rotamax_wire::{ClusterView, EpochTime, JobState, JobView, NodeView};

use super::Overview;

/// A metric's name, its help text, and a function that returns its value if it has one yet.
type Metric<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

#[rustfmt::skip]
const CLUSTER: [Metric<ClusterView>; 7] = [
    ("leader_term", "The leader's term, which rises at every election.", |c| Some(c.term as f64)),
    ("copies_to_repair", "The objects that have too few copies.", |c| Some(c.copies_to_repair? as f64)),
    ("objects_unavailable", "The objects that have no copy on a node that is up.", |c| Some(c.objects_unavailable? as f64)),
    ("record_replicas", "The machines that have a replica of etcd's records.", |c| Some(c.record_replicas as f64)),
    ("leader_rejections_total", "The results that the leader refused because their tasks were fenced off.", |c| Some(c.rejections as f64)),
    ("leader_transactions_total", "The transactions that the leader has made in etcd.", |c| Some(c.transactions as f64)),
    ("leader_reports_total", "The reports that the leader has received from nodes.", |c| Some(c.reports as f64)),
];

#[rustfmt::skip]
const NODE: [Metric<NodeView>; 14] = [
    ("node_up", "1 while the leader counts the node as up.", |n| Some(n.up.into())),
    ("node_straggler", "1 while the node is much slower than the others.", |n| Some(n.straggler.into())),
    ("node_memory_bytes", "The node's resident memory.", |n| Some(n.metrics.memory_bytes as f64)),
    ("node_peak_memory_bytes", "The most resident memory that the node has had.", |n| Some(n.metrics.peak_memory_bytes as f64)),
    ("node_memory_budget_bytes", "The node's --memory.", |n| Some(n.spec.memory_bytes as f64)),
    ("node_stored_bytes", "The size of the copies on the node's disk.", |n| Some(n.stored_bytes as f64)),
    ("node_disk_budget_bytes", "The node's --disk.", |n| Some(n.spec.disk_bytes as f64)),
    ("node_sent_bytes_total", "The bytes that the node has sent to nodes and clients.", |n| Some(n.metrics.sent_bytes as f64)),
    ("node_arithmetic_seconds_total", "The time that the node's threads have spent on tiles.", |n| Some(n.metrics.arithmetic.seconds)),
    ("node_rejections_total", "The messages that the node refused because their senders were fenced off.", |n| Some(n.metrics.rejections as f64)),
    ("node_damaged_copies_total", "The copies on the node that were found to be damaged or unreadable.", |n| Some(n.metrics.damaged_copies as f64)),
    ("node_bucket_requests_total", "The node's requests to buckets, with their repeats.", |n| Some(n.metrics.bucket_requests.count as f64)),
    ("node_bucket_failures_total", "The requests that got no answer, were throttled or met an error of the store.", |n| Some(n.metrics.bucket_requests.failures as f64)),
    ("node_bucket_wait_seconds_total", "The time until the answers to those requests began.", |n| Some(n.metrics.bucket_requests.seconds)),
];

#[rustfmt::skip]
const JOB: [Metric<JobView>; 18] = [
    ("job_committed_epoch", "The last epoch that is saved.", |j| Some(j.committed_epoch.into())),
    ("job_planned_epochs", "The epochs that the job will run.", |j| Some(j.planned_epochs.into())),
    ("job_waiting", "1 while the job is waiting for something.", |j| Some(j.waiting_for.is_some().into())),
    ("job_stalled", "1 while the job's state is stalled.", |j| Some((j.state == JobState::Stalled).into())),
    ("job_failed_at_seconds", "When the job failed, in seconds since 1970, or else 0.", |j| Some(j.ended_at.filter(|_| j.state == JobState::Failed).unwrap_or(0) as f64)),
    ("job_rows", "The rows of the job's data.", |j| Some(j.shape?.rows as f64)),
    ("job_bad_rows", "The rows that could not be read, and were skipped.", |j| Some(j.bad_rows as f64)),
    ("job_loading_seconds", "The time from submission to the first tile.", |j| j.loading_seconds),
    ("job_awaits_archive", "1 while the finished model is still to be archived.", |j| Some(j.awaits_archive.into())),
    ("job_archive_failed", "1 from a failed attempt to archive the model until one succeeds.", |j| Some(j.archive_error.is_some().into())),
    ("job_slices", "The slices that the job's data is cut into.", |j| Some(j.slices.len() as f64)),
    ("job_slice_replicas", "The nodes that hold the job's slices.", |j| Some(BTreeSet::from_iter(j.slices.iter().flat_map(|it| &it.replicas)).len() as f64)),
    ("job_running_loss", "The mean loss during the last epoch, while its weights changed.", |j| Some(j.epochs.last()?.loss)),
    ("job_epoch_seconds", "The last epoch's wall time.", |j| Some(j.epochs.last()?.seconds)),
    ("job_epoch_arithmetic_seconds", "The part of the last epoch that was spent on tiles.", |j| Some(time(j)?.arithmetic_seconds)),
    ("job_epoch_waiting_seconds", "The part of the last epoch that was spent waiting for class blocks.", |j| Some(time(j)?.waiting_seconds)),
    ("job_epoch_tail_seconds", "The part of the last epoch that came after its last lap began.", |j| Some(time(j)?.tail_seconds)),
    ("job_epoch_commit_seconds", "The part of the last epoch that was spent committing it.", |j| Some(time(j)?.commit_seconds)),
];

fn time(job: &JobView) -> Option<EpochTime> {
    Some(job.epochs.last()?.time)
}

/// Writes all the metrics. If the leader gave no overview, two metrics remain, on which an operator
/// can set alerts.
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
    let counts = JobState::ALL.map(|state| (label("state", &state.name()), count(state)));
    family(&mut text, "jobs", "Jobs in each state.", counts);
    families(&mut text, &CLUSTER, std::slice::from_ref(cluster), |_| String::new());
    families(&mut text, &NODE, &cluster.nodes, |node| label("node", &node.spec.peer.name));
    let versions = cluster.nodes.iter().map(|node| {
        (labels(&[("node", &node.spec.peer.name), ("version", &node.spec.version)]), 1.0)
    });
    family(&mut text, "node_info", "Always 1. The label gives the node's release.", versions);
    // Prometheus keeps the label `job` for itself.
    families(&mut text, &JOB, jobs, |job| label("job_id", &job.job.to_string()));
    let steps = jobs.iter().flat_map(|job| {
        job.ingest_steps.iter().map(|(step, seconds)| {
            let step = format!("{step:?}").to_lowercase();
            (labels(&[("job_id", &job.job.to_string()), ("step", &step)]), *seconds)
        })
    });
    let help = "The time from submission to the end of each step of ingest.";
    family(&mut text, "job_ingest_step_seconds", help, steps);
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
