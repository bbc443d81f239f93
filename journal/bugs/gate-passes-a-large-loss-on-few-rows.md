# The gate passed a large loss on few rows

**How it showed.** A fall from 75% to 64% passed six times in ten on 25 rows.

**Cause.** Ten rows were enough to pass, however wide the interval was.

**Fix.** The rows must rule out a loss of five points, by a score test that also holds if no row has changed. With new classes, the old classes' rows must too. See [the gate](../weekly-gate.md#a-pass-needs-proof).

**Test.** `python/tests/test_gate_proof.py`: `test_the_gate_passes_only_on_rows_that_rule_out_a_large_loss`.

**Cost.** No model passes on under 52 rows at the default tolerance.

**Found by:** a tester of the promises.
