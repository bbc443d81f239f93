# A transaction that only compares was answered from a member that was behind

**How it showed.** With the suites running side by side, a test of restoring a backup failed once. `cluster recover` left out a node that was up, saying
that it used another etcd, and recovered from an older replica. The node then showed that changes were missing, and the cluster stopped. Nothing was deleted.

**Cause.** Before it answers a scan, a node checks the recovery's fence with a transaction that has no operation. etcd answers such a transaction from
the member's own copy, which may not have the fence yet. Release 0.3.0 has the same fault.

**Fix.** The etcd client gives every such transaction a read, which makes the member catch up first.

**Test.** `a_transaction_that_only_compares_sees_what_another_member_has_just_confirmed`. Without the fix it failed in round 11 of 600.
