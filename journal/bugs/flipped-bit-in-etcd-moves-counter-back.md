# A flipped bit in etcd moved the counter back

**How it showed.** One bit was flipped in one member's database. A leader that read from that member moved a job's
committed epoch from 7 to 6, and deleted epoch 7. With the bit in a hash, it deleted the job's catalogue as garbage.

**Cause.** etcd keeps no checksum of its values, a new leader reads them all from one member, and nothing checked them.

**Fix.** `rotamax/history` has a digest of its own fields and of every key and value, which each transaction updates from
the records that it changes. A new leader and a recovery both check it first. After a mismatch, the winner of the election
looks for sound records on the other members, and then in a node's replica at the same position. It writes back the keys
that differ, which also heals the member, and ends its term (`worker/src/records/mend.rs`). Only if there are none does it
raise the alarm. Raising it at every mismatch would have been simpler, but one bad disk would then stop the cluster.

Version 3 had been written without a digest, and its records have changed in other ways since. Such a cluster is refused
before anything is written or removed. A node reads the lineage before its first write to etcd, and its folder must have
the new file `revision.2`.

**Tests.** `a_damaged_record_is_written_again_from_another_member_or_from_a_replica`,
`records_that_cannot_be_mended_stop_the_cluster_until_it_is_recovered`, `any_flipped_bit_in_a_lineage_is_noticed`, and the
simulator's fault `FlippedBitInEtcd`. For the older form, `records_without_a_digest_are_refused_before_anything_is_written_to_etcd`
and `a_node_refuses_a_folder_of_another_version_and_leaves_it_alone`.

**Cost.** The records and the node folder changed. A new leader hashes all the records twice, and each transaction hashes
what it changes. A node makes one more read of etcd when it starts. Records can no longer be edited by hand.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
