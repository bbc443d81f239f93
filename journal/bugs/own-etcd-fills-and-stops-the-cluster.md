# An operator's own etcd filled up and stopped the cluster

**How it showed.** A plain etcd reached its quota with almost no records in it. Clients were told only that there was no
leader.

**Cause.** Only the launcher turned compaction on, and etcd's refusal was only logged.

**Fix.** A node that is refused for lack of space compacts etcd, defragments its members and clears the alarm
(`server/src/etcd_space.rs`). Compaction takes every program's history, so it first counts the keys outside `rotamax/`.
If there are any, or it may not count them, it leaves etcd alone, and clients get the commands to run. The cluster goes
on by itself afterwards.

**Tests.** `a_full_etcd_is_compacted_unless_another_program_has_keys_in_it` and
`clients_are_told_that_etcd_is_full_and_the_cluster_goes_on_once_it_is_not`.

**Cost.** Writes pause while etcd is defragmented. A shared etcd still needs its operator to compact it.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
