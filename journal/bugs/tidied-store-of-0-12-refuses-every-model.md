# A tidied store of 0.12.0 refused every model

**How it showed.** Once the copy of a rolled-back model was deleted, every promotion without `--week` ended with 5.

**Cause.** Nothing showed that the rows differed, and in doubt a model was a repeat. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** Doubt counts only under the same week's name.

**Test.** `test_without_a_week_a_deleted_model_that_was_rolled_back_stops_no_other` in `tests/upgrades/test_store.py`.

**Found by:** a tester of the store's fixes.
