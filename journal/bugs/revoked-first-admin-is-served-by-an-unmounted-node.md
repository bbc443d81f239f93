# An unmounted node served a revoked first admin

**How it showed.** That admin's `submit --shared` showed a private file's column names.

**Cause.** The node led a second cluster, whose empty records admit the first admin.

**Fix.** It now has no leader, and so no list of users. See [empty-states.md](../empty-states.md).

**Test.** `a_cluster_is_founded_only_while_two_machines_write_to_its_state`, and the case
`node-without-its-mounted-state-founds-a-second-cluster`.

**Cost.** See [the first of these bugs](node-without-its-mounted-state-founds-a-second-cluster.md).

**Found by:** a tester who followed up earlier leads.
