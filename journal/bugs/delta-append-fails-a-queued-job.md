# An append or a compaction failed an admitted job on a Delta table

**How it showed.** A queued job failed after ten rows were appended. A scoring job failed after a compaction and a change of
leader, which was reported as `delta-compaction-fails-a-scoring-job`.

**Cause.** Each later listing read the table's newest version.

**Fix.** Admission records a `FixedInput`, with each table's version, and the short hashes of the files' names. Later
listings ask for exactly those. Only if no node has them is the present input listed, and training then goes on if its rows
are the same.

**Tests.** `test_an_admitted_job_keeps_its_input` in `tests/known_issues/test_fixed_input.py`.

**Cost.** New fields in the job's record: about 300 bytes, and 11 for each of up to 16,384 files. A job with more plain files
than that still fails if one is added before it reads them again.

**Found by:** a tester.
