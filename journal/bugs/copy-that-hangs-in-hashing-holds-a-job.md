# A copy that hung while it was hashed held a job up

**How it showed.** Two of three machines agreed, and the job stayed in `loading` for as long as the third's disk hung.

**Cause.** Only the wait for a node's first answer had a limit.

**Fix.** The wait for the hashes has the same limit. A node that misses it reads nothing until it has proven its copy.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A copy that hashes over five times as slowly as half of the others has no say.

**Found by:** a tester.
