"""A --shared job trains on a folder, and a second job takes its data with --data-of. A new file is
then added to the folder, and two disks are replaced by empty ones. The jobs' own files are intact.
In the control the second job has been deleted by then, and in the case the first, as `tune` does.

Right: the remaining job reads its own files again, and its model can be exported (SV6, SV9)."""

import itertools
import shutil

from bed import Cluster, ask, attempt, bug, no_case, right, run, synth, until
from stress_bed import all_up, replace_disks

cluster = Cluster(4, memory="128MiB")


def copies(node):
    return {path.name[:64] for path in (cluster.dir(node) / "objects").rglob("*.saved")}


def exports(job):
    shutil.rmtree("model", ignore_errors=True)
    return attempt("export", job, "--out", "model", timeout=10).status == 0


def survivor(name, keeps_first):
    data = synth(name, rows=100000, features=2000, classes=200)
    options = ["--epochs", 2, "--block-width", 8, "--wait"]
    first = ask("submit", data, "--shared", *options)["job"]
    second = ask("submit", "--data-of", first, "--seed", 2, *options)["job"]
    job, other = (first, second) if keeps_first else (second, first)
    run("delete", other)
    (data / "today.svm").write_text("1 1:1\n")
    until(lambda: not cluster.status()["copies_to_repair"], 30)
    leader = all_up(cluster)
    held = {node: copies(node) for node in cluster.nodes if node != leader}
    pairs = itertools.combinations(held, 2)
    replace_disks(cluster, *max(pairs, key=lambda pair: len(held[pair[0]] & held[pair[1]])))
    if until(lambda: exports(job), 30, every=1):
        run("delete", job)
        return None
    status = cluster.job(job)
    (data / "today.svm").unlink()
    if not until(lambda: exports(job), 120, every=1):
        no_case("the model is not rebuilt without the added file either")
    return status


if control := survivor("control", True):
    no_case(f"the control was not rebuilt: {control.get('error')}")
for number in range(3):
    if lost := survivor(f"case-{number}", False):
        bug(f"the {lost.get('state')} job's model cannot be exported: {lost.get('error')}")
right("the models were rebuilt")
