//! A table of listings, from its file to its model, on one machine and on a cluster.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, TINY, eventually};

const JOB_FILE: &str = r#"
epochs = 2
label_column = "category"
text_column = ["title", "notes"]
category_column = "brand"
number_column = "price"
ngrams = 2
"#;

/// Some 5 MB, so that a cluster cuts it into pieces. Most notes have a line break in quotes.
fn listings(week: u64) -> String {
    let mut table = "sku,category,title,notes,brand,price\n".to_owned();
    for row in 0..40_000_u64 {
        let draw = (row + week * 1_000_000).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
        let class = draw % 12;
        // No column tells all twelve classes apart by itself.
        let (word, brand, price) = (class % 3, class / 3 % 2, 10 + class / 6 * 500 + draw % 97);
        let notes = format!("\"line {},\n\"\"two\"\"{}\"", draw % 1009, ", and so on".repeat(6));
        let notes = if draw.is_multiple_of(7) { "" } else { &notes };
        table += &format!("S{row},c{class},item{word} n{},{notes},b{brand},{price}\n", draw % 503);
    }
    table
}

#[test]
fn a_table_gives_the_same_model_everywhere_and_later_needs_no_options() {
    let cluster = Cluster::start(TINY, 3, "--memory 256MiB");
    fs::write(cluster.path("job.toml"), JOB_FILE).unwrap();
    fs::write(cluster.path("data/1.csv"), listings(1)).unwrap();
    fs::write(cluster.path("data/2.csv"), listings(2)).unwrap();

    let here = cluster.json("train data/1.csv --config job.toml --out old");
    for source in ["data/1.csv", "data/1.csv --shared", "--data-of 1"] {
        let there = cluster.json(&format!("submit {source} --config job.toml --wait"));
        assert_eq!(there["fingerprint"], here["fingerprint"], "{source}");
    }
    assert!(cluster.json("evaluate 1 data/2.csv")["top1"].as_f64() > Some(0.99));

    let warm = cluster.json("train data/2.csv --warm-start old --epochs 1 --out new");
    let there = cluster.json("submit data/2.csv --warm-start 1 --epochs 1 --wait");
    assert_eq!(there["fingerprint"], warm["fingerprint"]);
    let comparison = cluster.json("compare old new data/2.csv");
    assert!(comparison["test"]["top1"]["old"]["value"].as_f64() > Some(0.99), "{comparison}");
    cluster.exits(0, "audit old data/1.csv --blocks 1");

    // Job 3 has the data of job 1.
    for job in [1, 3] {
        let refusal = cluster.error(2, &format!("submit --data-of {job} --ngrams 1"));
        assert!(refusal.starts_with("--ngrams cannot apply with --data-of"), "{refusal}");
    }
    cluster.exits(0, "submit --data-of 3 --ngrams 2 --epochs 1");
    let refusal = cluster.error(2, "submit data/train --ngrams 2");
    assert!(refusal.ends_with("--ngrams does not apply to LIBSVM"), "{refusal}");
}

#[test]
fn a_junk_line_is_warned_about_with_its_place() {
    let cluster = Cluster::start(TINY, 3, "--memory 256MiB");
    let rows = "a 1:1 2:0.5 3:0.25\nb 4:1 5:0.5 6:0.25\n".repeat(40_000);
    fs::write(cluster.path("junk.svm"), format!("{rows}END\n{rows}")).unwrap();
    for command in ["train junk.svm --no-save", "submit junk.svm", "submit junk.svm --shared"] {
        let output = cluster.exits(0, &format!("{command} --epochs 1"));
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains("junk.svm:80001: the label `END` occurs only here"), "{said}");
    }
    assert!(cluster.text("status 1").contains("junk.svm:80001: the label `END`"));
}

