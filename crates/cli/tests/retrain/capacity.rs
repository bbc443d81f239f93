//! Promise 5, and the nodes' budgets as the operating system sees them.

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, Scratch, TINY, eventually, size_after};

/// The options of `plan` for the data that this job was given.
fn shape_of(status: &Value) -> String {
    let [rows, nonzeros, features, classes] = ["rows", "nonzeros", "features", "classes"]
        .map(|key| status["shape"][key].as_f64().unwrap());
    format!("--rows {rows} --features {features} --classes {classes} --nnz {}", nonzeros / rows)
}

#[test]
fn a_refusal_says_what_would_fit_and_plan_agrees() {
    let nodes = "--memory 42MiB --disk 200MiB";
    let cluster = Cluster::start(MEDIUM, 3, nodes);
    let shape = shape_of(&cluster.json("submit data/train --epochs 1 --wait"));
    cluster.text(&format!("plan {shape} --nodes 3 {nodes} --epochs 1"));
    cluster.text("delete 1");
    for (job, lack) in [("--replicas-per-slice 3", "memory"), ("--keep-epochs --epochs 50", "disk")]
    {
        let refusal = cluster.error(3, &format!("submit data/train {job}"));
        assert!(refusal.contains(lack) && refusal.contains("would fit"), "{refusal}");
        let planned = cluster.error(3, &format!("plan {shape} --nodes 3 {nodes} {job}"));
        // Admission adds what it has measured of the parsed rows to the disk, which `plan` cannot know.
        let is_close = |real, planned: u64| (planned..planned + planned / 100).contains(&real);
        let both = |words| size_after(&refusal, words).zip(size_after(&planned, words)).unwrap();
        let agrees = if lack == "disk" {
            let (need, short) = (both("need "), both("would fit with "));
            let supply = |text: &str| {
                text.split([';', ',']).find(|it| it.contains("there is")).map(String::from)
            };
            // The figures are rounded to a tenth of a MiB.
            is_close(need.0, need.1)
                && (need.0 - short.0).abs_diff(need.1 - short.1) < 1 << 18
                && supply(&refusal).is_some_and(|real| Some(real) == supply(&planned))
        } else {
            refusal.ends_with(&planned)
        };
        assert!(agrees, "{refusal}\n{planned}");
    }
    cluster.error(3, "submit data/train --replicas 4");
}

#[test]
fn plan_agrees_that_no_node_can_order_very_many_classes() {
    let nodes = "--memory 48MiB";
    let shape = "--rows 240000 --features 2000 --classes 40000 --nnz 60";
    let cluster = Cluster::start(shape, 9, nodes);
    let refusal = cluster.error(3, "submit data/train");
    assert!(refusal.contains("grouping its classes needs"), "{refusal}");
    let planned = cluster.error(3, &format!("plan {shape} --nodes 9 {nodes}"));
    assert!(planned.contains("grouping its classes needs"), "{planned}");
}

#[test]
fn plan_and_submit_agree_on_the_memory_that_numbering_very_many_classes_takes() {
    let shape = "--rows 450000 --features 1000 --classes 150000 --nnz 3";
    let cluster = Cluster::start(shape, 2, "--memory 64MiB");
    let plan = |memory: u64| format!("plan {shape} --epochs 1 --nodes 4 --memory {memory}");
    let refusal = cluster.error(3, &plan(64 << 20));
    assert!(refusal.contains("numbering its features needs"), "{refusal}");
    let is_refused = |memory| !cluster.command(&plan(memory)).output().unwrap().status.success();
    let memories = Vec::from_iter((64..256).map(|mebibytes: u64| mebibytes << 20));
    let least = memories[memories.partition_point(|&memory| is_refused(memory))];
    for (memory, status) in [(least * 97 / 100, 3), (least, 0)] {
        cluster.restart_empty(&format!("--nodes 4 --memory {memory}"));
        cluster.exits(status, "submit data/train --shared --epochs 1");
    }
}

#[test]
fn plan_and_submit_agree_on_how_many_blocks_a_message_can_list() {
    let cluster = Cluster::start(TINY, 2, "--memory 4GiB --disk 1TiB");
    for classes in [200_000, 380_000, 396_000, 404_000, 420_000, 600_000] {
        let size = format!("--rows 800000 --features 500 --classes {classes} --block-width 1");
        let lines =
            [format!("plan {size} --nodes 2 --memory 4GiB"), format!("submit absent {size}")];
        let [planned, submitted] = lines.map(|line| {
            let said = cluster.command(&line).output().unwrap().stderr;
            String::from_utf8_lossy(&said).contains("a message may have")
        });
        assert_eq!(planned, submitted, "{classes} classes");
        assert_eq!(submitted, classes > 400_000);
    }
}

