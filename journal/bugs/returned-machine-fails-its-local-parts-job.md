# A machine's return failed the job whose parts had been copied from it

**How it showed.** A lost machine's parts were copied elsewhere, as the status advised. It returned, and the next leader
failed the job for a repeated part.

**Cause.** A second copy was excused only while the first one's machine was down.

**Fix.** An admitted job had no repeated part, so a copy that looks the same is one part. The digest of the admitted rows
still shows any difference.

**Tests.** `test_an_admitted_job_keeps_its_input` in `tests/known_issues/test_fixed_input.py`.

**Cost.** None.

**Found by:** a tester.
