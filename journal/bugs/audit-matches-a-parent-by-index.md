# audit-matches-a-parent-by-index

**How it showed.** `audit` failed an honest warm start, with status 4, if its frame had one more column in front than its
parent's. After a vectoriser had been fitted again, it refused with status 2.

**Found by:** a tester of the clients.

**The cause.** A matrix can be audited only through a file, which has no names. So the audit matched the parent's columns
by index, where training had matched them by name.

**The fix.** Once the data's hash has been checked, the data gets the model's names and its `same_indices`
(`Dataset::name_as`). The fingerprint covers the names.

**The test.** `test_a_warm_start_by_name_passes_its_audit_on_a_file`, in `python/tests/test_names.py`.

**The cost.** The audit of a warm start holds a second copy of the names, which counts against its memory.