/// Some columns are out of scale, so the step that numbers the features reads all their indices.
#[test]
fn numbered_features_whose_indices_fit_on_no_node_are_trained_as_plan_says() {
    let nodes = "--memory 170MiB";
    let cluster = Cluster::start(TINY, 4, nodes);
    let line = |row: u32| {
        let cell = |index: u32| format!(" {index}:{}", if index < 280_000 { 500 } else { 1 });
        let cells = (0..30).map(|column| cell(column * 140_000 + row));
        format!("{}{}\n", row % 16_000, String::from_iter(cells))
    };
    fs::write(cluster.path("wide.svm"), String::from_iter((0..140_000).map(line))).unwrap();
    let job = "wide.svm --epochs 1";
    let done = cluster.json(&format!("submit {job} --shared --wait"));
    cluster.text(&format!("plan {} --nodes 4 {nodes} --epochs 1", shape_of(&done)));
    assert_eq!(done["shape"]["features"], 4_200_000);
    assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));
}

#[test]
fn files_that_overflow_the_disks_are_refused_and_dropped_at_once() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --disk 3MiB");
    let refusal = cluster.error(3, "submit data/train");
    assert!(refusal.contains("of disk") && refusal.contains("would fit"), "{refusal}");
    let refused = Instant::now();
    eventually(|| {
        cluster.disk_bytes().iter().all(|&bytes| bytes < 4096).then_some(()).ok_or("".into())
    });
    assert!(refused.elapsed() < Duration::from_secs(30), "they were left to lapse");
    assert_eq!(cluster.json("jobs")["jobs"], Value::Array(Vec::new()));
}

#[test]
fn a_job_that_fits_only_later_is_queued() {
    // The disks have a little more than the first job needs, and too little for both. That includes
    // its room to read the files again, which `plan` leaves out and smaller disks would not reserve.
    let shape = "--rows 60000 --features 4000 --classes 600 --nnz 20";
    let plan = Scratch::new().json(&format!("plan {shape} --nodes 2 --memory 96MiB --epochs 200"));
    let disk = plan["peak_disk_bytes"].as_u64().unwrap() / 2 + (12 << 20);
    let cluster = Cluster::start(MEDIUM, 2, &format!("--memory 96MiB --disk {disk}"));
    let first = cluster.submit("data/train --epochs 200");
    cluster.committed(first, 1);
    // The data counts only once, so the second job needs its disk mostly for weights and normalizers.
    let second = cluster.submit(&format!("--data-of {first} --epochs 15"));
    let queued = cluster.status_when(second, |status| status["waiting_for"].is_string());
    assert_eq!(queued["state"], "queued");
    assert!(queued["waiting_for"].as_str().unwrap().contains("disk"), "{queued}");
    cluster.text(&format!("cancel {first}"));
    assert_eq!(cluster.json(&format!("wait {second}"))["state"], "done");
}

#[test]
fn no_node_passes_its_budgets_with_data_and_weights_that_fit_none() {
    stay_within_budgets("");
}

#[test]
fn no_node_passes_its_budgets_with_the_exact_recipe() {
    stay_within_budgets("--exact");
}

fn stay_within_budgets(recipe: &str) {
    const MEMORY_BYTES: u64 = 64 << 20;
    const DISK_BYTES: u64 = 128 << 20;
    let synth = "--rows 300000 --features 12000 --classes 2600 --nnz 40";
    let cluster = Cluster::start(synth, 8, &format!("--memory {MEMORY_BYTES} --disk {DISK_BYTES}"));
    let pids: Vec<String> = (0..8).map(|node| cluster.pid(node)).collect();

    let done = thread::scope(|scope| {
        let work = scope.spawn(|| {
            let job = cluster.submit(&format!("data/train --epochs 3 {recipe}"));
            cluster.committed(job, 1);
            cluster.text(&format!("evaluate {job} data/test.svm"));
            cluster.json(&format!("wait {job}"))
        });
        while !work.is_finished() {
            let fullest = cluster.disk_bytes().into_iter().max().unwrap();
            assert!(fullest <= DISK_BYTES, "a node has {fullest} bytes on disk");
            thread::sleep(Duration::from_millis(20));
        }
        work.join().unwrap()
    });

    let plan = cluster.json(&format!("plan {} --nodes 8 --memory 64MiB {recipe}", shape_of(&done)));
    for size in ["data_bytes", "weights_bytes"] {
        assert!(plan[size].as_u64().unwrap() > MEMORY_BYTES, "{plan}");
    }
    for pid in pids {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).expect("it never died");
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("it lives");
        let peak_bytes = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10;
        assert!(peak_bytes <= MEMORY_BYTES, "a node used {peak_bytes} bytes");
    }
    assert!(cluster.nodes().iter().all(|node| node["state"] == "up"));
    let alone =
        cluster.json(&format!("train data/train --epochs 3 {recipe} --threads 4 --out alone"));
    assert_eq!(done["fingerprint"], alone["fingerprint"]);
}

