# The gate passed a model that cannot read many rows

**How it showed.** A model with `--max-bad-rows` could not read 40% of the test rows. It passed, and right answers fell from 85.1% to 53.8%.

**Cause.** A row that either model could not read was left out for both.

**Fix.** Such a row is wrong for the model that cannot read it: in top-1, top-5, macro recall, its class and its segment. Its answer counts as changed. Only the log-loss leaves it out.

**Test.** `python/tests/test_gate_proof.py`: `test_a_row_that_one_model_cannot_read_is_wrong_for_it`.

**Found by:** a tester of the store.
