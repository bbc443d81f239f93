# A restore that includes etcd readmits revoked users

**How it showed.** The nodes' folders and etcd's were both put back, against the manual. Revoked certificates worked again.

**Cause.** The notes of revocations are applied only when a recovery rewrites the records, and this cluster looks healthy.

**It is still open.** In one attempt, a node read its notes when it started, and applied them with `Withdrawal::missing_from` whenever it
began to lead. The case then passed. The change was left out, because the whole suite had not been run on it.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
