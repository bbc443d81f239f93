# A backup of the former release was not restored beside its cluster

**How it showed.** While the original ran, the restored cluster refused to migrate, or raised the alarm again.

**Cause.** The migration asked the members at the addresses in the restored records, which are the original's.

**Fix.** A recovery writes the addresses at which the members answered, and the migration counts only nodes that use the same
etcd. A member that a forced recovery went without keeps its old address.

**Test.** `a_recovery_notes_the_addresses_at_which_the_members_answered` and
`a_member_that_uses_another_etcd_does_not_hold_up_a_migration`.

**Cost.** None.

**Found by:** a tester of restores.
