# Files that hang keep their steps' memory from other jobs

This is open. It is what is left of [a hung source file](hung-source-file-freezes-nodes.md).

**How it shows.** Some `--shared` jobs hang in the middle of their files, on nodes of 256 MiB. A small job of high priority
then stays at "loading" until they are cancelled.

**Cause.** The leader keeps a node's last place for ingest free of other jobs' reading, but not any memory. It waits for a
step's memory, because it assumes that every step ends.

**Considered, and not tried.** The leader could take back a step that has read for long while another job needs its memory.
But it cannot tell a hung file from a slow one, which might then never be read to its end. The node could tell better, since
it sees each chunk. Either way a released step leaves a stuck thread, and after 8 to 16 of those the node reads no files at
all, which would stop every other job that has shared files. A sound fix needs the node to report a read that has stalled,
and the leader to lend out the part of the grant that the step has not used, and to return it before the step goes on.

**Test.** `test_hung_files_hold_memory`, which is expected to fail.
