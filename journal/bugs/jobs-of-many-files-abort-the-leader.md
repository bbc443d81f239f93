# Jobs with many files aborted the leader

**How it showed.** Sixteen jobs on a folder of 15,000 files, on nodes of 64 MiB, ended the leader with a failed allocation. Each fitted alone.

**Cause.** Each job's list could take all that the smallest node has for slices, and nothing added the lists up.

**Fix.** A job needs a permit from `FileLists` to hold its list, and otherwise waits and says why. Where the nodes' surveys give the number of
files, it asks before they are listed. Elsewhere it drops a list for which there is no room, and lists again later. Beside the longest list,
an eighth of the memory is always open to the others.

**Tests.** The case of this name in `tests/bugs`, and the unit test in `leader/src/file_lists.rs`.

**Cost.** Jobs with long lists take turns. The lists are still not taken from the memory of the leader's own tasks.

**Found by:** a tester.

**That was not enough.** The case passed six times, and then aborted the leader once on a busy machine.
[The permit went too soon](jobs-on-a-bucket-still-abort-the-leader.md), which is mended too.
