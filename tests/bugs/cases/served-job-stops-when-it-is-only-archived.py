"""`serve weekly` runs on an archived job. The nodes lose their cached copy, or the job expires.
Every request fails from then on, though `predict weekly` answers from the archive.

Right: the server answers from the archive too, with the same bits (AR5)."""

import shutil

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth, until
from models_bed import Server

cluster, data, failures = Cluster(3, "--archive", SCRATCH / "archive"), synth(), []


def restart(empty):
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes if empty else []:
        shutil.rmtree(cluster.dir(node) / "objects")
    cluster.up()


def expire():
    run("policy", "--expire-after", "2s")
    if not until(lambda: not ask("jobs")["jobs"], 45, 1):
        no_case("the job did not expire")


for name, fault in ("uncached", lambda: restart(empty=True)), ("expired", expire):
    run("submit", data, "--name", name, "--epochs", 2, "--seed", len(name), "--wait")
    server = Server(name)

    def query(server=server):
        return server.call("/predict", {"rows": ["1:1"]})

    restart(empty=False)
    if not until(lambda: query()[0] == 200, 20):
        no_case("the control failed: the server does not outlast a plain restart")
    fault()
    if not until(
        lambda name=name: "answering from" in attempt("predict", name, "-", stdin="1:1\n").err, 30
    ):
        no_case("`predict` does not answer from the archive")
    if until(lambda: query()[0] != 200, 30) and not until(lambda: query()[0] == 200, 15):
        failures.append(f"{name}: status {query()[0]}, {query()[1][:110]}")
if failures:
    bug("; ".join(failures))
right("the server went on answering")
