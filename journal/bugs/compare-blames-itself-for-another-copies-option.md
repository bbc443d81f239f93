# `compare` blamed itself for another `--copies`

**How it showed.** It said that two different models had the same inputs, "which should never happen".

**Cause.** It compared a hand-written list of reading options.

**Fix.** For models that differ, it compares every key of a job file.

**Test.** `python/tests/test_gate_proof.py`: `test_models_that_differ_in_a_reading_option_are_not_said_to_have_the_same_inputs`.

**Cost.** None.

**Found by:** a tester who worked as a user.
