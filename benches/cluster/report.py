"""Keeps the records of runs, checks their fingerprints, and turns them into a Markdown table.

    python3 benches/cluster/report.py RECORDS...

Runs with the same job, number of machines and label make one row, which has their medians.
"""

import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median

EPOCH_PARTS = ("arithmetic", "waiting", "tail", "commit")
SHAPE_KEYS = ("rows", "nonzeros", "features", "classes")


def read(path: Path) -> list[dict]:
    """The records in a file, which need not exist yet."""
    return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []


def same_job(a: dict, b: dict) -> bool:
    """Whether two runs must give the same fingerprint."""
    return all(a.get(key) == b.get(key) for key in ("data", "options", "build"))


def add(record: dict, path: Path, expected: Iterable[str] = ()) -> None:
    """Appends a run to a file of records, and prints it.

    It exits unless the run has the `expected` fingerprints, and those of the job's earlier runs.
    """
    earlier = [each for each in read(path) if same_job(each, record)]
    expected = {each["job"]["fingerprint"] for each in earlier} | set(expected)
    with path.open("a") as records:
        print(json.dumps(record), file=records)
    print(describe(record))
    if others := expected - {record["job"]["fingerprint"]}:
        sys.exit(f"FAILED: the fingerprint should be {' or '.join(others)}")
    verdict = "the fingerprint is right" if expected else "no fingerprint to compare with"
    print(verdict, end="\n\n", flush=True)


def name(record: dict) -> str:
    """What a run is called: its label, and its build if that was recorded."""
    return record["label"] + (f" ({record['build']})" if "build" in record else "")


def describe(record: dict) -> str:
    job = record["job"]
    shape = job.get("shape", job)
    lines = [
        f"{record['data']} on {record['machines']}, {name(record)}: {record['seconds']:.1f} s; "
        f"fingerprint {job['fingerprint']}",
        ", ".join(f"{shape[key]:,} {key}" for key in shape if key in SHAPE_KEYS),
        *job["warnings"],
        *filter(None, [record.get("remark")]),
    ]
    if "loading_seconds" in job:
        steps = ", ".join(f"{step} {seconds:.2f}" for step, seconds in job.get("ingest_steps", []))
        lines.append(
            f"ingest's steps ended at: {steps}; first tile at {job['loading_seconds'] or 0:.2f}"
        )
        lines.append(f"{record['slices']} slices on {record['nodes_used']} nodes, when last seen")
    else:
        lines.append(f"ingest took {job['ingest_seconds']:.1f} s")
    for number, epoch in enumerate(job["epochs"], 1):
        times = epoch.get("time", {}).items()
        parts = [f"{value:.2f} {key[:-8]}" for key, value in times if key.endswith("_seconds")]
        lines.append(f"epoch {number}: {epoch['seconds']:.2f} s  {' + '.join(parts)}")
    for key, value in record.get("cluster", {}).items():
        if key.endswith("_bytes"):
            value = f"median {value['median'] / 2**20:,.0f} MiB, most {value['most'] / 2**20:,.0f}"
        lines.append(f"{key.removesuffix('_bytes').replace('_', ' ')}: {value}")
    if "weights_bytes" in record:
        lines.append(f"the weights, as stored: {record['weights_bytes'] / 2**20:,.0f} MiB")
    if scores := record.get("evaluation"):
        lines.append(f"test rows: top-1 {scores['top1']:.2%}, log-loss {scores['log_loss']:.3f}")
    return "\n".join(lines)


def seconds(runs: list[dict]) -> float:
    return median(run["seconds"] for run in runs)


def row(runs: list[dict], records: list[dict]) -> list[object]:
    first, jobs = runs[0], [run["job"] for run in runs]
    related = [each for each in records if same_job(each, first)]
    trained = [each for each in related if each["label"] == "train"]
    same_size = [each for each in related if each["machines"] == first["machines"]]
    calm = [each for each in same_size if each["label"] == "calm"]

    def in_epochs(part: str) -> float:
        return median(sum(e["time"][f"{part}_seconds"] for e in job["epochs"]) for job in jobs)

    is_one_machine = first["label"] == "train"
    ingest = "ingest_seconds" if is_one_machine else "loading_seconds"
    fingerprints = {each["job"]["fingerprint"][:12] for each in related}
    return [
        f"`{first['data']}`",
        first["machines"],
        name(first),
        ", ".join(f"{run['seconds']:.1f}" for run in runs),
        f"{median(job[ingest] or 0 for job in jobs):.1f}",
        "" if is_one_machine else " + ".join(f"{in_epochs(part):.1f}" for part in EPOCH_PARTS),
        f"{seconds(trained) / seconds(runs):.2f}" if trained else "",
        f"{seconds(runs) / seconds(calm):.2f}" if calm else "",
        fingerprints.pop() if len(fingerprints) == 1 else "**THEY DIFFER**",
    ]


def table(records: list[dict]) -> str:
    groups = defaultdict(list)
    for each in records:
        groups[each["data"], tuple(each["options"]), each["machines"], name(each)].append(each)
    header = ["Data", "Machines", "Run", "Seconds", "Ingest", f"Epochs: {' + '.join(EPOCH_PARTS)}"]
    header += ["Times as fast as `train`", "Times as long as calm", "Fingerprint"]
    rows = [header, ["---"] * len(header), *(row(runs, records) for runs in groups.values())]
    return "\n".join(f"| {' | '.join(map(str, cells))} |" for cells in rows)


if __name__ == "__main__":
    print(table([record for path in sys.argv[1:] for record in read(Path(path))]))
