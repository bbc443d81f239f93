# An uploaded parent of an earlier recipe was not archived

**How it showed.** A warm start from an old release's folder was archived without its parent, so nobody could audit it once that folder had
gone.

**Cause.** The upload carried only a stand-in for the parent's schedule, from which no folder can be written.

**Fix.** The upload carries the folder's own schedule, if this release can read it and the uploaded catalogue still gives the model's
fingerprint. Older folders keep the stand-in. So do those that 0.6.0 exported from an
earlier release's job.

**Test.** `test_an_uploaded_old_folder_is_archived_with_its_child` in `tests/upgrades/test_archive.py`.

**Cost.** The client copies and hashes such a parent's catalogue twice more.

**Found by:** a tester.
