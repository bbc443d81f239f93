# Links that stay cut, and machines that are replaced

**The problem.** A node that lost two of its peers could stop a job with split laps for as long as the cut lasted, while `status` said
`training`. The leader counted failures for each link, but used them only to pick one end to quarantine. That end kept the only copy of a
part of a lap. The copy counted as readable, because its node was up, and the same combiner was chosen every three seconds.

**The choice.** The count for each link now decides directly:

| After | The leader |
|---|---|
| One failure | Prefers a combiner that has no failed link to all the holders of an input, and lists such holders last as sources. |
| Two | Leaves the peer out of a replica's successors if it has others, and puts it last as a place for new copies. A part that no replica can reach is run again. |

A replica that cannot reach any holder of one of its inputs leaves the job too. The first version lacked that, and the simulator's test
hung on its twentieth seed: both copies of an input were behind the cut, the holders were blamed, and the same two readers failed for ever.
Asking for a broken link to every holder did not mend that, because a failure names only the last holder that was tried.
That test first cut four sets of links in turn, but waited for a hand-off that its job never makes, so it now cuts four links for good.

A combination is still started if every replica may fail. Otherwise no further failure would come to remove the bad end from the job, and
the epoch would wait until the link was forgotten.

**Stalls.** A job counted as blocked only while it had no running task, and a task that fails and is retried is nearly always running.
Comparing the errors' texts would miss a retry on another node. So a job is stalled once it has had four faults over five failure timeouts
with no lap or step finished between them.

**Clients** knew only the addresses in their connection file. The leader now tells every node the first eight members on the hash ring, and
each reply to a client carries them. A request of its own was the alternative, but a client that asks now and then can miss the few seconds
in which old and new machines overlap. A new process still needs one live address in its file.
