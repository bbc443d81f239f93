# A class that the live model had skipped could never be learnt

**How it showed.** A sound model that learnt the class got status 5, for a log-loss that was 0.20 higher.

**Cause.** The comparison left out that class's rows, which are what excuses a new class.

**Fix.** Only the labels that the new model or the user skips are left out, on one machine and on the nodes.

**Test.** `python/tests/test_gate_proof.py`: `test_a_class_that_only_the_live_model_skipped_is_judged_and_in_the_thresholds`.

**Cost.** To leave out what only the old model skipped, give `--skip-label`.

**Found by:** a tester of the store.
