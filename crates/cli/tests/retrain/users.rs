//! Several people on one cluster: their certificates, what they may do, quotas and expiry.

use std::{fs, sync::Arc, time::Duration};

use rotamax_base::{Caller, Digest, ErrorKind, FormatVersion, Result};
use rotamax_client::Blocking;
use rotamax_runtime::Dialer;
use rotamax_transport::{ConnectionFile, Credentials, Link, Role, TcpNetwork, TokioRuntime};
use rotamax_wire::{
    AbandonUpload, Ask, DeleteJob, Durability, Object, Origin, Pin, ReadRanges, WriteObject,
    versions::PROTOCOL,
};
use serde_json::{Value, json};

use crate::harness::{Cluster, MEDIUM, TINY, eventually};

fn add_user(cluster: &Cluster, name: &str, options: &str) {
    cluster.text(&format!("user add {name} --credentials cluster --out {name}.toml {options}"));
}

/// Each event after the first, which registers the first admin, as its user, action and job.
fn events(cluster: &Cluster) -> Vec<Value> {
    let events = cluster.json("events");
    let brief = |event: &Value| json!([event["user"], event["action"], event["job"]]);
    events["events"].as_array().unwrap().iter().skip(1).map(brief).collect()
}

#[test]
fn only_the_owner_or_an_admin_changes_a_job_and_it_is_all_recorded() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let first = cluster.json("user list")["users"][0].take();
    assert_eq!(first["admin"], true);
    // The first admin's own connection file is found from the credentials alone.
    let mut add = cluster.command("user add ann --credentials cluster/credentials --out ann.toml");
    assert!(add.env_remove("ROTAMAX_CLUSTER").output().unwrap().status.success());
    add_user(&cluster, "mallory", "");
    add_user(&cluster, "bob", "--admin");

    let mut submit = cluster.command("submit data/train --epochs 900 --cluster ann.toml");
    assert!(submit.env("USER", "mallory").output().unwrap().status.success());
    assert_eq!(cluster.committed(1, 1)["user"], "ann");
    cluster.text("evaluate 1 data/test.svm --cluster mallory.toml");
    for line in [
        "cancel 1",
        "delete 1",
        "keep 1",
        "submit data/train --user ann",
        "submit data/train --priority high",
        "user revoke ann",
        "user quota mallory 1TiB",
        "user add eve --admin --credentials cluster --out eve.toml",
        "policy --expire-after 1s",
        "cluster forget node-9",
        "cluster drain node-0",
    ] {
        let error = cluster.error(1, &format!("{line} --cluster mallory.toml"));
        assert!(error.contains("mallory is not an admin"), "{line}: {error}");
    }
    assert!(!cluster.path("eve.toml").exists());
    cluster.text("cancel 1 --cluster ann.toml");
    cluster.text("delete 1 --cluster bob.toml");
    cluster.text("user revoke mallory --cluster bob.toml");
    assert!(cluster.error(2, "user revoke bob --cluster bob.toml").contains("yourself"));

    cluster.text("cluster down");
    cluster.up(2);
    assert!(cluster.error(1, "jobs --cluster mallory.toml").contains("has been revoked"));
    let added = json!([first["name"], "add_user", null]);
    let rest = [
        json!(["ann", "submit", 1]),
        json!(["ann", "cancel", 1]),
        json!(["bob", "delete", 1]),
        json!(["bob", "revoke_user", null]),
    ];
    // The two submissions that were refused had uploaded their files.
    let abandoned = json!(["mallory", "abandon_upload", null]);
    let (uploads, others): (Vec<_>, Vec<_>) =
        events(&cluster).into_iter().partition(|event| *event == abandoned);
    assert_eq!(uploads.len(), 2);
    assert_eq!(others, [&[added.clone(), added.clone(), added][..], &rest].concat());
    assert_eq!(cluster.text("events --job 1 --user bob").lines().count(), 2);
}

#[test]
fn a_worker_refuses_a_revoked_user_even_on_an_open_connection() {
    let cluster = Cluster::start(TINY, 3, "--memory 64MiB");
    add_user(&cluster, "mallory", "");
    let job = cluster.submit("data/train --epochs 1 --wait");
    let file = ConnectionFile::load(&cluster.path("mallory.toml")).unwrap();
    let threads = Blocking::connect_with(&file).unwrap();
    let dial = async {
        Ok(Dialer::new(file.network()?, TokioRuntime::current(), PROTOCOL, Duration::from_secs(5)))
    };
    let dialer = threads.run(dial).unwrap();
    let nothing = ReadRanges { ranges: vec![(Digest::of(b""), 0..0)] };
    let read = |node: &String| -> Result<()> { threads.run(dialer.call(node, nothing.clone())) };

    for node in &file.nodes {
        eventually(|| read(node).map_err(|error| error.message));
        // A user cannot claim to be passing on someone else's request.
        let forged = Ask {
            cluster: None,
            client_request: DeleteJob { job, force: false }.into(),
            passed_on_for: Some(Caller::Node),
        };
        let error = threads.run(dialer.call(node, forged)).unwrap_err();
        assert!(error.message.contains("only a node"), "{error}");
        let direct = Ask::new(DeleteJob { job, force: false });
        let error = threads.run(dialer.call(node, direct)).unwrap().response.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Denied);
        read(node).unwrap();
    }
    cluster.text("user revoke mallory");
    cluster.text("jobs");
    for node in &file.nodes {
        assert_eq!(read(node).unwrap_err().kind, ErrorKind::Denied);
    }
}

