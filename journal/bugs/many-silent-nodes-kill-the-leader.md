# Many silent nodes killed the leader

**How it showed.** When 480 of 1,000 nodes of 48 MiB paused for a few seconds, the leader ran out of memory.

**Cause.** It queued one message for each pair of a silent node and a session, and another for each pair when they
returned.

**Fix.** The sessions share one list of the new suspects. Returns are collected into one list too, which is sent at most
once in 100 µs for each session, and always before the next list of suspects. Three such pauses now raise the
leader's peak from 39 to 40 MiB.

**Test.** `hundreds_of_nodes_that_pause_together_cost_each_session_a_few_messages`, in
`crates/leader/src/membership/tests.rs`.

**Cost.** Two commands have changed. On 1,000 nodes, a node's return may be announced 0.1 s later.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
