# An uploaded parent was never archived

**How it showed.** Its owner replaced the parent's folder with the new model, which could then not be audited.

**Cause.** Only jobs' own models were archived.

**Fix.** As for [a deleted parent](deleted-parent-was-never-archived.md). A folder of an earlier recipe has
[an entry of its own](old-uploaded-parent-is-not-archived.md).

**Test.** `test_every_kind_of_parent_lasts_as_long_as_its_child` in `python/tests/test_archive.py`.

**Cost.** The archive holds the parent's weights once, without normalizers.

**Found by:** a tester.
