# `skip_label` from an iterator skipped nothing

**How it showed.** `train(X, y, skip_label=map(str, ids))` learnt those classes.

**Cause.** The iterator was read twice.

**Fix.** It is listed first.

**Test.** `test_skipped_labels_may_come_from_an_iterator`.

**Cost.** None.

**Found by:** a tester of the gate's fixes.
