# A deposed leader kept its followers

**How it showed.** One node ended an idle leader's term and was elected. The other nodes stayed with the old leader, and
went on serving a user whom the new one had revoked.

**Cause.** Ending a term deletes the leader key and leaves its lease. A leader watched only the lease, and an idle one
makes no transaction.

**Fix.** The leader reads the key three times in each failure timeout. If the key is not of its term, a transaction
confirms that, and it steps down.

**Test.** `an_idle_leader_steps_down_when_another_node_has_ended_its_term`.

**Cost.** One read of etcd a second, by the leader alone.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
