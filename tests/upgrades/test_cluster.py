"""The stopped cluster of each release, started with the present build."""

import json
import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from known_issues.clusters import PATIENT, PROGRAM, ROOT, attempt, eventually, run

from .release import (
    RECIPES,
    TABLE,
    OldCluster,
    check_answers,
    check_exports,
    predictions,
    recorded,
    skip_unless_the_recipe_has_changed,
    terms_of_the_release,
    unpack,
    version,
)

ENDED = {"uploaded": "csv", "shared": "txt", "reused": "csv", "warm": "csv"}
ENDED |= {"adopted": "svm", "cancelled": "svm"}
HALF_TRAINED = {"half": "csv", "half-shared": "svm", "half-warm": "csv"}
# The arguments with which `train` gives the model of each job that had not stored its data.
UNREAD = {"ingesting": ["data/later.csv", *TABLE], "ingesting-shared": ["data/later.txt"]}


def old_jobs() -> dict[str, Any]:
    return {job["name"]: job for job in recorded("cluster.json")["jobs"]["jobs"]}


def check_nothing_is_lost(cluster: OldCluster) -> None:
    """Fails unless the cluster has all that the release had shown to its clients."""
    jobs = {job["name"]: job for job in cluster.ask("jobs")["jobs"]}
    assert jobs.keys() == old_jobs().keys()
    for name, job in old_jobs().items():
        same = ["job", "user", "priority", "kept", "submitted_at", "sources", "planned_epochs"]
        if name in ENDED:
            same += ["state", "fingerprint", "committed_epoch", "ended_at", "shape", "validation"]
        assert {key: jobs[name][key] for key in same} == {key: job[key] for key in same}
        assert job["options"].items() <= jobs[name]["options"].items()
        assert jobs[name]["committed_epoch"] >= job["committed_epoch"]
    for name, suffix in ENDED.items():
        check_answers(name, f"job-{name}", f"data/test.{suffix}", "--cluster", cluster.folder)

    def lasting(user: dict[str, Any]) -> list[Any]:
        return [user[key] for key in ["name", "admin", "revoked", "quota_bytes", "expires_at"]]

    before = recorded("cluster.json")
    users = cluster.run("user", "list")["users"]
    assert list(map(lasting, users)) == list(map(lasting, before["user list"]["users"]))
    policy = cluster.run("policy")
    for key in ["default_quota_bytes", "expire_after_seconds"]:
        assert policy[key] == before["policy"][key]
    events = before["events"]["events"]
    assert cluster.run("events")["events"][: len(events)] == events


def check_unstarted_jobs_finish(cluster: OldCluster) -> None:
    records = json.loads((cluster.folder / "etcd.json").read_text())["values"]
    for name, arguments in UNREAD.items():
        job = cluster.run("wait", name)
        # One of 0.7.0's had just finished when the nodes were killed, and so keeps its recipe.
        if (version(), name) == ("0.7.0", "ingesting"):
            saved = json.loads(records[f"rotamax/state/jobs/{job['job']}/epochs/3"])
            found = cluster.run("evaluate", name, "data/test.csv")["fingerprint"]
            assert job["fingerprint"] == found == saved["fingerprint"]
            assert (job["committed_epoch"], job["options"]["recipe"]) == (3, 9), name
        else:
            expected = run("train", *arguments, "--epochs", 3, "--no-save")["fingerprint"]
            assert job["fingerprint"] == expected, name
    assert cluster.run("wait", "queued")["committed_epoch"] == 3
    assert cluster.run("evaluate", "queued", "data/test.txt")["top5"] > 0.9


def present_version(name: str) -> int:
    forms = (ROOT / "crates/wire/tests/formats").glob(f"{name}-*.txt")
    return max(int(path.stem.rpartition("-")[2]) for path in forms)


def records_are_migrated(cluster: OldCluster) -> bool:
    lineage = cluster.lineage()
    return lineage["version"] == present_version("records") and "migrated_up_to" not in lineage


def check_is_migrated(cluster: OldCluster) -> None:
    def marks(node: str) -> list[str]:
        return [path.name for path in cluster.folder.glob(f"nodes/{node}/objects/format.*")]

    assert records_are_migrated(cluster)
    present = [f"format.{present_version('node-folder')}"]
    for node in cluster.nodes:
        eventually(f"{node} is migrated", lambda it=node: marks(it) == present)


