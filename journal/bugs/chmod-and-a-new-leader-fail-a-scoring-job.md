# A `chmod` and a new leader fail a scoring job

**How it showed.** The job failed because "the files have changed", although no byte had.

**Cause.** A new leader knows the files by their times, and a `chmod` changes the `ctime` just as an overwrite does that puts the other
time back. Training compares hashes of its rows. A scoring job on one shared volume has none.

**It is still open.** Two fixes were weighed and not built. Ignoring the `ctime` would let the answers mix two versions. Hashing the
files in the listing, as for local parts, would have one node read all the input of every job. Each part could keep a hash of the
bytes that it has read, for a new leader to have checked.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
