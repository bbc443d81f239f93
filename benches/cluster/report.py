"""Turns the records of `job.py` into a Markdown table.

    python3 benches/cluster/report.py RECORDS...

Runs with the same job, number of machines and label make one row, which has their medians.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

EPOCH_PARTS = ("arithmetic", "waiting", "tail", "commit")


def read(path: Path) -> list[dict]:
    """The records in a file, which need not exist yet."""
    return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []


def same_job(a: dict, b: dict) -> bool:
    """Whether two runs must give the same fingerprint."""
    return (a["data"], a["options"]) == (b["data"], b["options"])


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
        first["label"],
        ", ".join(f"{run['seconds']:.1f}" for run in runs),
        f"{median(job[ingest] for job in jobs):.1f}",
        "" if is_one_machine else " + ".join(f"{in_epochs(part):.1f}" for part in EPOCH_PARTS),
        f"{seconds(trained) / seconds(runs):.2f}" if trained else "",
        f"{seconds(runs) / seconds(calm):.2f}" if calm else "",
        fingerprints.pop() if len(fingerprints) == 1 else "**THEY DIFFER**",
    ]


def table(records: list[dict]) -> str:
    groups = defaultdict(list)
    for each in records:
        groups[each["data"], tuple(each["options"]), each["machines"], each["label"]].append(each)
    header = ["Data", "Machines", "Run", "Seconds", "Ingest", f"Epochs: {' + '.join(EPOCH_PARTS)}"]
    header += ["Times as fast as `train`", "Times as long as calm", "Fingerprint"]
    rows = [header, ["---"] * len(header), *(row(runs, records) for runs in groups.values())]
    return "\n".join(f"| {' | '.join(map(str, cells))} |" for cells in rows)


if __name__ == "__main__":
    print(table([record for path in sys.argv[1:] for record in read(Path(path))]))
