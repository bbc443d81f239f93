# A change that an unmounted node confirmed was lost

**How it showed.** Such a node confirmed `policy --expire-after never`, and the job then expired.

**Cause.** It led a second cluster under the mount point.

**Fix.** It now has no leader, and confirms nothing. See [empty-states.md](../empty-states.md).

**Test.** `a_cluster_is_founded_only_while_two_machines_write_to_its_state`, and the case
`node-without-its-mounted-state-founds-a-second-cluster`.

**Cost.** See [the first of these bugs](node-without-its-mounted-state-founds-a-second-cluster.md).

**Found by:** a tester who followed up earlier leads.
