# An outage left files in the archive's bucket

**How it showed.** After 20 s of dropped connections, the first attempt's files stayed beside the model.

**Cause.** The writer gave up after 5 s. The next one had the same generation's number, and removed only lower ones.

**Fix.** The writer now waits. A writer also removes other generations of its own number, but only once it has seen the store
refuse a false condition. On a store that ignores conditions, their writer could still make one current.

**Test.** `tests/bugs/cases/bucket-outage-leaves-files-in-the-archive.py`.

**Cost.** None is known.

**Found by:** a tester.
