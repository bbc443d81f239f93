"""Right: an expired certificate is refused at once (US4) by a leader whose clock is right. Ann
works on the second of two machines, whose clock falls an hour behind. In the control only her
command has that clock. Needs gcc."""

import os
import time
from pathlib import Path

from bed import SCRATCH, attempt, bug, no_case, right, run, sh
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


def submit():
    slow = os.environ | {"LD_PRELOAD": str(SCRATCH / "clock.so"), "AHEAD": "-3600"}
    return attempt("submit", "--data-of", 1, "--wait", "--cluster", "ann.toml", env=slow)


cluster = Store(2)
train()
run("user", "add", "ann", "--credentials", cluster.folder, "--out", "ann.toml", "--valid-for", "3s")
time.sleep(6)
"expired" in (call := submit()).err.lower() or no_case(f"control: {call.status}, {call.said}")
leader = cluster.leader()
restart(cluster, set(cluster.nodes) - {leader}, ahead=-3600)
cluster.leader() == leader or no_case("the leader changed")
if submit().status == 0:
    bug("a leader with the right time ran a job for a certificate that had expired")
right("the expired certificate was refused")
