"""The death of Ray's head. Each program has a Ray cluster of its own, on loopback addresses."""

import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from conftest import eventually, files
from ray.cluster_utils import Cluster
from test_ray import SMALL, processes_under

WORKERS = "127.0.0.83", "127.0.0.84"


@contextmanager
def ray_cluster(head: str) -> Iterator[Cluster]:
    # `test_ray.raylets` says what these settings are for.
    temporary = tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True)
    with pytest.MonkeyPatch.context() as patch, temporary as folder:
        patch.setenv("RAY_USAGE_STATS_ENABLED", "0")
        patch.setenv("RAY_TMPDIR", folder)
        patch.setenv("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0")
        patch.setattr("ray._private.ray_constants.ENABLE_RAY_CLUSTER", False)
        patch.setenv("HOME", folder)
        Path(folder, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        cluster = Cluster()
        try:
            for address in head, *WORKERS:
                cluster.add_node(node_ip_address=address, num_cpus=1, **SMALL)
            yield cluster
        finally:
            cluster.shutdown()


def program(cluster: Cluster, folder: Path, body: str) -> list[str]:
    script = f"""
import sys, pytest, ray, rotamax.ray
head = {cluster.head_node.node_ip_address!r}
ray.init(address={cluster.address!r}, _node_ip_address=head, log_to_driver=False)
start = lambda **options: rotamax.ray.start(memory="256MiB", folder={str(folder)!r}, **options)
{body}
"""
    return [sys.executable, "-c", script]


def test_a_model_outlasts_the_machine_of_rays_head(catalogue: Any, tmp_path: Path) -> None:
    disks = tmp_path / "disks"
    train = f"""
start().submit({str(catalogue.train)!r}, **{catalogue.OPTIONS!r}, wait=True)
print("done", flush=True)
sys.stdin.read()
"""
    with ray_cluster("127.0.0.81") as cluster:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen(program(cluster, disks, train), **pipes) as first:
            assert "done\n" in first.stdout
            eventually(lambda: has_sweeper(cluster))
            # Ray's store outlives the raylet here, so the other machines learn of the loss.
            cluster.head_node.kill_raylet()
            first.kill()
        eventually(lambda: not processes_under(disks) and not has_sweeper(cluster))
    for folder in disks.glob("*-127.0.0.81"):
        shutil.rmtree(folder)

    export = f"""
with pytest.raises(rotamax.errors.UnavailableError):
    start(node_options={{"colour": "red"}}, timeout_seconds=5)
with start() as client:
    client.export(1, {str(tmp_path / "model")!r})
"""
    with ray_cluster("127.0.0.82") as cluster:
        subprocess.run(program(cluster, disks, export), check=True, timeout=600)
    assert files(tmp_path / "model") == files(catalogue.model)
    assert not any(disks.iterdir())


def has_sweeper(cluster: Cluster) -> bool:
    raylets = {node.all_processes["raylet"][0].process.pid for node in cluster.worker_nodes}
    for pid in processes_under("ray::Sweeper"):
        with suppress(OSError):
            if int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]) in raylets:
                return True
    return False
