# A lost staged part was never scored again

**How it showed.** With one staged part removed and its note left, the job waited and failed.

**Cause.** The note was trusted.

**Fix.** A part that is missing when it is to be published loses its note.

**Test.** `tests/bugs/cases/lost-staged-part-is-never-scored-again.py`.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
