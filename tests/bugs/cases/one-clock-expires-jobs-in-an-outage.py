"""Right: one wrong clock deletes nothing (docs/users.md), and no outage costs a job (FA18, JB1).
Jobs expire after 30 days. One node of three has a clock that is 40 days ahead, and the other two
are down for longer than --forget-after. Once they are forgotten, that one clock is "most clocks",
and it deletes a job that ended seconds ago. Needs gcc."""

import os
import time
from pathlib import Path

from bed import SCRATCH, ask, bug, no_case, right, run, sh, until
from storage_bed import Store, answers, predict, train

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


def outage():
    """Returns whether the job is still there once all the nodes are back."""
    cluster.stop("node-1", "node-2")
    until(lambda: len(cluster.status().get("nodes", [])) == 1, 30, every=1)
    time.sleep(3)
    cluster.must_be_up()
    return bool(ask("jobs")["jobs"])


cluster = Store(3, "--set", "forget-after=10s")
run("policy", "--expire-after", "30d")
job = train()
before = answers(job)
outage() or no_case("control: the outage alone cost the job")
restart(cluster, ["node-0"], ahead=40 * 86400)
time.sleep(3)
ask("jobs")["jobs"] or no_case("control: the wrong clock alone cost the job")
if not outage():
    bug(f"the job is gone: {run('events').splitlines()[-1]}; predict says: {predict(job).said}")
answers(job) == before or bug("the job gives other answers")
right("the job outlived an outage in which the only node had a wrong clock")
