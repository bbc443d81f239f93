# On Ray, a machine that restarted did not get its node back

**How it showed.** Two of three machines restarted together, with their disks. Three nodes were soon up again, but `export`
of a done job could reach no copy of a class block. The files lay in folders that no process opened.

**Cause.** Ray restarted a node's actor wherever there was room, since its affinity was soft and named a node id that a
restart changes. A node that landed elsewhere started empty, and nothing went back for the old folder.

**Fix.** A supervisor actor places the nodes. It runs a node wherever that has a folder on a live machine, pinned by the
address. A node that runs nowhere gets a stand-in. Once the first is up again, the stand-in is drained and forgotten, and
only then is its folder deleted.

Two designs were rejected without a trial. Pinning alone leaves a cluster short for good when a replacement has a new
address. A thread in the user's program could call Ray after `ray.shutdown()`, which starts a new Ray.

**Test.** `test_clients_and_a_model_outlast_the_move_of_every_node` and `test_a_node_returns_after_its_actor_is_killed`.

**Cost.** One more actor, with 139 MiB of resident memory. If it dies, every node restarts. A stand-in's copies are moved twice.

**Found by:** a tester.
