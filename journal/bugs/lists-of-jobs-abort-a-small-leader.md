# Lists of jobs aborted a small leader

**How it showed.** Three nodes of 64 MiB had twelve jobs of 1,000 epochs. Three users asked each node for the list of jobs
and did not read it. One leader after another ran out of memory.

**Cause.** A node bounded only the number of long replies, at twelve or more, and each of these took several MiB.

**Fix.** A node remembers the longest reply of each kind. If that took over a 512th of its memory, or it has seen none
yet, it makes only two such replies at a time, and one more for other nodes. The web page waits its turn too. A leader
with under 250 MiB also lists fewer of the jobs' epochs, one for each 16 KiB.

**Tests.** That of [the first burst](first-large-replies-are-not-limited.md), and
`a_small_leader_lists_fewer_of_the_jobs_epochs` in `crates/leader/tests/leader.rs`.

**Cost.** Large replies wait for each other. A job's own status still has all its epochs.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
