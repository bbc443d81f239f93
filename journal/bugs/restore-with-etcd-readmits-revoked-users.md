# A restore that includes etcd readmits revoked users

**How it showed.** The nodes' folders and etcd's were both put back, against the manual. Revoked certificates worked again.

**Cause.** The notes of revocations are applied only when a recovery rewrites the records, and this cluster looks healthy.

**It is still open.** No fix has been tried. Each new leader could apply the notes.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
