# A restore that includes etcd readmits revoked users

**How it showed.** The nodes' folders and etcd's were both put back, against the manual. Revoked certificates worked again.

**Cause.** The notes of revocations are applied only when a recovery rewrites the records, and this cluster looks healthy.

**Fix.** A node reads its notes when it starts. It refuses each noted certificate that a leader's list accepts, and reports it, so that
the leader revokes it again. `cluster recover` hands the operator's notes to a node in the same way. An earlier attempt applied only the
leader's own notes, which would miss a leader whose credentials are read-only.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
