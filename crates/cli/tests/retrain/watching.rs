//! The web page in a real browser, and the metrics.

use std::{
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
};

use serde_json::Value;

use crate::harness::{Cluster, TINY, eventually};

pub fn web_address(status: &Value) -> &str {
    status["nodes"][0]["web"].as_str().unwrap().trim_start_matches("http://").trim_end_matches('/')
}

pub fn http(address: &str, request: &str, host: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(format!("{request} HTTP/1.1\r\nHost: {host}\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// The page as Chromium has it once its script has run.
pub fn render(address: &str, profile: &Path) -> String {
    let mut chromium = Command::new("chromium");
    chromium.args(["--headless", "--disable-gpu", "--no-first-run", "--disable-sync"]);
    chromium.args([
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-quic",
    ]);
    // SAFETY: `geteuid` takes nothing and cannot fail.
    if unsafe { libc::geteuid() } == 0 {
        chromium.arg("--no-sandbox");
    }
    chromium.arg(format!("--user-data-dir={}", profile.display()));
    chromium.args(["--virtual-time-budget=1500", "--dump-dom", &format!("http://{address}/")]);
    String::from_utf8(chromium.output().expect("`make tools` installs chromium").stdout).unwrap()
}

#[test]
fn a_browser_and_prometheus_see_a_job_and_a_dead_node() {
    let cluster = Cluster::start(TINY, 4, "--memory 64MiB");
    let job = cluster.json("submit data/train --epochs 3 --wait --name <i>week</i>");
    let status = cluster.json("cluster status");
    let address = web_address(&status);
    cluster.signal("KILL", 3);
    let metrics = eventually(|| {
        let metrics = http(address, "GET /metrics", address);
        if metrics.contains("rotamax_node_up{node=\"node-3\"} 0") {
            Ok(metrics)
        } else {
            Err(metrics)
        }
    });
    let loss = job["epochs"][2]["loss"].as_f64().unwrap();
    assert!(
        metrics.contains(&format!("rotamax_job_running_loss{{job_id=\"1\"}} {loss}\n")),
        "{metrics}"
    );

    let page = render(address, &cluster.path("chromium"));
    let fingerprint = job["fingerprint"].as_str().unwrap();
    for words in ["3 of 4", "panel node down", "&lt;i&gt;week", fingerprint, &format!("{loss:.4}")]
    {
        assert!(page.contains(words), "no `{words}` in {page}");
    }
    assert_eq!(page.matches("<circle").count(), 3, "one dot for each epoch");

    assert!(http(address, "POST /", address).starts_with("HTTP/1.1 405"));
    assert!(http(address, "GET /overview.json", "evil.example").starts_with("HTTP/1.1 403"));
}
