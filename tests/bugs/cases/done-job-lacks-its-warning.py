"""Once `status` says that an `--exact` job is done, it has the warning that `train` gives if the
job is far from its optimum."""

# May not show: a `status` must come in a gap of about 0.2 s.

import random
import time

from bed import Cluster, ask, bug, isolate, no_case, right, until

isolate()
chance = random.Random(1)
# Columns that rise and fall together, from which one epoch learns little.
with open("rows.svm", "w") as rows:
    for row in range(6000):
        label, shared = row % 200, chance.gauss(0, 6)
        print(
            label,
            *(
                f"{column}:{shared + chance.gauss(label * (column + 3) % 7 / 3, 0.5):.2f}"
                for column in range(60)
            ),
            file=rows,
        )
options = ["rows.svm", "--exact", "--epochs", 2]


def warns(report):
    return any("optimum" in warning for warning in report["warnings"])


if not warns(ask("train", *options, "--threads", 1, "--out", "model")):
    no_case("`train` gives no warning")
cluster = Cluster(3)
if not warns(ask("submit", *options, "--wait")):
    no_case("`submit --wait` gives no warning either")
for seed in range(1, 4):
    job = ask("submit", *options, "--seed", seed)["job"]
    first = until(
        lambda job=job: (status := cluster.job(job)).get("state") == "done" and status,
        120,
        every=0.01,
    )
    began = time.time()
    if (
        first
        and not warns(first)
        and until(lambda job=job: warns(cluster.job(job)), 60, every=0.01)
    ):
        bug(
            f"`status` said `done`, with no warning and waiting for {first['waiting_for']}; the "
            f"warning that the job is far from its optimum "
            f"came {time.time() - began:.1f} s later"
        )
right("each job had its warning as soon as it was done")
