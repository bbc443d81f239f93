# A rival writer destroyed a bucket's model

**How it showed.** On a store that honours only `If-None-Match`, two writers ended well, and the pointer named removed files.

**Cause.** One removed the other's files after a trial of that condition, though the pointer is written with `If-Match`.

**Fix.** Both conditions are tried.

**Test.** `tests/bugs/cases/rival-writer-destroys-a-buckets-model.py`.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
