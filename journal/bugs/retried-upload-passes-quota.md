# retried-upload-passes-quota

**How it showed.** A user with a quota of 25 MiB uploaded files whose two copies take 19.6 MiB. One of three nodes was killed meanwhile, and
`submit` was refused for the quota in 3 runs of 3.

**Found by:** a tester of the operator's tools.

**The cause.** Each attempt to store a copy was charged, and nothing was ever given back. So the pieces that the dead node had, or was being
sent, counted twice.

**The fix.** Once a node has left, each of the leader's reviews charges the uploads of that time with just what is stored. A tester of the fix killed
the leader itself, whose successor sees no node leave. So the same now holds once a node has joined.

Giving back every charge after a while was considered. A user could then pass a quota at will, by holding allowed pieces back.

**The test.** `pieces_that_are_sent_again_after_the_loss_of_a_node_are_charged_once`.

**The cost.** Such an upload can pass the quota by the pieces that are on their way, as it can after an election. On a link of 30 Mbit/s that was 21 MiB
against a quota of 12. No further piece is allowed then, and its job is judged by its exact size.
