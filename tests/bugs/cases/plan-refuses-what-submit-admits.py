"""`plan` is given the true sizes of a job of 40,000 classes, and the job is submitted to nodes with
4% less than the least memory that it accepts.

Right (the manual says "within 2%"): `submit` refuses it too, as it does with 2,000 classes (the
control)."""

# May not show: its nodes have so little memory that a job may not start in time.

from bed import Cluster, attempt, bug, isolate, no_case, right, run

isolate()


def submit_below_plan(rows, classes):
    shape = "--rows", rows, "--features", 2000, "--classes", classes, "--nnz", 20
    job = "--epochs", 1
    least = next(
        it
        for it in range(32, 400)
        if attempt("plan", *shape, *job, "--nodes", 4, "--memory", f"{it}MiB").status == 0
    )
    run("synth", *shape, "--out", f"data-{classes}")
    given = int(0.96 * least)
    cluster = Cluster(4, memory=f"{given}MiB", folder=f"cluster-{classes}")
    call = attempt("submit", f"data-{classes}/train", "--shared", *job, timeout=100)
    ending = attempt("wait", 1, timeout=100).status if call.status == 0 else None
    cluster.down()
    return (
        call.status,
        f"`plan` needs nodes of {least} MiB; with {given}, `submit` ends with {call.status} "
        f"and `wait` with {ending}",
    )


if (control := submit_below_plan(500_000, 2000))[0] != 3:
    no_case(f"control: {control[1]}")
status, text = submit_below_plan(240_000, 40_000)
{0: bug, 3: right}.get(status, no_case)(text)
