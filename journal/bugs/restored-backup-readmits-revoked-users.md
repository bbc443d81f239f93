# A restored backup readmitted revoked users

**How it showed.** After a restore, a revoked user, a revoked first admin and a certificate that had been replaced were all let in again.

**Cause.** Only the records knew of a revocation, and a restore takes them back.

**Fix.** Each certificate that is revoked or replaced gets a file among the credentials, which a restore leaves alone
(`wire/src/withdrawals.rs`). Every node writes it in its own folder, and the command in the operator's. A recovery gathers all those
notes, and revokes the users in the records before any leader can use them. A note names its cluster, because clusters may share credentials.

**Options that were dropped,** on paper.

- To suspend every user after a restore. Nothing tells a restore from a recovery of etcd, after which users must go on working.
- To apply the notes at every election. A rehearsal with the same credentials would then revoke users of the running cluster.

**Test.** The case of this name.

**Cost.** A user's record also has the certificate that the present one replaced. Nodes write among their credentials, and log a warning
if they cannot. If every copy of the credentials is older than the revocation, nothing knows of it. A recovery's revocation has no
event, since the first one went with the later records. A rehearsal's revocations reach the real cluster at its next recovery, if they share a folder.

**Found by:** a review of the manual, which admitted it.
