"""With `replace` and a few percent of new rows, every week's warm start changes about half as many
answers as a cold start."""

from pathlib import Path

import pandas as pd

from bed import ask, bug, no_case, right, run

run("synth", "--listings", "--rows", 24_000, "--classes", 600, "--out", "shop")

rows = pd.concat(pd.read_csv(it, dtype=str) for it in sorted(Path("shop/train").glob("*.csv")))
columns = "--label-column category --text-column title --ngrams 2 --threads 3".split()


def churn(old, new):
    return ask("compare", old, new, "shop/test.csv", "--threads", 3)["test"]["changed"]["value"]


rows[:20_000].to_csv("rows.csv", index=False)
run("train", "rows.csv", *columns, "--out", "week-0")
seen = []
for week in range(1, 6):
    rows[: 20_000 + 600 * week].to_csv("rows.csv", index=False)
    report = ask(
        "train",
        "rows.csv",
        "--warm-start",
        f"week-{week - 1}",
        "--new-rows",
        "replace",
        "--out",
        f"week-{week}",
        "--threads",
        3,
    )
    run("train", "rows.csv", *columns, "--out", "cold")
    warm, cold = churn(f"week-{week - 1}", f"week-{week}"), churn(f"week-{week - 1}", "cold")
    seen.append(f"{warm:.1%}")
    if warm > 0.85 * cold:
        (no_case if week == 1 else bug)(
            f"with 3% of new rows a week, churn is {', '.join(seen)}, and a cold "
            f"start's is {cold:.1%} "
            f"(dropped: {report['findings']['dropped_parent']})"
        )
right(f"the weeks changed {', '.join(seen)} of the answers")
