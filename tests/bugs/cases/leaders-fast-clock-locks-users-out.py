"""Right: one wrong clock does not shut users out of a cluster whose other nodes are sound (FA10).
Ann's certificate is good for another hour, and one node of three has a clock that is two hours
ahead. While that node only follows, she can work. Once it leads, all her commands are told that her
certificate has expired, for as long as it leads. Needs gcc."""

import os
from pathlib import Path

from bed import SCRATCH, attempt, bug, no_case, right, run, sh, until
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


cluster = Store(3)
job = train()
run("user", "add", "ann", "--credentials", cluster.folder, "--out", "ann.toml", "--valid-for", "1h")
words = ["predict", job, "data/test.svm", "--cluster", "ann.toml"]
node = next(it for it in cluster.nodes if it != cluster.leader())
restart(cluster, [node], ahead=7200)
attempt(*words).status == 0 or no_case("control: she could not work while that node followed")
cluster.stop(*(set(cluster.nodes) - {node}))
until(lambda: cluster.status().get("leader") == node, 40) or no_case("the node did not lead")
cluster.must_be_up()
call = attempt(*words)
if call.status != 0:
    bug(f"with a valid certificate, `predict` ended with {call.status}: {call.said}")
right("she could work under the leader with the wrong clock")
