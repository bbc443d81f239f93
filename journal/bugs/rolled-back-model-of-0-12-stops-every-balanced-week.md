# A rolled-back model of 0.12.0 stopped every balanced week

**How it showed.** Without `--week`, new rows with as many in each class were taken for a repeat.

**Cause.** Equal counts stood in for the hash that the earlier release had not recorded. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** Counts suffice only under the same week's name. Otherwise the classes' sketches must be equal too.

**Test.** `test_without_a_week_a_deleted_model_that_was_rolled_back_stops_no_other` in `tests/upgrades/test_store.py`.

**Found by:** a tester of the store's fixes.
