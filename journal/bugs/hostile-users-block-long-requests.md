# A few hostile users could block everyone's long requests

**How it showed.** Two users who trickled long requests made another's `predict` take 40 s. One user's slow query held all
the memory that a job's slice had left. A revocation ended neither an upload nor a query that had begun.

**Cause.** Each user had a bounded share, but two or three shares were the whole, and a client decided how long it kept one.

**Options.** A least rate would fail honest users on slow links when nobody is waiting. More shares only need more users.

**Fix.** In `Shares`, a user who holds nothing goes first, and after a second a request whose length its client decides
gives way to that user. A query also gives way to anything that waits for the node's memory. Whoever has given way cannot
make others do so for 30 s, or slow honest users would end each other's requests for ever. A revocation now ends any call
that is not with the leader. So does a certificate's replacement or expiry: at first they did not, and a stolen certificate
that had been replaced could keep a download going. A query may not name a block twice, because scoring does not give way,
and three users who each named one block 6,000 times made another's `evaluate` take 31 s.

**Test.** `any_number_of_slow_users_leave_room_for_another`, `a_slow_query_gives_up_memory_that_a_task_waits_for`,
`a_revocation_ends_an_upload_or_a_query_that_is_under_way`, `a_query_may_name_a_block_only_once` and
 `users_who_are_all_slow_do_not_keep_ending_each_others_requests`.

**Cost.** Under such an attack a request may wait for a second or so. When a node is full, an honest slow transfer may be
broken off, and is sent again.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
