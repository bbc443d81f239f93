# A misspelt key passed beside a sound row

**How it showed.** Python answered dictionaries with a misspelt key as if the column were missing, if any other row had that key.

**Cause.** The check was made on all the rows' keys together. MLflow's `instances` were even given each other's keys.

**Fix.** Each dictionary is checked by its own keys, as in `serve`, and `instances` are passed on as they were sent.

**Test.** `test_a_sound_row_does_not_let_a_bad_one_pass`.

**Cost.** A dictionary with a key of its own, such as an id, must give `None` for a missing column.

**Found by:** a tester.
