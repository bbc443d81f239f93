# A model that 0.6.0 exported after an upgrade could not be audited

**How it showed.** Release 0.6.0 wrote the jobs of earlier releases in folder format 6. Such a folder opens and answers, but the
release that could audit it refuses it. This is what remained of [old-job-can-no-longer-be-audited](old-job-can-no-longer-be-audited.md).

**Cause.** Three files differed: the manifest's `format`, twelve more bytes in the schedule, and the catalogue's header.

**Fix.** Every copy of such a folder, by `export` or by Python's `save`, has those three in the earlier form. The fields are cut out
of the stored bytes, and only the options are written afresh. `audit` says how to make the copy. We exported 22 jobs of 0.3.0, 0.4.0 and 0.5.0
with 0.6.0: text, tables, warm starts, `--exact`, limits and vectors. Each release's own program passed the copies of all its jobs.

**Test.** `test_a_later_export_of_an_earlier_job_is_turned_back` compares a copy with what 0.5.0 itself wrote. No fixture has such a
folder of 0.3.0 or 0.4.0.

**Cost.** Such a copy is not byte for byte, though its fingerprint is the same. Release 0.6.0 had dropped 0.3.0's `trusted_lines`,
which cannot be brought back. It concerns only CSV values of several lines, which we did not try.

**Found by:** reading the code.
