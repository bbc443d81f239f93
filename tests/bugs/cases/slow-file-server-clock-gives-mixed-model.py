"""Right: a --shared file that is replaced while it is read fails the job, or the model is that of
one version (DA18, SB1), whatever the clocks say. The file server's clock is a minute behind the
nodes'. During ingest their folder is swapped for a new export, in which one rare four-digit
category has another number. The swap seems older than the listing, so the nodes notice no change,
and train on both versions. Needs gcc."""

import os
import random
import subprocess
from pathlib import Path

from bed import ROTAMAX, SCRATCH, Call, ask, bug, no_case, right, sh, until
from storage_bed import Store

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


def export(path, rare):
    draw = random.Random(1)
    os.mkdir(path)
    for part in range(10):
        with open(f"{path}/part-{part}.svm", "w") as file:
            for row in range(60_000):
                label = draw.randrange(1000, 1008) if row % 5000 != 2500 else 1009
                features = sorted({label - 999, *draw.sample(range(20, 500), 12)})
                values = (f"{it}:1.000000" for it in features)
                print(rare if label == 1009 else label, " ".join(values), file=file)
    return ask("train", path, "--epochs", 1, "--no-save", "--threads", 2)["fingerprint"]


def bytes_read():
    files = [Path(f"/proc/{cluster.pid(node)}/io") for node in cluster.nodes]
    return sum(int(file.read_text().split()[1]) for file in files)


def job_with_a_swap(ahead):
    restart(cluster, cluster.nodes, ahead)
    sh("rm", "-rf", "week", "former")
    sh("cp", "-r", "old", "week"), sh("cp", "-r", "new", "next")
    third = bytes_read() + os.path.getsize("old/part-0.svm") * 3
    words = [ROTAMAX, "submit", "week", "--shared", "--epochs", "1", "--wait", "--json"]
    child = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    until(lambda: bytes_read() > third, 30, every=0.001) or no_case("the file was not read")
    os.rename("week", "former"), os.rename("next", "week")
    output = child.communicate(timeout=60)
    return Call(child.returncode, *output)


def job_whose_file_is_replaced(ahead):
    """A job that had read all the old files before the swap shows nothing, and is repeated."""
    for _ in range(5):
        call = job_with_a_swap(ahead)
        if call.status != 0 or call.json["fingerprint"] != versions[0]:
            return call
    no_case("every swap came too late")


versions = export("old", 2001), export("new", 2002)
cluster = Store(2, memory="128MiB")
control = job_whose_file_is_replaced(0)
if "changed" not in control.said:
    no_case(f"control: with equal clocks the change was not noticed: {control.said}")
call = job_whose_file_is_replaced(60)
if call.status == 0 and call.json["fingerprint"] not in versions:
    bug(
        f"status 0 and the model {call.json['fingerprint'][:8]}, where the two versions give "
        f"{[it[:8] for it in versions]}; warnings: {call.json.get('warnings')}"
    )
if call.status != 0 and "changed" not in call.said:
    no_case(f"the job ended with {call.status}: {call.said}")
right(f"no model mixed the two versions: status {call.status}: {call.said}")
