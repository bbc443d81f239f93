//! The records and the lists of copies, on real nodes whose memory is enforced.

use crate::harness::{Cluster, eventually};

#[test]
fn a_cluster_that_is_full_of_metadata_keeps_to_its_memory_and_starts_again_with_less() {
    let synth = "--rows 2000 --features 100 --classes 1000 --nnz 5";
    let cluster = Cluster::start(synth, 3, "--memory 72MiB --set failure-timeout=5s");
    let job = "submit data/train --block-width 1 --keep-epochs --wait";
    let refusal = cluster.error(3, &format!("{job} --epochs 150"));
    assert!(refusal.contains("lists of copies") && refusal.contains("--memory"), "{refusal}");
    let done = cluster.json(&format!("{job} --epochs 28"))["job"].clone();
    for node in cluster.nodes() {
        let [peak, most] = ["peak_memory_bytes", "memory_budget_bytes"].map(|it| node[it].as_u64());
        assert!(peak <= most && node["state"] == "up", "{node}");
    }

    cluster.text("cluster down");
    cluster.text("cluster up --dir cluster --memory 48MiB");
    let error = cluster.error(3, &format!("evaluate {done} data/train"));
    assert!(error.contains("delete some jobs"), "{error}");
    cluster.text(&format!("delete {done}"));
    eventually(|| {
        let output = cluster.command(&format!("{job} --epochs 1")).output().unwrap();
        output.status.success().then_some(()).ok_or_else(|| format!("{output:?}"))
    });
}
