"""A real Ray cluster: a head and three more raylets, each with a loopback address of its own."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
import ray
from conftest import command, eventually, examples, files
from ray.cluster_utils import Cluster

import rotamax.ray
from rotamax import errors

HEAD, *WORKERS = (f"127.0.0.{number}" for number in range(2, 6))
SMALL = {"object_store_memory": 80 << 20, "memory": 1 << 30}


@pytest.fixture(scope="module")
def raylets():
    # Ray puts sockets in this folder, so its name must be short. `shutdown` does not wait for Ray's
    # agents, so one may still write a log there while the folder is being removed.
    temporary = tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True)
    with pytest.MonkeyPatch.context() as patch, temporary as folder:
        patch.setenv("RAY_USAGE_STATS_ENABLED", "0")
        patch.setenv("RAY_TMPDIR", folder)
        # Without these, Ray looks for a route to an outside address, and asks the clouds' metadata
        # addresses which provider it runs on. This process has read the variable already.
        patch.setenv("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0")
        patch.setattr("ray._private.ray_constants.ENABLE_RAY_CLUSTER", False)
        patch.setenv("HOME", folder)
        Path(folder, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        cluster = Cluster()
        try:
            dashboard = {"include_dashboard": True, "dashboard_port": 0}
            # Any connection may have the usual port of the agent, which then takes no jobs.
            dashboard["dashboard_agent_listen_port"] = 0
            cluster.add_node(node_ip_address=HEAD, num_cpus=0, **dashboard, **SMALL)
            for address in WORKERS:
                cluster.add_node(node_ip_address=address, num_cpus=1, **SMALL)
            ray.init(address=cluster.address, _node_ip_address=HEAD)
            yield cluster
        finally:
            ray.shutdown()
            cluster.shutdown()


def processes_under(folder):
    found = {}
    # `glob` fails if a process ends just as it looks at it.
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            words = Path("/proc", pid, "cmdline").read_text().split("\0")
        except OSError:
            continue
        if any(word.startswith(str(folder)) for word in words):
            found[int(pid)] = words
    return found


def nodes_up(client):
    return {node["host"]: node["pid"] for node in client.nodes() if node["up"]}


def hosts_at_work(client, job):
    slices = command("status", job.id, "--cluster", client.path)["slices"]
    names = {name for each in slices for name in each["replicas"]}
    return {node["host"] for node in client.nodes() if node["name"] in names}


def etcd_members(folder):
    return sum("--data-dir" in " ".join(words) for words in processes_under(folder).values())


def test_a_raylet_dies_in_the_middle_of_a_job(raylets, catalogue, tmp_path, monkeypatch):
    # With the head last, every worker gets an etcd member.
    machines = sorted(rotamax.ray._machines(), key=lambda it: it.address == HEAD)
    monkeypatch.setattr(rotamax.ray, "_machines", lambda: machines)
    job_keys = {"epochs": 150}
    expected = rotamax.train(catalogue.train, threads=2, **job_keys).fingerprint
    # Slow links make the job outlast the raylet, however fast this machine is.
    slow = {"link_rate": "20Mbit"}
    with rotamax.ray.start(memory="256MiB", folder=str(tmp_path), node_options=slow) as client:
        before = nodes_up(client)
        assert sorted(before) == WORKERS
        job = client.submit(catalogue.train, replicas_per_slice=1, **job_keys)
        eventually(lambda: client.status(job).committed_epoch >= 2)

        # The planner may use only some of the machines. Each has a node and an etcd member.
        host = min(eventually(lambda: hosts_at_work(client, job)))
        [victim] = (node for node in raylets.worker_nodes if node.node_ip_address == host)
        victim.kill_raylet()
        eventually(lambda: before[host] not in processes_under(tmp_path))
        assert client.status(job).state == "training", "the job ended before the node did"
        raylets.remove_node(victim, allow_graceful=False)
        eventually(lambda: etcd_members(tmp_path) == 2)
        assert client.wait(job, progress=False).fingerprint == expected

        raylets.add_node(node_ip_address=host, num_cpus=1, **SMALL)
        os.kill(before[min(set(WORKERS) - {host})], signal.SIGKILL)
        eventually(lambda: len(set(nodes_up(client).values()) - set(before.values())) == 2)
        eventually(lambda: etcd_members(tmp_path) == 3)
        assert client.export(job, tmp_path / "model").fingerprint == expected
    eventually(lambda: not processes_under(tmp_path))
    assert [path.name for path in tmp_path.iterdir()] == ["model"]


def test_a_node_is_drained_when_ray_gives_its_machine_notice(raylets, catalogue, tmp_path):
    # This machine has the highest address, so it gets no etcd member.
    spot = raylets.add_node(node_ip_address="127.0.0.9", num_cpus=1, **SMALL)
    try:
        with rotamax.ray.start(memory="256MiB", folder=str(tmp_path)) as client:
            job = client.wait(client.submit(catalogue.train, epochs=2), progress=False)
            pid = nodes_up(client)["127.0.0.9"]
            notice = ["--reason=DRAIN_NODE_REASON_PREEMPTION", "--reason-message=a test"]
            notice += [f"--address={raylets.address}", f"--node-id={spot.node_id}"]
            subprocess.run(
                [Path(sys.executable).with_name("ray"), "drain-node", *notice], check=True
            )
            eventually(lambda: pid not in processes_under(tmp_path))
            [log] = tmp_path.glob("*-node-*-127.0.0.9/log")
            assert log.read_text().rstrip().endswith("this node is drained, and ends")
            assert client.export(job, tmp_path / "model").fingerprint == job.fingerprint
    finally:
        raylets.remove_node(spot, allow_graceful=False)
        eventually(lambda: all(it.id != spot.node_id for it in rotamax.ray._machines()))


class Machines:
    """Further raylets, which get no etcd member. Only they have room for a node of two threads."""

    def __init__(self, raylets: Cluster) -> None:
        self._raylets = raylets
        self.alive: dict[int, Any] = {}

    def boot(self, *numbers: int, cpus: int = 2) -> None:
        for number in numbers:
            machine = {"node_ip_address": f"127.0.0.{number}", "num_cpus": cpus}
            self.alive[number] = self._raylets.add_node(**machine, **SMALL)

    def crash(self, *numbers: int) -> None:
        victims = [self.alive.pop(number) for number in numbers]
        ids = {victim.node_id for victim in victims}
        for victim in victims:
            victim.kill_raylet()
        for victim in victims:
            self._raylets.remove_node(victim, allow_graceful=False)
        eventually(lambda: ids.isdisjoint(it.id for it in rotamax.ray._machines()))


@pytest.fixture
def machines(raylets: Cluster) -> Iterator[Machines]:
    made = Machines(raylets)
    yield made
    made.crash(*made.alive)


def wait_for_nodes_on(client: rotamax.Client, *numbers: int) -> None:
    def are_there() -> bool:
        with suppress(errors.UnavailableError):
            hosts = sorted(node["host"] for node in client.nodes() if node["up"])
            return hosts == [f"127.0.0.{number}" for number in numbers]
        return False

    eventually(are_there)


def test_clients_and_a_model_outlast_the_move_of_every_node(
    machines: Machines, catalogue: Any, tmp_path: Path
) -> None:
    machines.boot(61, 62)
    with rotamax.ray.start(memory="256MiB", threads=2, folder=str(tmp_path / "disks")) as client:
        other = rotamax.Client(shutil.copy(client.path, tmp_path))
        job = client.submit(catalogue.train, epochs=2, wait=True)
        machines.crash(61, 62)
        machines.boot(63, 64)
        wait_for_nodes_on(client, 63, 64)
        wait_for_nodes_on(other, 63, 64)
        later = other.submit(catalogue.test, epochs=1, wait=True)

        # A new supervisor must know of the stand-ins' folders too.
        stand_ins = set(nodes_up(client).values())
        ray.kill(client._keepers[-1], no_restart=False)
        eventually(lambda: stand_ins.isdisjoint(processes_under(tmp_path)))
        machines.boot(61, 62)
        eventually(lambda: not any(tmp_path.glob("disks/*-127.0.0.6[34]")), seconds=300)
        wait_for_nodes_on(client, 61, 62)
        assert client.export(job, tmp_path / "model").fingerprint == job.fingerprint
        assert client.export(later, tmp_path / "later").fingerprint == later.fingerprint
    eventually(lambda: not processes_under(tmp_path) and not any((tmp_path / "disks").iterdir()))


def test_the_nodes_never_all_move_to_one_machine(
    machines: Machines, catalogue: Any, tmp_path: Path
) -> None:
    machines.boot(71, 72, cpus=4)
    with rotamax.ray.start(memory="256MiB", threads=2, folder=str(tmp_path)) as client:
        # First the same machine returns, and then one with another address takes its place.
        for replacement in 72, 73:
            machines.crash(72)
            wait_for_nodes_on(client, 71)
            machines.boot(replacement)
            wait_for_nodes_on(client, 71, replacement)
        assert len(list(tmp_path.glob("*-127.0.0.71"))) == 1
        job = client.submit(catalogue.train, **catalogue.OPTIONS, wait=True)
        assert job.fingerprint == catalogue.fingerprint


def test_a_node_returns_after_its_actor_is_killed(raylets: Cluster, tmp_path: Path) -> None:
    with rotamax.ray.start(memory="256MiB", folder=str(tmp_path)) as client:
        pid = eventually(lambda: nodes_up(client).get(WORKERS[0]))
        keeper = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]
        os.kill(int(keeper), signal.SIGKILL)
        eventually(lambda: nodes_up(client).get(WORKERS[0], pid) != pid)


def test_a_node_that_cannot_start_says_why(raylets, tmp_path):
    with pytest.raises(errors.UnavailableError, match="--colour"):
        rotamax.ray.start(memory="256MiB", folder=str(tmp_path), node_options={"colour": "red"})
    eventually(lambda: not processes_under(tmp_path))


def test_a_program_that_is_killed_leaves_no_files(raylets, tmp_path):
    script = f"""
