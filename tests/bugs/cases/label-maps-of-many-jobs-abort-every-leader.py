"""Jobs that each have a label map of 20,000 pairs are trained or are refused with status 3. No node
runs out of its `--memory`."""

from pathlib import Path

from bed import Cluster, attempt, bug, isolate, no_case, right
from standing_bed import listings

isolate()
listings("rows.csv", rows=300)


def crashes(name, pairs):
    Path("map.csv").write_text(
        "old,new\nc1,c2\n" + "".join(f"{100000 + it},{200000 + it}\n" for it in range(pairs))
    )
    cluster = Cluster(3, memory="128MiB", folder=name)
    for job in range(1, 41):
        call = attempt(
            "submit",
            "rows.csv",
            "--text-column",
            "title",
            "--ngrams",
            1,
            "--label-map",
            "map.csv",
            "--epochs",
            1,
            "--seed",
            job,
            "--wait",
            timeout=25,
        )
        dead = [node for node in cluster.nodes if not cluster.alive(node)]
        if dead or call.status == 3:
            break
        if call.status != 0:
            no_case(f"job {job} ended with {call.status}: {call.said}")
    cluster.down()
    return dead and f"at job {job}, {len(dead)} of 3 nodes of 128 MiB have ended by themselves"


if found := crashes("control", pairs=20):
    no_case(f"with small maps, {found}")
if found := crashes("case", pairs=20_000):
    bug(found)
right("every job was trained or refused, and no node ended")
