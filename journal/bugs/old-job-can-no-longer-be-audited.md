# old-job-can-no-longer-be-audited

**How it showed.** After an upgrade, `audit` named the former release, which refused the folder that `export` wrote.

**Found by:** a tester.

**The cause.** `export` parsed the stored catalogue and schedule, and wrote them again in the present form, with the present version in the manifest.

**The fix.** A job of an earlier recipe is exported with its stored bytes, and with its release's version. A model without limits has them cut out of the stored header, whose version stays. The programs of 0.3.0, 0.4.0 and 0.5.0 passed all 17 such exports that were tried: text, tables, warm starts, `--exact` and vectors.

**What remains.** A folder that 0.6.0 has already written for an earlier job keeps its form until it is copied. See [that bug](model-that-was-exported-after-an-upgrade-cannot-be-audited.md).

**The test.** `test_old_jobs_are_exported_as_their_release_can_audit_them` compares each file with the checksum of the release's own export.

**The cost.** The schedule is fetched once more, and so is an old job's header.
