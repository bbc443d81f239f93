# A restart of the nodes that stay sent copies to drained ones

**How it showed.** Two of five nodes were drained and started again. The other three were then restarted with SIGTERM, and the models
moved to the two.

**Cause.** The first version of [numbered notices](recent-restart-voids-a-notice.md) ordered them by time alone.

**Fix.** A node that an admin has drained ranks after every node that has only had SIGTERM, until its notice is ended.

**Tests.** `an_admins_drain_outranks_a_later_restart_of_the_nodes_that_stay`.

**Cost.** Whoever drains a node only to restart it must end its notice, or it counts as less safe than a spot machine that has had its
SIGTERM.

**Found by:** a tester.
