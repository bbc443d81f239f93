# Answers that waited for their turns ran nodes out of memory, and made queries and lists fail

**Found by:** a tester of the fix that [sends answers in turns](polling-slows-jobs-on-slow-links.md), which caused the
last two of these and made the first worse.

**How it showed.** In three ways, all without a fault.

1. One burst of 90 `status` for a job of 7,000 epochs aborted all three nodes of 64 MiB, one leader after the other.
2. Beside 100 waits of the same user, from 100 ms away, 8 of 10 `evaluate` of a running job failed.
3. When 40 users each ran `jobs` from 100 ms away, up to 38 failed.

**Cause.**

1. The places for a job's status were counted, whatever the answer's size, and each answer now stayed in memory until its
   turn came. The waits for a job were also all answered with its history at once.
2. The waits made their user count as polling, so each tiny answer took the user's one turn. The answer that locates a model
   queued behind them for each of its turns, and its read pin ran out.
3. A list in confirmed parts took over a second, so it gave way to the next user just before its end, and began again. And a
   request that waited for its place was not told that its answer would come.

**Fix.**

1. No answer about one job lists more than 64 epochs, except that to the new request `GetHistory`. It says how many epochs it
   will take, so each node on its way sets the bytes aside before the answer is made. The client asks for it when it needs to.
2. A wait does not count as polling. The answers that locate a model have turns of their own.
3. An answer's turns, and its waits for them, do not count towards giving way. A request that waits for its place while
   answers are being sent is told that its own is coming.

In the first case, three bursts then passed, and the leader's peak was 40 MiB. In the second, all ten queries ended within 2.5 s.
In the third none failed, and the slowest took 10.3 s.

**Failed attempt.** With a 64th of the memory for each user's histories, a user's eight slow clients held up a quick one, which
`slow_and_silent_clients_do_not_hold_up_another_long_reply` showed. It is now a 32nd.

**Tests.** The simulator's `crowds.rs`, `the_histories_that_are_held_at_once_are_bounded_in_bytes` and
`only_time_that_is_not_excused_makes_a_request_give_way`.

**Cost.** The protocol has one more request. For a job of over 64 epochs, `status`, `wait`, `cancel` and `keep` need a second
request, and say that there is no such job if it is deleted between the two. The short answers to waits take no turns, so
very many of them take more of a slow link. A caller who confirms each part within its turn keeps its place until the end.
