"""One node of four is started again before the volume of its `--output-root` is mounted, so it sees
an empty mount point there. Scoring jobs then fail with status 2, as if their input were wrong,
though three nodes could write the answers. They may also leave their staging folders.

Right: no fault fails a scoring job. It finishes on the other nodes, or once the volume is mounted,
and its folder has only the parts and `_SUCCESS`."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

import bed
from bed import (
    ROTAMAX,
    SCRATCH,
    Cluster,
    ask,
    attempt,
    bug,
    no_case,
    on_exit,
    right,
    sh,
    synth,
    until,
)

bed.isolate()

rows, scored, root = synth(rows=20000), SCRATCH / "data/scored", SCRATCH / "answers"
scored.mkdir(), root.mkdir()
lines = Path("data/test.svm").read_text()
for n in range(16):
    (scored / f"part-{n}.svm").write_text(lines * 3)
cluster = Cluster(4, "--data-root", SCRATCH / "data", "--output-root", root)
job = ask("submit", rows, "--epochs", 2, "--wait")["job"]


def trouble(name):
    call = attempt("predict", job, scored, "--shared", "--out", root / name, timeout=150)
    count = sum(pq.read_metadata(part).num_rows for part in root.glob(f"{name}/part-*"))
    others = [path.name for path in root.glob(f"{name}/_*")]
    if (call.status, count, others) != (0, 48 * lines.count("\n"), ["_SUCCESS"]):
        return (
            f"`predict` exited with {call.status}, and its folder has {count} rows and {others}:"
            f" {call.said}"
        )


def restart(node, first):
    """Starts the node in a mount namespace of its own, after the shell command `first`."""
    process = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", f'{first} && exec "$@"', "sh", ROTAMAX, *words],
        stderr=subprocess.PIPE,
        text=True,
    )
    on_exit(process.kill)
    if not any("following" in line for line in process.stderr):
        no_case(f"{node} did not start again")
    subprocess.Popen(["cat"], stdin=process.stderr, stdout=subprocess.DEVNULL)
    return process


node = next(name for name in reversed(cluster.nodes) if name != cluster.status()["leader"])
words = Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[1:-1]
cluster.kill(node)
process = restart(node, "true")
if text := trouble("control"):
    no_case(f"control: with the volume mounted on every node, {text}")
process.kill(), process.wait()
process = restart(node, f"mount -t tmpfs none {root}")
if not until(
    lambda: all(
        each["state"] == "up"
        for each in ask("cluster", "status", "--cluster", cluster.folder / "connection.toml")[
            "nodes"
        ]
    ),
    30,
):
    no_case("the node did not rejoin")
with ThreadPoolExecutor() as pool:
    scoring = pool.submit(lambda: trouble("first") or trouble("second") or trouble("third"))
    until(scoring.done, 30)
    sh("nsenter", "--mount", "--target", process.pid, "umount", "-l", root)
if text := scoring.result():
    bug(text)
right("every job gave all its answers")