#[test]
fn the_same_bad_rows_are_skipped_and_named_everywhere() {
    let cluster = Cluster::start(TINY, 3, "--memory 256MiB");
    fs::write(cluster.path("job.toml"), JOB_FILE).unwrap();
    let (clean, mut dirty, mut lines) = (listings(1), String::new(), Vec::new());
    let mut bad = ["x,c1,\"stray,,b1,3\n", "x,c1,a,b,c,d,e\n", "x,c1,a,,b1,free\n"].into_iter();
    for (number, line) in (1..).zip(clean.split_inclusive('\n')) {
        if ["S15000,", "S25000,", "S39000,"].iter().any(|sku| line.starts_with(sku)) {
            dirty += bad.next().unwrap();
            lines.push(number + lines.len());
        }
        dirty += line;
    }
    fs::write(cluster.path("clean.csv"), clean).unwrap();
    fs::write(cluster.path("dirty.csv"), dirty).unwrap();

    let names_a_bad_line =
        |text: &str| lines.iter().any(|line| text.contains(&format!("dirty.csv:{line}: ")));
    let expected = cluster.json("train clean.csv --config job.toml --no-save");
    assert_eq!(expected["bad_rows"], 0);
    for job in ["train --out model", "submit --wait", "submit --shared --wait"] {
        let command = |limit| format!("{job} dirty.csv --config job.toml --max-bad-rows {limit}");
        let refusal = cluster.error(2, &command(0));
        assert!(refusal.contains(&format!("dirty.csv:{}: ", lines[0])), "{refusal}");
        assert!(refusal.contains("--max-bad-rows N"), "{refusal}");
        let refusal = cluster.error(2, &command(2));
        assert!(refusal.contains(&format!("dirty.csv:{}: ", lines[2])), "{refusal}");
        let done = cluster.json(&command(3));
        assert_eq!(done["fingerprint"], expected["fingerprint"], "{job}");
        assert_eq!(done["bad_rows"], 3);
        let listed = done["first_bad_rows"].as_array().unwrap();
        assert!(listed.iter().map(|row| &row["line"]).eq(&lines), "{listed:?}");
        assert_eq!(listed[2]["reason"], "column `price`: `free` is not a number");
    }
    assert_eq!(cluster.json("submit --data-of 3 --epochs 1")["bad_rows"], 3);
    cluster.exits(0, "audit model dirty.csv --blocks 1");
    cluster.exits(0, "tune dirty.csv --config job.toml --max-bad-rows 3 --try C=9 --out tuned");

    let answers = cluster.text("predict model dirty.csv --top 1 --id-column sku");
    let (empty, given): (Vec<_>, Vec<_>) = answers.lines().partition(|it| it.ends_with('\t'));
    assert_eq!(empty, ["\t", "x\t", "x\t"]);
    assert!(cluster.text("predict model clean.csv --top 1 --id-column sku").lines().eq(given));
    assert_eq!(cluster.json("predict model dirty.csv --out answers.csv")["bad_rows"], 3);
    assert!(names_a_bad_line(&cluster.error(2, "evaluate model dirty.csv --max-bad-rows 2")));
    assert_eq!(cluster.json("compare tuned model dirty.csv")["test"]["bad_rows"], 3);
    let measured = cluster.json("evaluate model dirty.csv");
    assert_eq!((&measured["rows"], &measured["bad_rows"]), (&40_000.into(), &3.into()));

    // The cluster's own record has the true line, for those who did not submit the job.
    let place = format!("dirty.csv:{}: ", lines[0]);
    assert!(
        names_a_bad_line(&cluster.text("status 1")) && cluster.text("status 3").contains(&place)
    );
    let validate = |limit| {
        let job = "clean.csv --config job.toml --validation dirty.csv --max-bad-rows";
        let status = format!("status {} --json", cluster.submit(&format!("{job} {limit}")));
        eventually(|| {
            let job = cluster.command(&status).output().unwrap().stdout;
            let found = serde_json::from_slice::<Value>(&job).unwrap()["validation"].take();
            if found == "pending" { Err(found.to_string()) } else { Ok(found) }
        })
    };
    assert!(validate(2).to_string().contains(&format!("dirty.csv:{}: ", lines[2])));
    assert_eq!(validate(3)["done"]["bad_rows"], 3);
}

#[test]
fn held_out_rows_are_not_read_in_the_format_of_an_earlier_job() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    fs::write(cluster.path("rows.csv"), format!("label,text\n{}", "a,red\nb,blue\n".repeat(50)))
        .unwrap();
    fs::write(cluster.path("held.txt"), "__label__a red\n__label__b blue\n").unwrap();
    cluster.exits(0, "submit rows.csv --format csv --wait");
    let job = cluster.json("submit --data-of 1 --validation held.txt --wait");
    assert!(job["validation"].to_string().contains(r#""top1":1.0"#), "{job}");
}

#[test]
fn a_vector_beside_text_gives_the_same_model_everywhere_and_survives_compacting() {
    let cluster = Cluster::start(TINY, 3, "--memory 256MiB");
    // So many classes make the vectors' tiles screen the rows.
    cluster.exits(0, "synth --listings --whole --rows 30000 --classes 2400 --out whole");
    let columns = "--label-column category --text-column title --vector-column embedding";
    let here = cluster.json(&format!("train whole/train {columns} --epochs 3 --out old"));
    let there = cluster.json(&format!("submit whole/train {columns} --epochs 3 --wait"));
    assert_eq!(there["fingerprint"], here["fingerprint"]);
    let warm = cluster
        .json("train whole/test.parquet --new-rows add --warm-start old --epochs 1 --out new");
    let there =
        cluster.json("submit whole/test.parquet --new-rows add --warm-start 1 --epochs 1 --wait");
    assert_eq!(there["fingerprint"], warm["fingerprint"]);
    cluster.exits(0, "export 1 --out exported");
    cluster.exits(0, "audit exported whole/train --blocks 2");

    cluster.exits(0, "compact old --out old.rmx");
    let top1 = |model| {
        cluster.json(&format!("evaluate {model} whole/test.parquet"))["top1"].as_f64().unwrap()
    };
    let (folder, compact) = (top1("old"), top1("old.rmx"));
    assert_eq!(top1("1"), folder);
    assert!(folder > 0.5 && compact > folder - 0.005, "{compact} against {folder}");
}
