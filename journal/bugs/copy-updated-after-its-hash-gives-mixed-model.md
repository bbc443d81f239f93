# A copy that was updated after its hash gave a model of two versions

**How it showed.** One machine's files were relabelled, at the same sizes, while the others were still hashing theirs. The job ended with status 0.

**Cause.** A node took any look-alike for its copy if that was older than the listing, which comes after all hashing.

**Fix.** It [reads only the very files that it has described](slow-file-server-clock-gives-mixed-model.md). A repeated submission looks at the
files under a number of its own, so that it cannot put newer ones in their place.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None beyond that fix's.

**Found by:** a tester.