def test_cluster_up_keeps_every_job_and_user(cluster: OldCluster) -> None:
    cluster.upgrade()
    check_nothing_is_lost(cluster)
    check_unstarted_jobs_finish(cluster)
    check_is_migrated(cluster)
    check_answers("uploaded", "job-uploaded", "data/test.csv", "--cluster", "cluster/ada.toml")
    assert "revoked" in attempt("jobs", "--cluster", "cluster/bob.toml").error
    assert cluster.run("evaluate", "shared@1", "data/test.txt")["epoch"] == 1

    # The replicas are now of the migrated records.
    cluster.run("cluster", "down")
    shutil.rmtree(cluster.folder / "etcd")
    assert "cluster recover" in cluster.attempt("cluster", "up").error
    assert cluster.run("cluster", "recover")["recovered"]
    check_nothing_is_lost(cluster)


def test_old_jobs_are_exported_and_serve_as_parents_and_as_data(cluster: OldCluster) -> None:
    cluster.upgrade()
    for name, suffix in ENDED.items():
        rows = f"data/test.{suffix}"
        cluster.run("export", name, "--out", name)
        check_answers(name, f"job-{name}", rows)
        before = recorded(f"job-{name}.evaluated")
        again = cluster.run("submit", "--data-of", name, "--epochs", 3, "--wait")
        assert again["shape"] == old_jobs()[name]["shape"]
        assert cluster.run("evaluate", again["job"], rows)["top5"] >= before["top5"] - 0.1

        child = [f"data/later.{suffix}", "--epochs", 1, "--warm-start"]
        expected = run("train", *child, name, "--no-save")["fingerprint"]
        for parent in [old_jobs()[name]["job"], f"./{name}"]:
            assert cluster.run("submit", *child, parent, "--wait")["fingerprint"] == expected
    cluster.run("compact", old_jobs()["shared"]["job"], "--out", "shared.rmx")
    check_answers("shared.rmx", "text.rmx", "data/test.txt")


def test_old_jobs_are_exported_as_their_release_can_audit_them(cluster: OldCluster) -> None:
    cluster.upgrade()
    check_exports(cluster, "exports.json")


def test_an_old_job_and_its_export_give_one_compact_file(cluster: OldCluster) -> None:
    cluster.upgrade()
    cluster.run("export", "adopted", "--out", "export")
    cluster.run("compact", "adopted", "--out", "job.rmx")
    run("compact", "export", "--out", "folder.rmx")
    assert Path("job.rmx").read_bytes() == Path("folder.rmx").read_bytes()


def test_a_key_from_before_the_upgrade_gives_its_job(cluster: OldCluster) -> None:
    cluster.upgrade()
    same = ["data/train.csv", *TABLE, "--validation", "data/test.csv", "--epochs", 3]
    same += ["--name", "uploaded", "--key", "week-1", "--cluster", "cluster/ada.toml"]
    assert run("submit", *same)["job"] == old_jobs()["uploaded"]["job"]


def test_a_half_trained_job_keeps_its_epoch_and_its_advice_works(cluster: OldCluster) -> None:
    skip_unless_the_recipe_has_changed()
    saved = json.loads((cluster.folder / "etcd.json").read_text())["values"]
    cluster.upgrade()
    for name, suffix in HALF_TRAINED.items():
        job, rows = cluster.ask("status", name), f"data/test.{suffix}"
        progress = json.loads(saved[f"rotamax/state/jobs/{job['job']}/progress"])
        # One job of 0.12.0 committed its last epoch just before its nodes were killed.
        had_ended = progress["committed_epoch"] == job["planned_epochs"]
        assert name == "half-shared" or not had_ended
        assert job["state"] == ("done" if had_ended else "failed")
        if name != "half-warm":
            check_answers(name, f"job-{name}", rows, "--cluster", cluster.folder)
        if had_ended:
            continue
        cluster.run("export", name, "--out", name)
        assert predictions(name, rows) == predictions(job["job"], rows, "--cluster", cluster.folder)

        advice = re.search(r"`rotamax (.*) --epochs (\d+)`", job["error"]["message"])
        assert advice and int(advice[2]) == job["planned_epochs"] - job["committed_epoch"]
        # The step is too small to learn anything, so all that the child knows is inherited.
        child = cluster.run(*shlex.split(advice[1]), "--epochs", 1, "--step", 1e-6, "--wait")
        top1 = cluster.run("evaluate", child["job"], rows)["top1"]
        assert top1 >= run("evaluate", name, rows)["top1"] - 0.1


def test_audit_says_that_a_new_model_has_the_releases_data(cluster: OldCluster) -> None:
    cluster.upgrade()
    job = cluster.run("submit", "--data-of", "shared", "--epochs", 2, "--wait")["job"]
    cluster.run("export", job, "--out", "new")
    outcome = attempt("audit", "new", "data/train.txt")
    if outcome.status == 0:
        # The audit may pass only if this build stores the rows just as the release did.
        fresh = run("train", "data/train.txt", *terms_of_the_release(), "--epochs", 2, "--no-save")
        assert fresh["fingerprint"] == cluster.ask("status", job)["fingerprint"]
    else:
        assert outcome.status == 2 and "an earlier release" in outcome.error, outcome.error


