# A scoring job failed on a run of null ids

**How it showed.** If an integer id was null throughout one part, the job failed with status 2, though one machine answered the
same rows.

**Cause.** Each part chose its ids' type from its own first rows, and took text if they were all null. Parts of different types
failed the job.

**Fix.** A part also reports the type that its ids really have. When all have, the leader has those of another type than the job's
written again. Such a part is staged under another name, because a paused first writer could otherwise replace it.

**Test.** `test_the_nodes_give_ids_the_type_that_one_machine_does`.

**Cost.** Those parts are scored twice. One machine still writes integer ids as text if its whole first row group has none.

**Found by:** a tester.
