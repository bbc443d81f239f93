# A threshold left out a class that the old model had skipped

**How it showed.** The stored threshold for 90% gave 78.1% on the very test rows.

**Cause.** It came from the comparison, which left out the labels that either model had skipped.

**Fix.** A promotion always takes its top-1 and thresholds from the new model's own evaluation, as it did after a split.

**Test.** `python/tests/test_gate_proof.py`: `test_a_class_that_only_the_live_model_skipped_is_judged_and_in_the_thresholds`.

**Cost.** A promotion scores the test rows three times, and not twice.

**Found by:** a tester of the store.
