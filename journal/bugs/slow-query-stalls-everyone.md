# One user's slow query or uploads stalled everyone

**How it showed.** A query of 72 MiB that was sent slowly held nearly all of a node's memory, and 8 slow uploads held
all its places. Another user's job waited for as long as they lasted.

**Cause.** A node reserved whatever a query announced, and its places for transfers went to whoever came first.

**Fix.** Queries, uploads and downloads are shared between users. A very long row holds only the memory for its bytes
until they have arrived. A batch that is larger than any client makes, and a row that could never be scored, are refused
by arithmetic.

Two users who trickled long requests could still hold all the memory for messages, even after they were revoked. So a
request that is still arriving, or waiting for its share, now ends when its sender is revoked.

**Tests.** `one_users_slow_transfers_and_queries_leave_room_for_others` and
`a_revocation_ends_the_requests_that_are_still_arriving`.

**Cost.** On a small node one user's full batches are scored one at a time. Three users at once can run 24 uploads and
24 downloads, where all had 8 between them. Three hostile users together can still take every place for
transfers, and two can hold up everyone's long requests until they are revoked.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
