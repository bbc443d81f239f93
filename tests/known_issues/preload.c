/* A library for LD_PRELOAD, which records what a process syncs and can set its clock wrong.
 * test_machines.py uses it. etcd itself does not call the C library, and so is not affected. */

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* Appends one line to the file $SYNC_LOG, with what the sync of this file or folder has saved. A
 * folder's sync is slow, so that whoever does not wait for it is seen to go on without it. */
static int sync_and_record(long call, int descriptor) {
    const char *log = getenv("SYNC_LOG");
    struct timespec began;
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &began);
    struct stat about;
    if (!log || fstat(descriptor, &about)) return syscall(call, descriptor);
    char own[32], path[PATH_MAX] = "", *line;
    size_t length;
    sprintf(own, "/proc/self/fd/%d", descriptor);
    if (readlink(own, path, sizeof path - 1) < 0) abort();
    FILE *out = open_memstream(&line, &length);
    fprintf(out, "%020ld%09ld\t", began.tv_sec, began.tv_nsec);
    fprintf(out, "%lu\t%lu\t%s\t%ld\t%lu", about.st_dev, about.st_ino, path, about.st_size, about.st_nlink);
    DIR *folder = opendir(own);
    if (folder) {
        for (struct dirent *entry; (entry = readdir(folder));)
            if (!strpbrk(entry->d_name, "\t\n") && !fstatat(descriptor, entry->d_name, &about, AT_SYMLINK_NOFOLLOW))
                fprintf(out, "\t%lu/%s", about.st_ino, entry->d_name);
        closedir(folder);
        usleep(20000);
    }
    fputc('\n', out);
    fclose(out);
    int result = syscall(call, descriptor);
    if (result == 0) {
        int file = open(log, O_WRONLY | O_APPEND | O_CLOEXEC);
        if (write(file, line, length) < 0) abort();
        close(file);
    }
    free(line);
    return result;
}

int fsync(int descriptor) { return sync_and_record(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_and_record(SYS_fdatasync, descriptor); }

/* The clock of the node NAME is ahead by as many seconds as the link $CLOCKS/NAME has for its target. */
static char clock_link[PATH_MAX];

__attribute__((constructor)) static void find_clock(int count, char **words) {
    for (int at = 1; at < count && getenv("CLOCKS"); at++)
        if (!strcmp(words[at - 1], "--name"))
            snprintf(clock_link, sizeof clock_link, "%s/%s", getenv("CLOCKS"), words[at]);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    char seconds[32] = "";
    if (clock == CLOCK_REALTIME && *clock_link && readlink(clock_link, seconds, sizeof seconds - 1) > 0)
        time->tv_sec += atol(seconds);
    return result;
}
