# One reset failed a command that had published its model

**How it showed.** A connection was reset after the store had taken `current.json`. `train` ended with 1, although the model had
been replaced.

**Cause.** The library does not repeat a conditional write after a reset, and nothing looked at what had become of it.

**Fix.** `Key::settle` reads the object back after any failure, and repeats the write only if nothing has changed.

**Test.** `test_a_model_is_published_once_although_its_pointer_gets_no_reply` in `python/tests/test_lost_replies.py`.

**Cost.** A store that cannot be reached at all is tried four times before a write gives up.

**Found by:** a tester.
