# A cancel in a restored copy failed the real job

**How it showed.** The copy of a scoring job was cancelled in a second cluster, and the first cluster's job failed.

**Cause.** Both have one tag, so the copy removed the staged answers of both.

**Fix.** A job whose staged answers have gone makes them again, whoever removed them. A new tag for a restored job was considered.
It would have left the first files behind after every ordinary restore, and the folder would then not have been empty. See [the
folder of a scoring job](../answer-folders.md).

**Test.** `tests/bugs/cases/cancel-in-a-restored-copy-fails-the-real-job.py`.

**Cost.** The real job loses its progress.

**Found by:** a tester.
