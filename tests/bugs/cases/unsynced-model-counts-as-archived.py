"""Right: once `wait` has succeeded, the model survives a loss of power at the archive (US10, AR1).
The archive's volume is slow to sync a folder, and the node that writes the model is killed after
its rename and before that sync. The next writer reads the model from the page cache and reports it
archived, without any sync. Power is then lost, and the archive has no model. Needs gcc, mkfs.ext4
and a loop device. A copy of the device shows what a power cut would leave."""

import os
from pathlib import Path

from bed import SCRATCH, ask, attempt, bug, no_case, on_exit, right, sh, synth, until
from storage_bed import Store

Path("slow.c").write_text(r"""#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {  /* The first sync of the folder `slow` takes five seconds. */
    char link[64], path[4096] = "/";
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    if (!strcmp(path, HERE "/archive/slow") && !unlink(HERE "/armed")) sleep(5);
    return syscall(SYS_fsync, fd);
}""")
sh("gcc", "-shared", "-fPIC", "-w", f'-DHERE="{SCRATCH}"', "-o", "slow.so", "slow.c")


def mount(image, folder):
    Path(folder).mkdir()
    sh("mount", "-o", "loop,commit=60", image, folder)
    on_exit(lambda: sh("umount", "--lazy", SCRATCH / folder))


def survives_power_cut(name):
    address = ask("wait", name)["archive_address"]
    sh("cp", "--sparse=always", "volume", f"{name}.volume")
    mount(f"{name}.volume", f"{name}.after")
    model = address.replace("/archive/", f"/{name}.after/")
    return attempt("predict", model, "data/test.svm").status == 0


sh("truncate", "-s", "64M", "volume"), sh("mkfs.ext4", "-q", "volume")
mount("volume", "archive")
os.environ["LD_PRELOAD"] = str(SCRATCH / "slow.so")
cluster, rows = Store(3, "--archive", SCRATCH / "archive"), synth()
ask("submit", rows, "--epochs", 2, "--name", "control")
survives_power_cut("control") or no_case("control: with no kill, the model did not survive")
Path("armed").touch()
ask("submit", rows, "--epochs", 3, "--name", "slow")
until(lambda: not Path("armed").exists(), 40, every=0.02) or no_case("the folder was not synced")
cluster.stop(*cluster.nodes)
cluster.must_be_up()
if not survives_power_cut("slow"):
    bug("after a kill of its writer, `wait` gave an archive_address that a power cut erases")
right("the archived model survived the power cut")
