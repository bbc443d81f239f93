"""Week 2 is a warm start from week 1. Both are only in the archive, where one of week 1's files has
rotted. The archive is moved.

Right: the new archive gets week 2, which is whole, as it does if week 2's job has been deleted (the
control). The admin can then give up the former archive, of which `policy` names only week 1 as
damaged."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, isolate, no_case, right, run, synth, until

isolate()
rows = synth(rows=500)


def outcome(name, deletes):
    cluster, old, new = Cluster(2, folder=name), SCRATCH / f"{name}-old", SCRATCH / f"{name}-new"
    run("policy", "--archive", old)
    first = ask("submit", rows, "--shared", "--epochs", 1, "--name", "week-1", "--wait")
    second = ask(
        "submit",
        rows,
        "--shared",
        "--epochs",
        1,
        "--name",
        "week-2",
        "--warm-start",
        "week-1",
        "--wait",
    )
    run("delete", first["job"])
    # The quickest way to have the nodes drop their caches. Lack of room does the same.
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        shutil.rmtree(cluster.dir(node) / "objects")
    cluster.up()
    until(lambda: cluster.job(second["job"]).get("only_in_archive"), 60) or no_case(
        "the model was not dropped"
    )
    if deletes:
        run("delete", second["job"])
    weights = next(Path(first["archive_address"]).glob("weights/*"))
    data = bytearray(weights.read_bytes())
    data[len(data) // 2] ^= 1
    weights.write_bytes(data)
    run("policy", "--archive", new)
    until(lambda: list(new.glob("week-2/*/checksums.b3")), 45)
    error = ask("policy")["former_archives"]
    run("policy", "--forget-archive", old)
    shutil.rmtree(old)
    answer = attempt("predict", "week-2", "data/test.svm")
    cluster.down()
    return answer.status, error


if (control := outcome("control", deletes=True))[0] != 0:
    no_case(f"control: {control}")
status, error = outcome("case", deletes=False)
if status != 0:
    bug(
        f"after 45 s the sound week 2 was not in the new archive, and it went with the former "
        f"one. `policy` had said: {error}"
    )
right("week 2 was moved")
