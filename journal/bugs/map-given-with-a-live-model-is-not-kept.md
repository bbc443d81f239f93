# A map that came with the live model was not kept

**How it showed.** `promote --label-map` of the live model, without `--week`, ended with 0, and the next job gave the old name.

**Cause.** A call that added no entry recorded its map only under a week.

**Fix.** It records the map without a week, unless an entry since that model's first has it.

**Test.** `test_a_map_that_comes_with_the_live_model_is_kept_once` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
