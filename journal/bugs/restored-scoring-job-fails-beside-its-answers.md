# A restored scoring job failed beside its whole answers

**How it showed.** A job that had finished after the backup failed with status 2 after the restore.

**Cause.** It saw its own `_SUCCESS`, made no staging folder, and then missed that.

**Fix.** A part whose job has finished is scored for its counts, and written nowhere.

**Test.** `tests/bugs/cases/restored-scoring-job-fails-beside-its-answers.py`.

**Cost.** The rows are scored once more.

**Found by:** a tester.
