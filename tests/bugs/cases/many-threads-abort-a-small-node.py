"""One ordinary job is run time after time on three nodes of 60 MiB and 128 threads. There are no
faults. With the bug, the nodes keep ever more threads, whose stacks no plan counts, until one fails
an allocation and aborts.

Right: no node runs out of memory, as with one thread. The job may be refused, if the memory that it
is then advised is enough."""

from admission_bed import REFUSED, out_of_memory, size_in
from bed import SCRATCH, Cluster, attempt, bug, must_hold_in_each_of, no_case, right, run
from stress_bed import restart_nodes

must_hold_in_each_of(4)
run(
    "synth",
    "--rows",
    60000,
    "--features",
    50000,
    "--classes",
    20000,
    "--nnz",
    15,
    "--parts",
    4,
    "--out",
    "data",
)
cluster = Cluster(3, "--set", "failure-timeout=6s", memory="60MiB", threads=128)
jobs, refusals = 0, 0
while jobs < 15:
    call = attempt(
        "submit", SCRATCH / "data/train", "--shared", "--epochs", 3, "--wait", "--json", timeout=90
    )
    if crashes := out_of_memory(cluster):
        bug(f"after {jobs} sound jobs of the same kind: {'; '.join(crashes)}")
    if call.status == REFUSED and (refusals := refusals + 1) <= 3:
        advice = size_in("--memory {}", call.err[call.err.find("error:") :]) or no_case(
            f"no memory was advised: {call.said}"
        )
        restart_nodes(cluster, "--memory", f"{advice}B")
    elif call.status == 0:
        run("delete", call.json["job"])
        jobs += 1
    else:
        no_case(f"a job ended with {call.status}: {call.said}")
right(f"no node ran out of memory in {jobs} jobs")
