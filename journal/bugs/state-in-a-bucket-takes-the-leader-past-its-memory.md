# A state in a bucket took the leader past its memory

**How it showed.** With no fault, a node of 96 MiB crashed within 20 jobs.

**Cause.** Each request started a thread, whose stack stayed. Without those, a node still crashed after 27 jobs: the checks of the
state ran before the process knew its budget, and left a dozen threads' stacks and heaps, about 7 MiB.

**Fix.** A request to a bucket takes no thread, and those to a folder share six small ones. The checks run after the allocator has
been limited.

**It came back.** On a crowded machine, a node restarted after 54 jobs. The guess was that tasks should leave the bucket's client a margin, as caches do.
That was wrong. A node's largest `VmData` was 86 to 92 MiB with a bucket and 59 to 63 with etcd, and yet its main heap was half as large. The checks of the state still
ran first as well, since two changes had each placed them. So the client's threads had heaps of their own, which glibc then shares among all later
threads. Such a heap never shrinks as `RLIMIT_DATA` counts, and the allocator cannot use its holes.

The early checks have gone. `run` also started a thread first, for SIGTERM, and now does so afterwards. A node's largest `VmData` is now 52 to 64 MiB
with a bucket, and 53 to 63 with etcd.

**Test.** The case of this name. A build with assertions also refuses to start a node once the process has a second thread.

**Cost.** None is known. A node's caches still leave the bucket's client 6 MiB.

**Found by:** the checker of histories.
