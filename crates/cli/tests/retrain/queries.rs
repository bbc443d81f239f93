//! Promise 4: an answer comes from exactly one committed epoch, and is one machine's answer.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use crate::harness::{Cluster, MEDIUM, TINY};

fn write_one_row(cluster: &Cluster) {
    let test = fs::read_to_string(cluster.path("data/test.svm")).unwrap();
    fs::write(cluster.path("row.svm"), test.lines().next().unwrap()).unwrap();
}

#[test]
fn answers_equal_one_machines_bit_for_bit() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 64MiB");
    write_one_row(&cluster);
    cluster.reference("data/train --epochs 2", "reference");
    cluster.text("submit data/train --epochs 2 --wait");
    for query in ["predict @ row.svm --top 600", "predict @ data/test.svm", "evaluate @ data/train"]
    {
        let answer = |model| cluster.json(&query.replace('@', model));
        assert!(answer("1") == answer("reference"), "{query}");
    }
    assert!(cluster.text("compare 1@2 reference data/test.svm").contains("identical"));
    assert!(cluster.error(1, "predict 1@3 row.svm").contains("epoch"));
    assert!(cluster.error(1, "predict 9 row.svm").contains("job 9"));
}

#[test]
fn an_export_that_fails_half_way_leaves_nothing() {
    let cluster =
        Cluster::start("--rows 10000 --features 20000 --classes 2000", 2, "--memory 256MiB");
    cluster.text("submit data/train --epochs 1 --exact --wait");
    fs::create_dir(cluster.path("out")).unwrap();
    // One block's write fails while others are under way. Whether any outlasts it is a race.
    for sectors in (800..1400).step_by(30) {
        let script = format!(r#"trap '' XFSZ; ulimit -f {sectors}; "$0" export 1 --out out/model"#);
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_rotamax")]).current_dir(cluster.path(""));
        let output = shell.env("ROTAMAX_CLUSTER", cluster.path("cluster")).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(error.contains("weights") && error.contains("too large"), "{error}");
        assert_eq!(fs::read_dir(cluster.path("out")).unwrap().count(), 0);
    }
}

#[test]
fn answers_during_training_come_from_the_epoch_that_they_name() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB --link-rate 50Mbit");
    // The second job keeps every epoch, to check against. The first deletes them during queries.
    let job = cluster.submit("data/train --epochs 12");
    cluster.committed(job, 1);
    let mut answers = vec![cluster.json(&format!("predict {job} data/test.svm"))];
    while answers.last().unwrap()["epoch"] != 12 {
        answers.push(cluster.json(&format!("predict {job} data/test.svm")));
    }
    let epochs: Vec<u64> = answers.iter().map(|answer| answer["epoch"].as_u64().unwrap()).collect();
    assert!(epochs.is_sorted() && epochs[0] < 12, "{epochs:?}");

    let kept = cluster.json(&format!("submit --data-of {job} --epochs 12 --keep-epochs --wait"));
    for epoch in BTreeSet::from_iter(epochs) {
        cluster.text(&format!("export {}@{epoch} --out kept", kept["job"]));
        let expected = cluster.json("predict kept data/test.svm");
        assert!(answers.iter().filter(|it| it["epoch"] == epoch).all(|it| *it == expected));
    }
}

#[test]
fn a_paused_or_dead_storage_node_costs_a_query_under_five_seconds() {
    let cluster = Cluster::start(TINY, 3, "--memory 96MiB");
    write_one_row(&cluster);
    cluster.text("submit data/train --epochs 1 --wait");
    let expected = cluster.json("predict 1 row.svm");
    let leader = cluster.json("cluster status")["leader"].clone();
    let follower = (0..3).find(|node| leader != format!("node-{node}")).unwrap();
    for signal in ["STOP", "KILL"] {
        cluster.signal(signal, follower);
        let started = Instant::now();
        assert_eq!(cluster.json("predict 1 row.svm"), expected);
        assert!(started.elapsed() < Duration::from_secs(5), "{signal}: {:?}", started.elapsed());
    }
}

#[test]
fn a_query_outlasts_a_stall_of_every_storage_node_at_once() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    write_one_row(&cluster);
    cluster.text("submit data/train --epochs 1 --wait");
    let mut predict = cluster.command("predict 1 -");
    predict.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut predict = predict.spawn().unwrap();
    let mut said = BufReader::new(predict.stderr.take().unwrap()).lines();
    assert_eq!(said.next().unwrap().unwrap(), "answering from job 1 at epoch 1");

    (0..2).for_each(|node| cluster.signal("STOP", node));
    predict.stdin.take().unwrap().write_all(&fs::read(cluster.path("row.svm")).unwrap()).unwrap();
    // This is longer than the client's timeout for one node.
    thread::sleep(Duration::from_millis(2600));
    (0..2).for_each(|node| cluster.signal("CONT", node));
    let answer = String::from_utf8(predict.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(answer, cluster.text("predict 1 row.svm"), "{:?}", said.next());
}

#[test]
fn a_block_with_no_reachable_copy_is_an_error_and_not_a_guess() {
    let cluster = Cluster::start(TINY, 4, "--memory 96MiB");
    // A node keeps a copy of each block that it trains. So all four must share the work, or the one
    // that survives might have the whole model.
    cluster.text("submit data/train --epochs 3 --block-width 1 --replicas-per-slice 4 --wait");
    let expected = cluster.json("predict 1 data/test.svm");
    let leader = cluster.json("cluster status")["leader"].clone();
    for node in (0..4).filter(|node| leader != format!("node-{node}")) {
        cluster.signal("KILL", node);
    }
    assert!(cluster.error(1, "predict 1 data/test.svm").contains("no copy"));
    assert!(cluster.error(1, "export 1 --out exported").contains("no copy"));
    assert!(!cluster.path("exported").exists());
    cluster.up(4);
    assert_eq!(cluster.json("predict 1 data/test.svm"), expected);
}

/// A million long terms take as much as many millions of short ones.
#[test]
fn an_export_never_holds_the_whole_vocabulary() {
    let cluster = Cluster::start(TINY, 2, "--memory 3GiB");
    let mut rows = std::io::BufWriter::new(fs::File::create(cluster.path("rows.tsv")).unwrap());
    for row in 0..18_000 {
        let words = Vec::from_iter((20 * row..20 * row + 20).map(|word| format!("w{word:0199}")));
        writeln!(rows, "c{}\t{}", row % 64, words.join(" ")).unwrap();
    }
    drop(rows);
    let job = cluster.json("submit rows.tsv --ngrams 3 --min-count 1 --epochs 1 --wait");
    assert!(job["shape"]["features"].as_u64().unwrap() > 1_000_000);
    // A child's peak includes that of the process which started it, and other tests make this one large.
    let measure = "import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)";
    let export = cluster.command("export 1 --out model");
    let output = std::process::Command::new("python3")
        .args(["-c", measure])
        .arg(export.get_program())
        .args(export.get_args())
        .envs(export.get_envs().filter_map(|(name, value)| Some((name, value?))))
        .current_dir(export.get_current_dir().unwrap())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let peak_kib: u64 = String::from_utf8_lossy(&output.stdout).trim().parse().unwrap();
    assert!(peak_kib < 512 << 10, "{peak_kib} KiB");
}
