"""A large batch of queries is passed from node to node. Only an optimised build, which joins many
functions into one, has frames large enough to overflow a thread's stack there.

Right: every node lives, and the figures are those of the exported model."""

from bed import Cluster, ask, attempt, bug, right, run

run("synth", "--listings", "--whole", "--rows", 500_000, "--classes", 30_000, "--out", "data")
cluster = Cluster(5, "--set", "failure-timeout=10s", memory="2GiB", threads=8)
words = "submit data/train --shared --label-column category --text-column title --ngrams 2"
words += " --text-column description --vector-column embedding --epochs 2 --max-model-size 2GiB"
job = ask(*words.split(), "--wait")["job"]
run("export", job, "--out", "model")
call = attempt("evaluate", job, "data/test.parquet", "--json", timeout=100)
if dead := [node for node in cluster.nodes if not cluster.alive(node)]:
    bug(f"a query ended {dead}")
expected = ask("evaluate", "model", "data/test.parquet")
if call.status != 0 or any(call.json[key] != expected[key] for key in ["top1", "log_loss"]):
    bug(f"the cluster answered {call.said}, and the folder {expected}")
right("every node lives, and the figures are the folder's")
