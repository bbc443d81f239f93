# Python's `tune` hid its warnings

**How it showed.** It skipped 60 bad rows and ignored a misspelt `skip_label` in silence.

**Cause.** It looked for the warnings that the command prints, and not for those that it logs.

**Fix.** It takes both, sets the log's level itself, and names the user's rows in place of a temporary file's lines. So does `audit`.

**Test.** `python/tests/test_arguments.py`: `test_tune_gives_the_warnings_of_train`.

**Cost.** None.

**Found by:** a tester of the clients.
