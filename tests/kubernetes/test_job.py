"""Runs deploy/kubernetes/job.yaml on real pods: `make test-kubernetes`."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from images import import_images
from pyarrow import fs

ROOT = Path(__file__).parents[2]
PROGRAM = ROOT / "target/release/rotamax"
STORE = "10.88.0.1:9000"
BUCKET = {
    "AWS_ENDPOINT_URL": f"http://{STORE}",
    "AWS_ACCESS_KEY_ID": "dummyuser",
    "AWS_SECRET_ACCESS_KEY": "dummysecret",
    "AWS_REGION": "us-east-1",
}
PODS = 6
# The job must last long enough to lose pods in it.
EPOCHS = "--epochs=25"


def output(*command: object, stdin: str | None = None) -> str:
    words = [str(word) for word in command]
    return subprocess.check_output(words, text=True, input=stdin, env=os.environ | BUCKET)


def bucket() -> fs.S3FileSystem:
    return fs.S3FileSystem(
        access_key=BUCKET["AWS_ACCESS_KEY_ID"],
        secret_key=BUCKET["AWS_SECRET_ACCESS_KEY"],
        region=BUCKET["AWS_REGION"],
        endpoint_override=BUCKET["AWS_ENDPOINT_URL"],
        allow_bucket_creation=True,
    )


def eventually(what: str, find: Callable[[], Any], seconds: float = 400) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := find()):
        assert time.monotonic() < deadline, f"no {what}:\n{output('kubectl', 'get', 'pods')}"
        time.sleep(0.3)
    return found


@dataclass
class Job:
    name: str

    def pods(self, phase: str) -> list[str]:
        selectors = f"--selector=job-name={self.name}", f"--field-selector=status.phase={phase}"
        return output("kubectl", "get", "pods", "--output=name", *selectors).split()

    def await_pod_that_logs(self, pattern: str) -> str:
        def find() -> str | None:
            logs = {pod: output("kubectl", "logs", pod) for pod in self.pods("Running")}
            return next((pod for pod, log in logs.items() if re.search(pattern, log)), None)

        return str(eventually(pattern, find))

    def await_end(self) -> str:
        path = "{.status.conditions[?(@.status=='True')].type}"

        def find() -> set[str]:
            conditions = output("kubectl", "get", "job", self.name, f"--output=jsonpath={path}")
            return {"Complete", "Failed"} & set(conditions.split())

        return str(eventually("end", find).pop())

    def fingerprint(self) -> str:
        """That of the model in the bucket, once the job has succeeded."""
        assert self.await_end() == "Complete"
        model = f"s3://shop/models/{self.name}"
        return str(
            json.loads(output(PROGRAM, "compare", model, model, "--json"))["old"]["fingerprint"]
        )


def start(name: str, label_column: str = "category") -> Job:
    """Creates the Job, changed only where a user would, and for want of a second machine."""
    manifest = (ROOT / "deploy/kubernetes/job.yaml").read_text()
    for old, new in {
        "name: week-41": f"name: {name}",
        "&pods 8": f"&pods {PODS}",
        "- --nodes=8": f"- --nodes={PODS}\n            - {EPOCHS}",
        "YOUR_REGISTRY/rotamax": "localhost/rotamax:test",
        "=category": f"={label_column}",
        "runs/41": f"runs/{name}",
        "models/week-41": f"models/{name}",
        "cpu: 7, memory: 28Gi": "cpu: 500m, memory: 600Mi",
        "spec.nodeName": "metadata.name",
    }.items():
        assert old in manifest, old
        manifest = manifest.replace(old, new)
    output("kubectl", "create", "--filename=-", stdin=manifest)
    return Job(name)


def send_signal(pod: str, number: int) -> None:
    """Signals a pod's process behind the back of Kubernetes."""
    path = "{.status.containerStatuses[0].containerID}"
    container = output("kubectl", "get", pod, f"--output=jsonpath={path}").split("://")[1]
    output("ctr", "-n", "k8s.io", "tasks", "kill", f"--signal={number}", container)


@pytest.fixture(scope="module")
def expected(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """Fills a bucket with listings, and gives the fingerprint of `train` on them."""
    folder = tmp_path_factory.mktemp("shop")
    import_images(PROGRAM)
    user, secret = BUCKET["AWS_ACCESS_KEY_ID"], BUCKET["AWS_SECRET_ACCESS_KEY"]
    keys = {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": secret, "MINIO_UPDATE": "off"}
    command = ["minio", "server", "--quiet", "--address", STORE, str(folder / "store")]
    with subprocess.Popen(command, env=os.environ | keys) as store:
        try:
            output(
                PROGRAM,
                "synth",
                "--listings",
                "--rows=400000",
                "--classes=2000",
                "--out",
                folder / "data",
            )
            options = "--label-column=category", "--text-column=title", EPOCHS, "--threads=4"
            trained = output(
                PROGRAM, "train", folder / "data/train", *options, "--no-save", "--json"
            )
            bucket().create_dir("shop")
            fs.copy_files(
                str(folder / "data/train"), "shop/week-41", destination_filesystem=bucket()
            )
            literals = [f"--from-literal={name}={value}" for name, value in BUCKET.items()]
            output("kubectl", "create", "secret", "generic", "rotamax-bucket", *literals)
            yield json.loads(trained)["fingerprint"]
        finally:
            store.kill()


def test_a_calm_job_gives_the_model_of_train(expected: str) -> None:
    assert start("calm").fingerprint() == expected


def test_the_leader_is_killed_and_another_pod_gets_notice(expected: str) -> None:
    job = start("losses")
    leader = job.await_pod_that_logs(r"epoch 3\b")
    other = next(pod for pod in job.pods("Running") if pod != leader)
    send_signal(leader, signal.SIGKILL)
    output("kubectl", "delete", other, "--wait=false")
    assert job.fingerprint() == expected
    assert leader in job.pods("Failed")


def test_all_pods_go_with_their_disks(expected: str) -> None:
    job = start("all-lost")
    job.await_pod_that_logs(r"epoch 3\b")
    first = job.pods("Running")
    output("kubectl", "delete", "--now", *first)
    assert job.fingerprint() == expected
    assert job.pods("Succeeded") and not set(job.pods("Succeeded")) & set(first)


def test_pods_that_hang_fail_their_probes_and_are_replaced(expected: str) -> None:
    job = start("hung")
    job.await_pod_that_logs(r"epoch 3\b")
    # One pod cannot finish the job alone.
    stopped = job.pods("Running")[1:]
    for pod in stopped:
        send_signal(pod, signal.SIGSTOP)
    assert job.fingerprint() == expected
    assert job.pods("Failed") == stopped
    assert "Liveness probe failed" in output("kubectl", "get", "events")


@pytest.mark.usefixtures("expected")
def test_a_wrong_column_fails_the_job_and_is_named() -> None:
    job = start("wrong", label_column="kategorie")
    assert job.await_end() == "Failed"
    assert any("kategorie" in output("kubectl", "logs", pod) for pod in job.pods("Failed"))
