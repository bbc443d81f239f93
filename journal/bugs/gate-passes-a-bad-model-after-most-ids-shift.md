# The gate passed a bad model after most ids had shifted

**How it showed.** With 270 of 300 ids shifted and seven test rows a class, a fall from 78% to 70% passed.

**Cause.** The first fix asked for ten rows of each class. It also did not count the rows that both models get wrong, which are
just those that a worse model has broken.

**Fix.** Those rows are counted for every class, and three rows are enough if the class is never right for its own.

**Test.** `tests/bugs/cases/gate-passes-a-bad-model-after-most-ids-shift.py`.

**Cost.** A comparison's tally is larger. A partial shift was [still missed](gate-misses-a-shift-among-tiny-classes.md) where classes have only one or two test rows.

**Found by:** a tester.
