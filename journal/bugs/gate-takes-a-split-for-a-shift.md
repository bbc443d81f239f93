# The gate takes a split for a shift of ids

**How it showed.** Each category got a subcategory with the next id. Top-1 rose from 40% to 56%, and the gate could not tell.

**Cause.** The [test for a shift](gate-misses-a-shift-among-tiny-classes.md) saw many moves by one.

**Fix.** A move counts only if the old model has a class of the label that was taken, and that class has moved on too.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