#[test]
fn a_certificate_is_refused_if_it_has_expired_or_been_replaced_or_is_not_registered() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    add_user(&cluster, "ann", "");
    fs::rename(cluster.path("ann.toml"), cluster.path("old.toml")).unwrap();
    add_user(&cluster, "ann", "--valid-for 4s --as-operator");
    let open = Blocking::connect(&cluster.path("ann.toml")).unwrap();
    open.run(open.jobs()).unwrap();
    assert!(cluster.error(1, "jobs --cluster old.toml").contains("replaced"));
    let expired = eventually(|| open.run(open.jobs()).err().ok_or("it works".to_owned()));
    assert!(expired.message.contains("has expired"), "{expired}");
    assert!(cluster.error(1, "jobs --cluster ann.toml").contains("has expired"));

    let credentials = Credentials::at(cluster.path("cluster/credentials"));
    let tls = Some(credentials.issue_user("eve", Duration::from_secs(600)).unwrap());
    let nodes = ConnectionFile::load(&cluster.path("cluster")).unwrap().nodes;
    ConnectionFile { nodes, tls }.save(&cluster.path("eve.toml")).unwrap();
    assert!(cluster.error(1, "jobs --cluster eve.toml").contains("not registered"));
}

#[test]
fn a_quota_refuses_a_job_and_old_jobs_expire_unless_they_are_kept() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    add_user(&cluster, "ann", "");
    let submit = "submit data/train --epochs 2 --wait --cluster ann.toml";
    cluster.text(submit);
    let ann = cluster.json("user quota ann default");
    let used = ann["used_bytes"].as_u64().unwrap();
    assert!(used > 0 && ann["quota_bytes"].is_null());

    cluster.text(&format!("policy --default-quota {}", used + 1));
    let refusal = cluster.error(3, submit);
    assert!(
        refusal.contains("over the quota of ann") && !refusal.contains("add disk"),
        "{refusal}"
    );
    let stored = "submit --data-of 1 --epochs 2 --wait --cluster ann.toml";
    assert!(cluster.error(3, stored).contains("over the quota of ann"));
    cluster.text(&format!("user quota ann {}", 20 * used));
    cluster.text(submit);
    let many_epochs = "submit data/train --epochs 2000 --cluster ann.toml";
    assert!(cluster.error(3, many_epochs).contains("over the quota of ann"));

    cluster.text("keep 1 --cluster ann.toml");
    let numbers = || -> Vec<Value> {
        cluster.json("jobs")["jobs"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["job"].clone())
            .collect()
    };
    cluster.text("policy --expire-after 1h");
    cluster.text("cluster down");
    cluster.up(2);
    assert_eq!(cluster.json("policy")["expire_after_seconds"], 3600);
    assert_eq!(numbers(), [1, 2, 3, 4]);
    cluster.text("policy --expire-after 1s");
    eventually(|| if numbers() == [1] { Ok(()) } else { Err(format!("{:?}", numbers())) });
    assert!(events(&cluster).contains(&json!([null, "expire", 3])));
    cluster.text("keep 1 --undo");
    eventually(|| if numbers().is_empty() { Ok(()) } else { Err("job 1 is there".to_owned()) });
}

/// Sends 400 KiB straight to a node as `user`, under this key, without asking the leader where to.
fn upload_piece(cluster: &Cluster, user: &str, key: u64) -> rotamax_base::Result<()> {
    let file = ConnectionFile::load(&cluster.path(&format!("{user}.toml"))).unwrap();
    let piece = vec![7; 400 << 10];
    let (object, pin) = (Object::of(&piece), Pin::Upload(key));
    let request =
        WriteObject { object, durability: Durability::Fsynced, pin, sender: Origin::Unstated };
    Blocking::connect_with(&file)?.run(async {
        let dialer =
            Dialer::new(file.network()?, TokioRuntime::current(), PROTOCOL, Duration::from_secs(5));
        let mut call = dialer.open_to_send(&file.nodes[key as usize % 2], request).await?;
        call.sender.send_bytes(&piece).await?;
        call.next_reply().await
    })
}

#[test]
fn an_upload_whose_client_has_gone_gives_its_quota_to_the_next() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    add_user(&cluster, "ann", "");
    cluster.text("user quota ann 4100KiB");
    // A try that times out may have been charged, so the pieces are not counted.
    eventually(|| match upload_piece(&cluster, "ann", 1) {
        Err(error) if error.message.contains("over the quota of ann") => Ok(()),
        other => Err(format!("the quota is not full yet: {other:?}")),
    });
    cluster.text("submit data/train --epochs 1 --wait --cluster ann.toml");
}

