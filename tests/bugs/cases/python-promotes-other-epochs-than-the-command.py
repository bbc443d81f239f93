"""`Store.promote` and `rotamax promote` take the same epochs of a finished job, and a warm start is
not shown as past its last epoch."""

import re
from contextlib import suppress

import rotamax
from bed import Cluster, ask, attempt, bug, no_case, right, run
from user_bed import listings

rows = listings(1500, 0)
rows[:1200].to_csv("old.csv", index=False)
rows.to_csv("all.csv", index=False)
listings(400, 1).to_csv("test.csv", index=False)
Cluster(3)
run("submit", "old.csv", "--ngrams", 1, "--wait")
job = ask(
    "submit", "all.csv", "--warm-start", 1, "--new-rows", "replace", "--keep-epochs", "--wait"
)
client, last, taken = rotamax.Client(), job["committed_epoch"], {"command": [], "Python": []}
for epoch in range(1, last + 1):
    if (
        attempt(
            "promote", f"{job['job']}@{epoch}", f"command-{epoch}", "--test", "test.csv", "--first"
        ).status
        == 0
    ):
        taken["command"].append(epoch)
    with suppress(ValueError):
        rotamax.Store(f"python-{epoch}").promote(
            client.model(job["job"], epoch), "test.csv", first=True
        )
        taken["Python"].append(epoch)
if not all(last in it for it in taken.values()):
    no_case("the last epoch is refused")
shown = re.search(r">(\d+) of (\d+)<", client.model(job["job"])._repr_html_())
is_past = shown and int(shown[1]) > int(shown[2])
(bug if taken["command"] != taken["Python"] or is_past else right)(
    f"of {last} epochs the command takes {taken['command']} and Python {taken['Python']}; a "
    f"notebook shows epoch {shown and shown[0][1:-1]}"
)
