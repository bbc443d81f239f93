# With a slow state, the model was never written

**How it showed.** If each request took 2.5 s, the job ended, and every query for its model ran out of its 20 s.

**Cause.** Each answer to a client waited for an empty entry, which took two requests, and for the leader's own look at the log
every second.

**Fix.** A transaction that changes nothing is one listing, and the leader does not look again within a second of one.

**Test.** The case of this name.

**Cost.** None.

**Found by:** a tester of `run`.
