# Two nodes that nobody could call stalled a job

**How it showed.** A firewall kept callers from two of seven nodes, which had both copies of some class blocks. The job committed
nothing while that lasted.

**Cause.** A copy counted for as long as its node had a session. The quarantine moved only work and new copies.

**Fix.** Once a link has failed twice, up to seven other nodes call each of its ends. A node that most of them cannot reach in two
rounds loses its session, and may not join until it passes one (`leader/src/reachability.rs`). All that deals with a node that is down
then applies. Only a minority is ever shut out, and never the leader. To treat such a node as leaving would not do, since its copies
would still count as readable.

**Tests.** The case of this name, and `a_job_goes_on_while_only_the_leader_reaches_the_holders_of_a_class_block`.

**Cost.** A new kind of task. Such a node does no work either, even with what it could read from its own disk.

**Found by:** a tester.
