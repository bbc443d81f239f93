/* A library for LD_PRELOAD, which makes some files hang in the middle, as on a lost NFS server. Reading
 * one byte of a file in a folder called hung-* waits for as long as the file $HANG_FLAG exists. */

#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define HUNG_BYTE 700000

static void wait_if_hung(int descriptor, off64_t offset, size_t count) {
    if (offset < 0 || offset > HUNG_BYTE || offset + count <= HUNG_BYTE) return;
    char own[32], path[PATH_MAX] = "";
    sprintf(own, "/proc/self/fd/%d", descriptor);
    if (readlink(own, path, sizeof path - 1) > 0 && strstr(path, "/hung-"))
        while (!access(getenv("HANG_FLAG"), F_OK)) usleep(200000);
}

ssize_t pread64(int descriptor, void *into, size_t count, off64_t offset) {
    wait_if_hung(descriptor, offset, count);
    return syscall(SYS_pread64, descriptor, into, count, offset);
}

ssize_t read(int descriptor, void *into, size_t count) {
    wait_if_hung(descriptor, lseek(descriptor, 0, SEEK_CUR), count);
    return syscall(SYS_read, descriptor, into, count);
}
