# Python's bare NaN made a bad row

**How it showed.** Each line with a missing number from Python's `json` was called no JSON object.

**Cause.** `NaN` is not strict JSON.

**Fix.** A line that does not parse is tried again with a null for each `NaN` outside its strings.

**Tests.** `test_a_bare_nan_in_json_is_missing` in `python/tests/test_spark.py`.

**Cost.** Such a line is parsed twice.

**Found by:** a tester.
