# An explanation among two classes had half the log-odds

**How it showed.** `--explain` stated 3.0 times the odds for a true 8.9.

**Cause.** A score was measured against the mean of all classes, which includes its own.

**Fix.** It is measured against the mean of the other classes.

**Test.** `python/tests/test_arguments.py`: `test_a_contribution_is_the_change_of_the_log_odds_between_two_classes`.

**Cost.** With `n` classes each contribution is `n / (n − 1)` times what it was.

**Found by:** a tester who worked as a user.
