# A stale copy of a shared file gave a model of neither version

**How it showed.** One machine had missed a relabelling that kept the files' sizes. Every job gave another model, with status
0.

**Cause.** Copies were compared by their sizes and 16 KiB of samples.

**Fix.** Nodes whose files have the same inodes and times see the same files. Otherwise one node for each copy hashes all its
bytes, and the job is refused if the hashes differ. `leader/src/ingest/readers.rs` asks the same of a node that joins or
restarts later, before it reads anything. The job records the hashes, so a new leader can go on with any equal copy.

**Other options.** Comparing times would refuse equal copies that `cp` has made, and pass unequal ones whose times were put
back.

**Tests.** `test_copies_of_shared_files_must_have_the_same_names_and_bytes` in `tests/known_issues/test_fixed_input.py`.

**Cost.** Each machine with a copy of its own reads all of it, where it read only its share. So does each machine of a shared
file system that gives it other inode numbers, as some FUSE mounts do.
Listing three copies of 131 MiB in the page cache took 66 ms against 9, as the median of five on a busy machine.

**Found by:** a tester.