import sys, ray, rotamax.ray
ray.init(address={raylets.address!r}, _node_ip_address={HEAD!r}, log_to_driver=False)
client = rotamax.ray.start(memory="256MiB", folder={str(tmp_path / "nodes")!r})
print("started", flush=True)
sys.stdin.read()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as program:
        assert "started\n" in program.stdout
        folders = list((tmp_path / "nodes").iterdir())
        run = "-".join(folders[0].name.split("-")[:2])
        folders += Path(tempfile.gettempdir()).glob(f"{run}-*")
        program.kill()
    eventually(lambda: not any(folder.exists() for folder in folders))
    assert len(folders) == 7
    actors = ray.util.list_named_actors
    eventually(lambda: all(it["namespace"] != run for it in actors(all_namespaces=True)))


def test_a_cluster_outlives_its_variable_and_a_forked_child(raylets, tmp_path):
    script = f"""
import gc, os, signal, sys, time, weakref, ray, rotamax.ray
ray.init(address={raylets.address!r}, _node_ip_address={HEAD!r}, log_to_driver=False)
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(1))
client = rotamax.ray.start(memory="256MiB", folder={str(tmp_path)!r})
job, path = client.submit([[0, 1], [1, 0]], [0, 1], wait=True), client.path
if not (child := os.fork()):
    # It runs the finalizers and frees its objects, as at a normal end. The rest of that is left
    # out, because Ray's own destructors crash in a child, and can make its parent's Ray hang.
    signal.alarm(20)
    weakref.finalize._exitfunc()
    actor = weakref.ref(client._keepers[0])
    del client
    gc.collect()
    time.sleep(1)
    os._exit(actor() is None)
assert os.waitpid(child, 0)[1] == 0, "the child has freed its handles to the parent's actors"
del client
gc.collect()
time.sleep(10)
assert rotamax.Client(path).status(job).state == "done"
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=300)
    eventually(lambda: not processes_under(tmp_path) and not any(tmp_path.iterdir()))


def test_a_program_that_ends_normally_stops_its_cluster(raylets, tmp_path):
    script = f"""
import ray, rotamax.ray
ray.init(address={raylets.address!r}, _node_ip_address={HEAD!r}, log_to_driver=False)
rotamax.ray.start(memory="256MiB", folder={str(tmp_path)!r})
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=300)
    eventually(lambda: not processes_under(tmp_path) and not any(tmp_path.iterdir()))


def test_the_example_runs_under_ray_job_submit(raylets, catalogue, tmp_path):
    shutil.copytree(catalogue.train, tmp_path / "catalogue/train")
    (tmp_path / "retrain.py").write_text(examples("ray.md")["A whole retrain"])
    submit = [Path(sys.executable).with_name("ray"), "job", "submit"]
    submit += ["--address", f"http://{raylets.webui_url}"]
    # Ray refuses jobs until its agents have started, which takes a while on a busy machine.
    eventually(lambda: subprocess.run([*submit, "--", "true"], timeout=300).returncode == 0)
    script = f"cd {tmp_path} && {sys.executable} retrain.py"
    subprocess.run([*submit, "--", "sh", "-c", script], check=True, timeout=300)
    assert files(tmp_path / "model") == files(catalogue.model)
