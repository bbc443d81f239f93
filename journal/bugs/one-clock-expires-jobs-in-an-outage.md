# one-clock-expires-jobs-in-an-outage

**How it showed.** Two of three nodes were down for longer than `--forget-after`. The third, whose clock was 40 days ahead, deleted a job that had just ended.

**Found by:** a tester.

**The cause.** Expiry took the median of the members' clocks, and a forgotten node is no member.

**The fix.** Every job has been on two machines, so the leader always counts at least two. A lone clock can then neither date a job's end nor call it old.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Nothing expires while only one machine is known.
