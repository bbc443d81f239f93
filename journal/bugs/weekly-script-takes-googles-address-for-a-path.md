# The weekly script took Google's address for a path

**How it showed.** `retrain gs://shop/week-1` ended with 1, in `realpath`.

**Cause.** It knew only `s3://`.

**Fix.** It takes any `SCHEME://` for an address.

**Test.** `test_a_week_may_be_at_any_address` in `python/tests/test_weekly.py`.

**Found by:** a tester.
