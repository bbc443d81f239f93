# A disk from before etcd was emptied stopped the other members

**How it showed.** A member returned with its disk from before a recovery. It joined as a voter with a higher term, and
stopped all writes or served the old records.

**Cause.** etcd derives its ids from the members' addresses, so every founding had the same ones.

**Fix.** The first member chooses a random token for each founding, and the others take it from its answer to the probe.
etcd itself then refuses a disk of another founding. The launcher reads the ids from the log, and treats another
cluster's log as it does [any that the majority contradicts](etcd-members-disagree-unnoticed.md). It also resumes only
under the id that the others list for it.

**Tests.** `a_disk_from_before_etcd_was_emptied_comes_back_as_a_new_member`, beside a running quorum and after a
blackout.

**Cost.** A file `founding-token` in each member's folder. Two founders wait for the first.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
