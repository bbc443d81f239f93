# A `chmod` and a new leader fail a scoring job

**How it showed.** The job failed because "the files have changed", although no byte had.

**Cause.** A new leader knows the files by their times, and a `chmod` changes the `ctime` just as an overwrite does that puts the other
time back. Training compares hashes of its rows. A scoring job on one shared volume has none.

**Fix.** If only the `ctime` differs, the job removes its answers, hashes its files, and begins again. Later doubts are settled by that
hash. Two other fixes were weighed and not built. Ignoring the `ctime` would let the answers mix two versions. Hashing the files at the
start would have one node read all the input of every job.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Such a job scores its rows up to twice, and one node reads them all once more. Other jobs pay nothing.

**Found by:** a tester.
