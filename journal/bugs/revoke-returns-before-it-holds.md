# `user revoke` returned before the revocation held

**How it showed.** A node that had been paused answered a user's queries after `user revoke` had returned. And the command succeeded
when only one machine could save the change, so that a recovery could undo it.

**Cause.** The command waited only for etcd and for whichever replicas could write. A node's
[minute of trust](cut-off-node-serves-revoked-users.md) began when it noticed that its session had ended, which after a pause is any time later.

**Fix.** The minute begins when the node last heard from the leader, and what it reads just after a pause does not count. Nodes confirm
each list of users. The command waits until each has done so or has been out of touch for that minute
(`leader/src/accounts/audience.rs`). It then fails unless two machines have the records. A `user add` that replaces a certificate does the same.

**Test.** The case of this name.

**Cost.** With the default timeouts, the command waits until 66 s after a node has gone down. A new leader counts from its election, for the
members that are down and if any node has ever been forgotten. With one machine of two down, it fails, though the certificate is refused.
The protocol has one more request and one more report.

**Found by:** a review of the manual, which admitted both.
