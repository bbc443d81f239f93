# command-by-name-waits-twice

**How it showed.** Across two outages, `status NAME` gave up after 35 s, where 30 s are promised.

**The cause.** It first lists the jobs, and each of its two requests had 20 s of its own.

**The fix.** A quick command takes a handle from `Client::for_one_command`, whose requests have 25 s between them. A
model that is opened with such a handle leaves the limit behind once it is pinned.

**The tests.** `test_a_command_by_name_gives_up_in_time`, in `tests/known_issues/test_fixed.py`, and
`the_requests_of_a_quick_command_share_one_time_limit`, in `crates/sim/tests/regressions/slow_links.rs`.

**The cost.** A command whose first request took long has less time for its second, but at least 5 s.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
