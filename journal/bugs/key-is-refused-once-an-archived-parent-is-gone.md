# A key was refused once its archived parent was gone

**How it showed.** The same `--warm-start NUMBER --key K` was refused after the parent, which only the archive had, was deleted.

**Cause.** The archive was searched for a model whose name was that number.

**Fix.** A number is looked up as a job's.

**Test.** `tests/bugs/cases/key-is-refused-once-an-archived-parent-is-gone.py`.

**Cost.** None is known.

**Found by:** a tester, with the history checker.
