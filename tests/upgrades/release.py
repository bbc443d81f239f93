"""Unpacks what a release stored, and compares answers with those that it recorded."""

import base64
import fcntl
import json
import shutil
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from known_issues.clusters import (
    MEMBERS,
    PATIENT,
    PROGRAM,
    LocalCluster,
    attempt,
    eventually,
    run,
)

RECIPES = {"0.3.0": 5, "0.4.0": 6, "0.5.0": 7, "0.6.0": 8, "0.7.0": 9, "0.9.0": 10, "0.10.0": 11}
RECIPES |= {"0.11.0": 12, "0.12.0": 13}
# A link in the test's working folder to the folder of its release.
RELEASE = Path("release")
ROUNDING = 5e-6
TABLE = ["--text-column", "title", "--category-column", "brand"]
TABLE += ["--number-column", "price", "--number-column", "stock"]


def version() -> str:
    return RELEASE.resolve().name


def releases_from(first: str) -> pytest.MarkDecorator:
    """Marks a test that needs what only this release and the later ones have stored."""
    releases = list(RECIPES)
    return pytest.mark.parametrize("models", releases[releases.index(first) :], indirect=True)


def skip_unless_the_recipe_has_changed() -> None:
    """A release's files are saved while the build may still have its recipe."""
    run("train", "data/test.svm", "--epochs", 1, "--out", "present")
    recipe = json.loads(Path("present/manifest.json").read_text())["config"]["recipe"]
    if recipe == RECIPES[version()]:
        pytest.skip(f"this build still has the recipe of release {version()}")


def terms_of_the_release() -> list[str]:
    """The options with which this build cuts text as the release did."""
    return ["--terms", "plain"] if RECIPES[version()] < 11 else []


def take_place(name: str, clean_up: ExitStack) -> Path:
    """Returns an empty place whose path the records name. The tests take turns there."""
    path = Path(f"/tmp/rotamax-{version()}/{name}")
    path.parent.mkdir(exist_ok=True)
    fcntl.flock(clean_up.enter_context(path.with_suffix(".lock").open("w")), fcntl.LOCK_EX)
    shutil.rmtree(path, ignore_errors=True)
    clean_up.callback(shutil.rmtree, path, ignore_errors=True)
    return path


def releases_of_the_recipe() -> str:
    """The words with which an error names the releases that train as this one did."""
    return "release 0.8.0 or 0.9.0" if version() == "0.9.0" else f"release {version()}"


def unpack(archive: str, *members: str) -> None:
    subprocess.run(["tar", "--no-same-owner", "-xf", RELEASE / archive, *members], check=True)


def recorded(name: str) -> Any:
    return json.loads((RELEASE / "answers" / name).read_text())


def predictions(model: object, rows: object, *options: object) -> str:
    outcome = attempt("predict", model, rows, "--top", 3, *options)
    assert outcome.status == 0, outcome.error
    return outcome.output


def check_predictions(found: str, expected: str) -> None:
    """The labels must be the same. Releases round differently, which may move a sixth decimal."""
    new, old = ([line.split("\t") for line in text.splitlines()] for text in [found, expected])
    assert [row[::2] for row in new] == [row[::2] for row in old]
    now, then = ([float(it) for row in rows for it in row[1::2]] for rows in [new, old])
    assert now == pytest.approx(then, rel=0, abs=ROUNDING)


def check_answers(model: object, name: str, rows: str, *options: object) -> None:
    """Fails unless the model answers, and is measured, as the release recorded under `name`."""
    expected = (RELEASE / f"answers/{name}.predicted").read_text()
    check_predictions(predictions(model, rows, *options), expected)
    found, wanted = run("evaluate", model, rows, *options), recorded(f"{name}.evaluated")
    for key in ["fingerprint", "epoch", "rows", "top1", "top5"]:
        assert found.get(key) == wanted.get(key), key
    for key in ["log_loss", "objective"]:
        assert found[key] == pytest.approx(wanted[key], rel=0, abs=ROUNDING), key


def files_under(folder: Path) -> dict[str, bytes]:
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


def check_exports(cluster: LocalCluster, record: str) -> None:
    """Fails unless the jobs are exported as their release did that, so that it can audit them."""
    for name, old in recorded(record).items():
        cluster.run("export", name, "--out", "export")
        lines = Path("export/checksums.b3").read_text().splitlines()
        del old["files"]["manifest.json"]
        assert old["files"].items() <= dict(line.split()[::-1] for line in lines).items(), name
        # Every release ignores keys that it does not know, except within `config`.
        manifest = json.loads(Path("export/manifest.json").read_text())
        assert {key: manifest[key] for key in old["manifest"]} == old["manifest"]


