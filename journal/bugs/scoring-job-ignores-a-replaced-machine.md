# A scoring job waited for ever for a machine that had been replaced

**How it showed.** `predict --local-parts` stayed stalled after a lost machine's files were copied elsewhere and the machine
was forgotten.

**Cause.** Each part's machine was fixed when the files were cut.

**Fix.** The job searches the other machines, as training does, and starts again as a new leader would once it finds the
files or their machine is gone for good. Answers that are staged are kept. Its listing hashes every byte, so a stale copy
fails the job, and its plan records where a change of machine ended a part, so the parts stay the same.

**Tests.** `test_a_scoring_job_goes_on_with_a_true_copy_of_a_lost_machines_files` in
`tests/known_issues/test_fixed_input.py`.

**Cost.** Each node reads its machine's parts once more, under each leader. The plan has a new field.

**Found by:** a tester.