#[test]
fn plan_gives_slices_several_replicas_that_share_the_traffic() {
    let job = "plan --rows 400000000 --nnz 60 --features 3000000 --classes 80000 \
               --nodes 1000 --memory 64GB --threads 16 --link-rate 10Gbit --exact";
    let scratch = Scratch::new();
    let (many, one) = (scratch.json(job), scratch.json(&format!("{job} --replicas-per-slice 1")));
    let replicas_per_slice = many["replicas_per_slice"].as_u64().unwrap();
    assert!(
        replicas_per_slice > 1 && many["node_memory_bytes"].as_u64() <= Some(64_000_000_000),
        "{many}"
    );
    assert_eq!(one["bytes_per_link"], one["expected_weights_bytes"]);
    assert_eq!(
        many["bytes_per_link"],
        one["bytes_per_link"].as_u64().unwrap() / replicas_per_slice
    );
    assert!(many["epoch_seconds"].as_f64() < one["epoch_seconds"].as_f64());
}

/// Writes the rows of `data/train` as Parquet, with pyarrow's `options`.
fn write_parquet(cluster: &Cluster, name: &str, options: &str) {
    let script = format!(
        "import glob, pyarrow as pa, pyarrow.parquet as pq
rows = [line.split() for part in sorted(glob.glob('data/train/*')) for line in open(part)]
lists = lambda kind, at: [[kind(pair.split(':')[at]) for pair in row[1:]] for row in rows]
columns = dict(label=[row[0] for row in rows], indices=lists(int, 0), values=lists(float, 1))
pq.write_table(pa.table(columns), '{name}', use_dictionary=False, {options})"
    );
    let wrote =
        Command::new("python3").args(["-c", &script]).current_dir(cluster.path("")).status();
    assert!(wrote.unwrap().success(), "python3 needs pyarrow; `make test` installs it");
}

#[test]
fn parquet_is_read_within_a_nodes_memory_and_with_no_temporary_file() {
    const LARGE_PAGES: &str = "data_page_size=1 << 30, max_rows_per_page=1 << 30";
    let cluster = Cluster::start(MEDIUM, 2, "--memory 48MiB");
    let reference = cluster.reference("data/train --epochs 1", "reference");
    write_parquet(&cluster, "usual.parquet", "row_group_size=9000");
    write_parquet(&cluster, "large.parquet", LARGE_PAGES);
    let restart_with = |memory: &str| {
        cluster.text("cluster down");
        let mut up =
            cluster.command(&format!("cluster up --dir cluster --nodes 2 --memory {memory}"));
        assert!(up.env("TMPDIR", "/nowhere").output().unwrap().status.success());
    };
    let fingerprint =
        |file| cluster.json(&format!("submit {file} --epochs 1 --wait"))["fingerprint"].take();

    restart_with("48MiB");
    assert_eq!(fingerprint("usual.parquet"), reference);
    let refusal = cluster.error(3, "submit large.parquet");
    assert!(refusal.contains("large.parquet") && refusal.contains("--memory"), "{refusal}");
    assert!(cluster.nodes().iter().all(|node| node["state"] == "up"));
    restart_with("96MiB");
    assert_eq!(fingerprint("large.parquet"), reference);
}

