# `rollback` brought back a rolled-back model

**How it showed.** After `--to C`, `rollback --from C` made the rolled-back B live, and not A.

**Cause.** It went to the model that was live before C's promotion.

**Fix.** The way back is replayed from the log. A roll-back takes every model off it that was promoted after the one that it makes live.

**Test.** `test_a_roll_back_passes_the_models_that_were_rolled_back` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
