# Choosing the cluster to recover could give up its latest changes

**How it showed.** `cluster recover --force --from NODE`, with any of the nodes that a new cluster refuses, deleted a
finished job in two ways. If it had only stopped the cluster, and was run again with another node's name, it took that
node's old replica. And it went on without one absent node, although the other machine that had saved the last change was
the one whose disk had been emptied.

**Cause.** Only the first run, and only the first name, counted as a choice of the cluster. A node that answered from an
empty disk counted as present.

**Fix.** Every run with `--from` only chooses the cluster, unless a later one names another node that has another history.
It goes on without an absent node only if every other has a disk of that cluster. `--force` alone gives changes up, as
before.

A tester of the fix found two holes in it. A node that only kept the replica of a history which it had left counted as being on
that history, and a mistyped name was ignored. The node's latest position now decides, and a name that is not of the chosen
cluster is refused. Those tests are `naming_a_refused_node_does_not_choose_a_replica_whose_history_that_node_has_left` and
`naming_a_node_that_is_not_of_the_chosen_cluster_recovers_nothing`.

**Test.** `naming_a_refused_node_again_or_another_one_gives_up_no_change` and
`naming_a_refused_node_only_stops_the_cluster_if_one_node_is_absent_and_another_was_emptied`.

**Cost.** An operator who has lost a second machine runs one more command.

**Found by:** a tester of the operator's tools.