#[test]
fn unfinished_uploads_count_against_the_quota_and_are_recorded() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    add_user(&cluster, "mallory", "");
    cluster.text("user quota mallory 1MiB");
    let upload = |key| upload_piece(&cluster, "mallory", key);
    for key in [1, 2] {
        eventually(|| upload(key).map_err(|error| error.message));
    }
    let refusal = upload(3).unwrap_err();
    assert!(refusal.message.contains("over the quota of mallory"), "{refusal}");
    assert!(cluster.json("user quota mallory 1MiB")["used_bytes"].as_u64().unwrap() >= 800 << 10);

    let client = Blocking::connect(&cluster.path("mallory.toml")).unwrap();
    client.run(client.ask(AbandonUpload { upload: 1 })).unwrap();
    eventually(|| upload(3).map_err(|error| error.message));
    assert!(events(&cluster).contains(&json!(["mallory", "abandon_upload", null])));
}

#[test]
fn other_users_read_only_under_a_data_root_that_was_given() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    add_user(&cluster, "ann", "");
    for source in ["--shared", "--local-parts 1"] {
        let error = cluster.error(1, &format!("submit data/train {source} --cluster ann.toml"));
        assert!(error.contains("--data-root"), "{error}");
    }
    cluster.text("submit data/train --shared --epochs 1 --wait");

    cluster.text("cluster down");
    cluster.text("cluster up --data-root data/train");
    cluster.text("submit data/train --shared --epochs 1 --wait --cluster ann.toml");
    assert!(cluster.error(2, "submit data/test.svm --shared").contains("data root"));
}

#[test]
fn a_job_of_higher_priority_goes_ahead_of_earlier_jobs() {
    // The long jobs reserve gigabytes that they never get to use, and a priority takes only nodes
    // from them. With the default budget, the last job would wait for disk on a nearly full machine.
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --disk 100GiB");
    // Two nodes can run two jobs at most, so without priorities the last would wait for these.
    let earlier = ["ann", "bob", "cyd"].map(|user| {
        cluster.submit(&format!("data/train --epochs 2000 --priority low --user {user}"))
    });
    cluster.committed(earlier[0], 1);
    let last = cluster.submit(&format!("--data-of {} --epochs 2 --user ann", earlier[0]));
    cluster.committed(last, 2);
    for job in earlier {
        let status = cluster.json(&format!("status {job}"));
        assert!(status["priority"] == "low" && status["state"] != "done", "{status}");
    }
}

#[test]
fn an_etcd_members_third_port_answers_members_and_no_client() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let layout = fs::read(cluster.path("cluster/cluster.json")).unwrap();
    let port = serde_json::from_slice::<Value>(&layout).unwrap()["etcd_ports"][0].as_u64().unwrap();
    let credentials = Credentials::at(cluster.path("cluster/credentials"));
    let file = ConnectionFile::load(&cluster.path("cluster/connection.toml")).unwrap();
    let threads = Blocking::connect_with(&file).unwrap();
    let probe = |role| {
        threads.run(async {
            let network = TcpNetwork::new(Some(&credentials.identity(role)?), Link::new(None))?;
            let (version, timeout) = (FormatVersion::new("the probe", 4), Duration::from_secs(5));
            let dialer = Dialer::new(Arc::new(network), TokioRuntime::current(), version, timeout);
            let mut connection = dialer.connect(&format!("127.0.0.1:{}", port + 2)).await?;
            // This is how the first kind of question is encoded.
            connection.sender.send(&0u32).await?;
            connection.await_reply::<()>().await?
        })
    };
    probe(Role::Etcd).unwrap();
    probe(Role::Client).unwrap_err();
}

#[test]
fn a_withdrawal_is_confirmed_only_once_it_is_noted_among_the_credentials() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    for (name, options) in [("ann", ""), ("bob", "--admin"), ("cat", "")] {
        add_user(&cluster, name, options);
    }
    // Not even root can write a note while a file has the folder's name.
    let notes = cluster.path("cluster/credentials/revoked");
    fs::write(&notes, "").unwrap();
    let revoke = "user revoke ann --cluster bob.toml";
    let renew = |out: &str| format!("user add cat --credentials cluster --out {out}");
    for line in [revoke, &renew("second.toml"), &renew("third.toml")] {
        let error = cluster.error(1, line);
        assert!(error.contains("restoring a backup would undo it"), "{line}: {error}");
    }
    assert!(cluster.error(1, "jobs --cluster ann.toml").contains("has been revoked"));
    // A third certificate would have pushed the first out of the records before it was noted.
    cluster.text("jobs --cluster second.toml");

    fs::remove_file(&notes).unwrap();
    cluster.text(revoke);
    cluster.text(&renew("third.toml"));
    let is_note = |it: &fs::DirEntry| it.path().extension().is_some_and(|it| it == "json");
    assert_eq!(fs::read_dir(&notes).unwrap().flatten().filter(is_note).count(), 3);
}
