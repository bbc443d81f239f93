# Python promoted other epochs than the command

**How it showed.** Of a warm job's 9 epochs the command took all, and Python 8 and 9. A notebook showed "9 of 8".

**Cause.** Python compared the epoch with `epochs`, which leaves out a warm start's first.

**Fix.** It takes the last epoch from the library. As the command does, it refuses only an unfinished job whose epoch is not named.

**Test.** `tests/bugs/cases/python-promotes-other-epochs-than-the-command.py`.

**Found by:** a tester.