def test_lost_class_blocks_are_not_computed_with_another_recipe(cluster: OldCluster) -> None:
    skip_unless_the_recipe_has_changed()
    saved = json.loads((cluster.folder / "etcd.json").read_text())["values"]
    block = json.loads(saved[f"rotamax/state/jobs/{old_jobs()['reused']['job']}/blocks/3/0"])[0]
    copies = list(cluster.folder.glob(f"nodes/*/objects/{block['object']['digest']}.*"))
    hidden = {copy: copy.read_bytes() for copy in copies}
    for copy in copies:
        copy.unlink()
    cluster.upgrade()
    error = eventually("the loss shows", lambda: cluster.ask("status", "reused")["error"])
    assert "is gone" in error["message"]
    assert f"trained with recipe {RECIPES[version()]}" in error["message"]
    job = cluster.ask("status", "reused")
    assert (job["state"], job["slices"]) == ("done", [])

    cluster.kill(*cluster.nodes)
    for copy, content in hidden.items():
        copy.write_bytes(content)
    cluster.up()
    check_answers("reused", "job-reused", "data/test.csv", "--cluster", cluster.folder)


def test_the_records_are_recovered_from_the_releases_replicas(cluster: OldCluster) -> None:
    assert "cluster recover" in cluster.attempt("cluster", "up", *PATIENT).error
    assert cluster.run("cluster", "recover")["warnings"] == []
    check_nothing_is_lost(cluster)
    check_unstarted_jobs_finish(cluster)
    check_is_migrated(cluster)


def test_nodes_that_are_killed_while_they_migrate_lose_nothing(cluster: OldCluster) -> None:
    def migrations() -> int:
        return sum(Path(f"{node}.log").read_text().count("migrating") for node in cluster.nodes)

    cluster.fill_etcd()
    for attempts in range(8):
        if records_are_migrated(cluster):
            break
        for node in cluster.nodes:
            cluster.start(node)
        deadline = time.monotonic() + 300
        while migrations() <= attempts:
            assert time.monotonic() < deadline
            time.sleep(0.001)
        time.sleep(0.004 * attempts)
        cluster.crash(*cluster.nodes)
        # A transaction that etcd has received may still be applied.
        time.sleep(0.5)
    for node in cluster.nodes:
        cluster.start(node)
    check_nothing_is_lost(cluster)
    check_unstarted_jobs_finish(cluster)
    check_is_migrated(cluster)


def test_the_releases_own_etcd_folders_start() -> None:
    """They name their ports, so the cluster gets a network of its own."""
    isolated = ["unshare", "--map-root-user", "--net", "sh", "-c"]
    if subprocess.run([*isolated, "ip link set lo up"]).returncode != 0:
        pytest.skip("this machine gives no network namespaces")
    unpack("cluster.tar.xz")
    script = f"""ip link set lo up
        "$0" cluster up --dir cluster {" ".join(PATIENT)} >&2 && "$0" jobs --cluster cluster --json
        "$0" cluster down --dir cluster >&2"""
    jobs = json.loads(subprocess.check_output([*isolated, script, PROGRAM]))["jobs"]
    found = {job["name"]: job["fingerprint"] for job in jobs if job["name"] in ENDED}
    assert found == {name: old_jobs()[name]["fingerprint"] for name in ENDED}


def test_a_key_of_the_release_gives_its_job_only_for_the_same_submission(
    cluster: OldCluster,
) -> None:
    cluster.upgrade()
    options = [*TABLE, "--validation", "data/test.csv", "--epochs", 3, "--name", "uploaded"]
    options += ["--key", "week-1", "--cluster", "cluster/ada.toml"]
    assert run("submit", "data/train.csv", *options)["job"] == old_jobs()["uploaded"]["job"]
    other = attempt("submit", "data/later.csv", *options)
    assert other.status == 2 and "other data" in other.error


def test_an_old_warm_start_takes_its_parent_into_the_archive(cluster: OldCluster) -> None:
    cluster.upgrade()
    cluster.run("delete", "uploaded")
    cluster.run("policy", "--archive", Path("archive").absolute())
    for name in "warm", "adopted":
        assert cluster.run("wait", name)["archive_address"]

    parent = Path("archive/@parents", old_jobs()["uploaded"]["fingerprint"])
    check_answers(parent, "job-uploaded", "data/test.csv")
    assert json.loads((parent / "manifest.json").read_text())["epoch"] == 3
    folder, rows = "models/libsvm", "data/test.svm"
    parent = Path("archive/@parents", run("evaluate", folder, rows)["fingerprint"])
    assert predictions(parent, rows) == predictions(folder, rows)
