"""Right: one wrong clock deletes nothing (docs/users.md; JB1, US7). Jobs expire after 30 days. Of
three machines, one runs three nodes (they have one --host), and its clock is 40 days ahead. The
leader counts nodes and not machines, so that one clock outvotes the two right ones, and deletes a
job that ended seconds ago. Needs gcc."""

import os
import time
from pathlib import Path

from bed import SCRATCH, ask, bug, no_case, right, run, sh, until
from storage_bed import Store, train

Path("clock.c").write_text("""#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("AHEAD"));
    return result;
}""")
sh("gcc", "-shared", "-fPIC", "-o", "clock.so", "clock.c")


def restart(cluster, names, ahead=0, **changed):
    """Restarts nodes with a wall clock that is `ahead` seconds ahead."""
    cluster.stop(*names)
    os.environ.update(LD_PRELOAD=str(SCRATCH / "clock.so"), AHEAD=str(ahead))
    cluster.start(*names, **changed)
    del os.environ["LD_PRELOAD"]
    cluster.must_be_up()


def survives(large):
    """Whether the job is there once the machine that runs the nodes `large` has led."""
    restart(cluster, large, ahead=40 * 86400, host="large")
    if cluster.leader() not in large:
        cluster.stop(*(set(cluster.nodes) - set(large)))
        until(lambda: cluster.status().get("leader") in large, 40) or no_case("it did not lead")
        cluster.must_be_up()
    time.sleep(5)
    return bool(ask("jobs")["jobs"])


cluster = Store(5)
run("policy", "--expire-after", "30d")
train()
survives(["node-0"]) or no_case("control: a machine with one node deleted the job")
if not survives(["node-0", "node-1", "node-2"]):
    bug(f"one machine of three deleted the job: {run('events').splitlines()[-1]}")
right("the job outlived one machine's wrong clock")
