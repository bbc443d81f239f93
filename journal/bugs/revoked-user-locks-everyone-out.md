# One user could hold every connection

**How it showed.** While one user, even a revoked one, held 512 connections to each node, not even an admin could
connect.

**Cause.** All certificates took places from one pool, and a denial left the connection open.

**Fix.** A denied caller's connection is closed after one reply. Such callers share 64 places, whatever names they use.
When all places are taken, a newcomer gets one from the user with the most. A fixed share was not used, because an
honest program with many threads may need them all.

**Test.** `a_user_who_holds_every_place_gives_one_up_to_another`,
`strangers_have_few_places_and_users_end_up_with_equal_shares` and
`a_caller_who_is_not_a_valid_user_is_told_why_and_loses_the_connection`.

**Cost.** A node of less than 128 MiB takes fewer connections. A user who loses a place must repeat the call that was on
it.

**Later.** 512 connections with full buffers took a busy node of 128 MiB 4.6% past its `--memory`. A node now takes two for
each MiB, where it took four.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
