"""`submit --data-of JOB --label-names FILE` must learn the names that FILE has now, as `train`
does, or else be refused. It must not end well with the names that the file had when JOB read it."""

import random
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, isolate, no_case, right, run

isolate()
draw = random.Random(1)
rows, names = SCRATCH / "rows.tsv", SCRATCH / "names.csv"
rows.write_text(
    "".join(
        f"c{(k := draw.randrange(20))}\tbrand{k} x{draw.randrange(30)} y{draw.randrange(9)}\n"
        for _ in range(3000)
    )
)
names.write_text("label,name\n" + "".join(f"c{k},brand{k} goods\n" for k in range(20)))
options = ["--label-names", names, "--ngrams", 1]


def trained():
    return ask("train", rows, *options, "--no-save", "--threads", 2)["fingerprint"]


Cluster(2)
first = ask("submit", rows, *options, "--wait")
control = attempt("submit", "--data-of", first["job"], *options, "--wait", "--json")
if first["fingerprint"] != trained() or (
    control.status == 0 and control.json["fingerprint"] != first["fingerprint"]
):
    no_case("with the file unchanged, the cluster's model is not that of `train`")

with names.open("a") as file:
    file.write("c20,zebrafish tanks\n")  # A new class, which has only its name.
again = attempt("submit", "--data-of", first["job"], *options, "--wait", "--json")
if again.status == 2:
    right(f"the edited file was refused: {again.said}")
if again.status != 0:
    no_case(f"the job ended with {again.status}: {again.said}")
if again.json["fingerprint"] == trained():
    right("the job has the model that `train` makes from the edited file")
Path("query.txt").write_text("zebrafish tanks\n")
answer = run("predict", again.json["job"], "query.txt").split()[0]
bug(
    f"the job ended well with {len(again.json['warnings'])} warnings, and with the model of "
    f"the former names: it has "
    f"{again.json['shape']['classes']} classes where the file names 21, and answers "
    f"{answer} for the name of c20"
)
