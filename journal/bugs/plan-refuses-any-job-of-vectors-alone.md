# `plan --like` refuses any job of vectors alone

**How it showed.** It ended with status 3 for a job that had just finished on such nodes.

**Cause.** The model's size was scaled by the ratio of two estimates of its sparse weights, and both were zero.

**Fix.** Without sparse weights, it is scaled by the bounds on the two models' sizes.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
