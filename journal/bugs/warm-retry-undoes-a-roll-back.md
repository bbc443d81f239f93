# A warm retry undid a roll-back

**How it showed.** With `--warm-start listings` in the weekly script, a repeat of a rolled-back week was served again.

**Cause.** The guide named no parent, and the script kept none. The name means the last job that is done, which was the rejected
one.

**Fix.** The script finds the job of the file that is in use, and keeps it for a repeat of the week. The guide gives that as the
parent.

**Test.** `tests/bugs/cases/warm-retry-undoes-a-roll-back.py`.

**Cost.** A script that still gives the name has the fault.

**Found by:** a tester.
