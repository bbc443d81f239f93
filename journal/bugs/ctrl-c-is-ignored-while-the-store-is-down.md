# Python ignores Ctrl-C while the store is down

**How it showed.** While the store answered 503, `train`, `Model.load` and `save` were still running 15 s after Ctrl-C.

**Cause.** A call returns only when its work has ended, and the wait for a store never asked whether to go on.

**Fix.** Every wait for a store asks that once a second. A shorter one does not, so interrupted work can still remove its objects.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Opening a model in a bucket starts threads.

**Found by:** a tester.