#[test]
fn one_file_whose_parsed_rows_fit_on_no_one_disk_is_trained() {
    let synth = "--rows 150000 --features 4000 --classes 20 --nnz 40 --parts 1";
    let cluster = Cluster::start(synth, 10, "--memory 96MiB --disk 28MiB --data-root data");
    let gzip = Command::new("gzip").args(["-1", "-r"]).arg(cluster.path("data/train")).status();
    assert!(gzip.unwrap().success());
    let done = cluster.json("submit data/train --shared --epochs 1 --wait");
    let plan = cluster.json(&format!("plan {} --nodes 10 --memory 96MiB", shape_of(&done)));
    assert!(plan["data_bytes"].as_u64().unwrap() > 28 << 20, "{plan}");
    assert_eq!(done["fingerprint"], cluster.reference("data/train --epochs 1", "reference"));
}

/// Every feature is in one row. A small step under no penalty leaves the most large weights, so the
/// class blocks come as near as they can to the size that disk was reserved for.
#[test]
fn a_job_with_the_largest_weights_for_its_shape_finishes_on_the_least_disk() {
    for recipe in ["", "--exact"] {
        let (job, scratch) =
            (format!("--step 0.01 --C 1e9 --block-width 8 {recipe}"), Scratch::new());
        let plan = |disk: u64| {
            let shape = "--rows 8000 --nnz 8 --features 64000 --classes 80";
            format!("plan {shape} {job} --nodes 2 --memory 96MiB --disk {disk}")
        };
        let disk = scratch.json(&plan(1 << 30))["peak_disk_bytes"].as_u64().unwrap().div_ceil(2);
        scratch.error(3, &plan(disk - 1));

        let cluster = Cluster::start(TINY, 2, &format!("--memory 96MiB --disk {disk}"));
        let row = |row: u32| {
            let pairs: String = (1..=8).map(|at| format!(" {}:1", 8 * row + at)).collect();
            format!("{}{pairs}\n", row % 80)
        };
        fs::write(cluster.path("sparse.svm"), (0..8000).map(row).collect::<String>()).unwrap();
        // So many terms take more disk to count than `plan` can know, and the refusal says how much.
        let submitted = cluster.command(&format!("submit sparse.svm {job}")).output().unwrap();
        if let Some(more) =
            size_after(&String::from_utf8_lossy(&submitted.stderr), "would fit with ")
        {
            assert!(more < 48 * 64_000, "`plan` is {more} bytes short: over 48 for each term");
            cluster.restart_empty(&format!(
                "--nodes 2 --memory 96MiB --disk {}",
                disk + more / 2 + (64 << 10)
            ));
            cluster.submit(&format!("sparse.svm {job}"));
        }
        let done = cluster.json("wait 1");
        assert_eq!(
            done["fingerprint"],
            cluster.reference(&format!("sparse.svm {job}"), "reference")
        );
    }
}

#[test]
fn a_sparse_exact_job_runs_on_disk_for_the_model_size_that_it_declares() {
    let synth = "--rows 4000 --features 60000 --classes 640 --nnz 10";
    let cluster = Cluster::start(synth, 2, "--memory 96MiB --disk 30MiB");
    let job = "data/train --exact --epochs 2";
    let refusal = cluster.error(3, &format!("submit {job}"));
    let advised = refusal.rsplit_once("--max-model-size ").expect("it gives advice").1;
    let advised = advised.replace([' ', '\''], "");
    let done = cluster.json(&format!("submit {job} --max-model-size {advised} --wait"));
    assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));

    let failure = cluster.error(2, &format!("submit {job} --max-model-size 100KiB --wait"));
    assert!(failure.contains("--max-model-size 100.0 KiB was declared"), "{failure}");
}

#[test]
fn plan_scales_the_work_that_an_earlier_job_did() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB");
    let done = cluster.json("submit data/train --epochs 2 --name first --wait");
    let plan =
        |more: &str| cluster.json(&format!("plan --like first --nodes 2 --memory 1GiB {more}"));
    let (same, larger) = (plan(""), plan("--rows 600000"));
    assert_eq!(same["shape"], done["shape"]);
    let moved = |epoch: usize| done["epochs"][epoch]["work"]["model_bytes"].as_f64().unwrap();
    let expected = same["expected_weights_bytes"].as_f64().unwrap();
    assert!((expected - moved(0).midpoint(moved(1))).abs() < 2.0, "{same} {done}");
    assert_eq!(larger["shape"]["classes"], done["shape"]["classes"]);
    assert!(larger["epoch_seconds"].as_f64() > same["epoch_seconds"].as_f64());
    cluster.error(2, "plan --like first --nodes 2 --memory 1GiB --exact");
}
