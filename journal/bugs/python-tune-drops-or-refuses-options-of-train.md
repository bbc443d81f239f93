# Python's `tune` dropped or refused options of `train`

**How it showed.** It dropped the pair `old` to `new`, and refused `features_from` and NumPy's booleans.

**Cause.** It passes its options in a job file, which had no key `features_from`. The map's reader took a second header, and a NumPy boolean was spelt `False`.

**Fix.** A job file takes that key, a map has one header, and NumPy's values are spelt as Python's.

**Test.** `python/tests/test_arguments.py`: `test_tune_takes_the_options_of_train`.

**Cost.** None.

**Found by:** a tester of the clients.
