# An old split hid a lost class for ever

**How it showed.** Weeks after a split, a model that had lost one part passed, with a fall from 87.7% to 79.2%.

**Cause.** All parts were joined whenever the old model lacked any, and a retired part is lacking for good.

**Fix.** Parts are joined only if the new model has one that the old lacks. Of a split from before the live model's promotion, the store joins only the parts that this lacks.

**Test.** `test_an_old_split_hides_no_lost_class` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
