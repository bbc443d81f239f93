//! The records and the lists of copies, on real nodes whose memory is enforced.

use std::{collections::BTreeMap, fs};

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

#[test]
fn a_leader_that_is_too_small_for_the_lists_keeps_to_its_memory_and_still_repairs() {
    let synth = "--rows 2000 --features 100 --classes 1000 --nnz 5";
    let cluster = Cluster::start(synth, 3, "--memory 256MiB --set failure-timeout=5s");
    cluster.text("submit data/train --block-width 1 --keep-epochs --wait --epochs 60");
    cluster.text("cluster down");
    let saved_on = |node: usize| {
        let files = fs::read_dir(cluster.path(&format!("cluster/nodes/node-{node}/objects")));
        let names = files.unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter(|name| name.ends_with(".saved")))
    };
    let lost = Vec::from_iter(saved_on(0).into_iter().step_by(100));
    for name in &lost {
        fs::remove_file(cluster.path(&format!("cluster/nodes/node-0/objects/{name}"))).unwrap();
    }
    cluster.text("cluster up --dir cluster --memory 64MiB");
    assert!(cluster.error(3, "evaluate 1 data/train").contains("delete some jobs"));
    eventually(|| {
        let mut copies = BTreeMap::from_iter(lost.iter().map(|name| (&name[..64], 0)));
        for name in (0..3).flat_map(saved_on) {
            copies.get_mut(&name[..64]).into_iter().for_each(|count| *count += 1);
        }
        let short = copies.values().filter(|&&count| count < 2).count();
        if short == 0 { Ok(()) } else { Err(format!("{short} objects lack a copy")) }
    });
    for node in cluster.nodes() {
        assert!(node["peak_memory_bytes"].as_u64() <= Some(64 << 20), "{node}");
    }
}
