# The gate passed a loss beside new classes

**How it showed.** A week doubled the classes, and a tenth of the old classes' training rows were filed under new ones. Eight such models fell from 68% to about 61% on the old classes, and all passed.

**Cause.** The new classes were allowed twice the rows that a sound model takes, in case the test rows had too few of them.

**Fix.** The slack is gone. The gate reads the new classes' share of the training rows from the model. If the test rows have clearly fewer and the old classes fell, it cannot tell, and says so. See [the gate](../weekly-gate.md#no-slack-for-new-classes).

**Test.** `python/tests/test_gate_proof.py`: `test_rows_that_are_misfiled_under_new_classes_are_not_excused`.

**Cost.** Of 100 sound weeks with half of a new department's test rows, 58 now get status 2. Of 971 spoilt models, 34 still pass, where 99 did.

**Found by:** a tester of the promises.