class OldCluster(LocalCluster):
    """The release's stopped cluster, moved to this folder and to free ports."""

    def __init__(self, clean_up: ExitStack, packed: str = "cluster.tar.xz"):
        self._clean_up = clean_up
        self.connection = self.folder = Path("cluster").resolve()
        self.nodes = [f"node-{number}" for number in range(3)]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        unpack(packed, "--exclude=cluster/etcd")
        # The jobs that were submitted with `--shared` name files in this folder.
        self._shared = Path(f"/tmp/rotamax-{version()}/data")
        self._place_shared_files()
        self.settings = json.loads((self.folder / "cluster.json").read_text())
        self.settings["every_node"].pop("link-rate", None)
        self._take_free_ports()
        clean_up.callback(self.attempt, "cluster", "down")

    def _place_shared_files(self) -> None:
        # Tests that run side by side share these, so each is put there whole, and then left alone.
        self._shared.mkdir(parents=True, exist_ok=True)
        for name in ["train.txt", "train.svm", "later.txt"]:
            if not (self._shared / name).exists():
                Path(shutil.copy(f"data/{name}", self._shared / Path.cwd().name)).rename(
                    self._shared / name
                )

    def _take_free_ports(self) -> None:
        """Has `cluster up` choose the ports for an empty cluster, which then gives them up."""
        run("cluster", "up", "--dir", "empty", "--nodes", 3, "--memory", "64MiB")
        run("cluster", "down", "--dir", "empty")
        chosen = json.loads(Path("empty/cluster.json").read_text())
        shutil.rmtree("empty/etcd")
        self.settings |= {"etcd_ports": chosen["etcd_ports"], "nodes": chosen["nodes"]}
        (self.folder / "cluster.json").write_text(json.dumps(self.settings))
        for connection in self.folder.glob("*.toml"):
            text = connection.read_text()
            for number, node in enumerate(chosen["nodes"]):
                text = text.replace(f"127.0.0.1:{7420 + number}", f"127.0.0.1:{node['port']}")
            connection.write_text(text)

    def start(self, name: str) -> None:
        """Starts an etcd member or a node by hand, as an operator of many machines would."""
        etcd = [f"127.0.0.1:{port}" for port in self.settings["etcd_ports"]]
        if name in MEMBERS:
            words = ["etcd", "--dir", self.folder / "etcd" / name]
            words += ["--advertise", etcd[MEMBERS.index(name)]]
        else:
            port = self.settings["nodes"][self.nodes.index(name)]["port"]
            words = ["node", "--dir", self.folder / "nodes" / name, "--listen", f"127.0.0.1:{port}"]
            words += ["--name", name, "--host", f"simulated-{name}", "--data-root", self._shared]
            words += ["--memory", "256MiB", "--disk", "1GiB", "--threads", 1]
        words += ["--credentials", self.folder / "credentials", "--etcd", ",".join(etcd)]
        with open(f"{name}.log", "a") as log:
            process = subprocess.Popen([PROGRAM, *map(str, words)], stdout=log, stderr=log)
        self._processes[name] = process
        self._clean_up.callback(process.wait)
        self._clean_up.callback(process.terminate)

    def crash(self, *nodes: str) -> None:
        """Kills nodes that were started by hand."""
        for node in nodes:
            self._processes[node].kill()
        for node in nodes:
            self._processes[node].wait()

    def start_etcd(self) -> None:
        """Starts an empty etcd by hand."""
        for member in MEMBERS:
            self.start(member)
        for member in MEMBERS:
            eventually(f"{member} votes", lambda it=member: self.etcdctl(it, "get", "x") == "")

    def fill_etcd(self) -> None:
        """Starts etcd by hand, with the release's keys."""
        self.start_etcd()
        saved = json.loads((self.folder / "etcd.json").read_text())
        puts = [f"put {key} {json.dumps(value)}" for key, value in saved["values"].items()]
        # Terms come from revisions, so there must be more transactions than the last term's number.
        for first in range(0, len(puts), 50):
            self._transact(puts[first : first + 50])

    def _transact(self, operations: list[str]) -> None:
        keys, port = self.folder / "credentials", self.settings["etcd_ports"][0]
        command = ["etcdctl", f"--endpoints=https://127.0.0.1:{port}", f"--cacert={keys}/ca.pem"]
        command += [f"--cert={keys}/node.pem", f"--key={keys}/node.key", "txn"]
        script = "\n" + "\n".join(operations) + "\n\n\n"
        subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.DEVNULL)

    def lineage(self) -> Any:
        reply = eventually(
            "etcd answers", lambda: self.etcdctl("etcd-0", "get", "rotamax/history", "-w", "json")
        )
        return json.loads(base64.b64decode(json.loads(reply)["kvs"][0]["value"]))

    def upgrade(self) -> None:
        """Starts the whole cluster with `cluster up`."""
        self.fill_etcd()
        for member in MEMBERS:
            self._processes[member].terminate()
        for member in MEMBERS:
            self._processes[member].wait()
        # etcd is a child of the process that has ended, and may keep its port a little longer.
        for port in self.settings["etcd_ports"]:
            eventually(f"port {port} is free", lambda it=port: not _is_listening(it))
        self.up(*PATIENT)


def _is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
