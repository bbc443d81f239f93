# A state in a bucket took the leader past its memory

**How it showed.** With no fault, a node of 96 MiB crashed within 20 jobs.

**Cause.** Each request started a thread, whose stack stayed. Without those, a node still crashed after 27 jobs: the checks of the
state ran before the process knew its budget, and left a dozen threads' stacks and heaps, about 7 MiB.

**Fix.** A request to a bucket takes no thread, and those to a folder share six small ones. The checks run after the allocator has
been limited.

**Test.** The case of this name.

**Cost.** The bucket's client still takes about 5 MiB, so a node's caches leave it 6. Tasks do not, and under this load nodes still peaked at up to
91 MiB without that margin, where with etcd they reach 67. Why the gap is so wide was not found.

**It is still open.** On a crowded machine, a node restarted after 54 jobs with these fixes. Tasks should leave the margin too.

**Found by:** the checker of histories.
