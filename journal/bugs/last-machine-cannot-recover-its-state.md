# The last machine could not recover its state

**How it showed.** A cluster of two lost its state and one machine, and `cluster recover --force` said that no other machine had
been seen there.

**Cause.** The new guard against unmounted states also held back a forced recovery.

**Fix.** `--force` stands in for the second machine, on a node that has the cluster's disk and that no leader is calling.

**Test.** The case of this name, and `a_cluster_is_founded_only_while_two_machines_write_to_its_state`.

**Cost.** None.

**Found by:** a tester of the fixes.
