"""A job with split laps and 10,000 narrow class blocks is admitted on three nodes that have the
--memory which its refusal advised. There are no faults. With the bug, a node fails an allocation of
21 MiB while it trains, and aborts.

Right: in several such jobs no node dies, and each has the bits of `train`, as when the laps are not
split."""

from admission_bed import REFUSED, mib, out_of_memory, size_in
from bed import SCRATCH, Cluster, ask, attempt, bug, must_hold_in_each_of, no_case, right, run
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
split = [SCRATCH / "data/train", "--epochs", 3, "--block-width", 2, "--part-rows", 100]
expected = ask("train", *split, "--threads", 2, "--no-save")["fingerprint"]
cluster = Cluster(3, "--set", "failure-timeout=6s", memory="44MiB", threads=32)
call = attempt("submit", *split, "--shared")
memory_bytes = (
    call.status == REFUSED
    and size_in("--memory {}", call.err[call.err.find("error:") :])
    or no_case("no memory was advised")
)
restart_nodes(cluster, "--memory", f"{memory_bytes}B")

for jobs in range(1, 7):
    call = attempt("submit", *split, "--shared", "--wait", "--json", timeout=90)
    if crashes := out_of_memory(cluster):
        bug(f"in job {jobs} with split laps, on nodes of {mib(memory_bytes)}: {'; '.join(crashes)}")
    if call.status != 0:
        no_case(f"a job ended with {call.status}: {call.said}")
    if call.json["fingerprint"] != expected:
        bug("a job does not have the bits of `train`")
    run("delete", call.json["job"])
right(f"no node ran out of memory in {jobs} jobs")
