# A new leader adopted work that had been fenced off

**How it showed.** Simulator seeds 8412907 and 8419336 with `--tight-disks`, and 10307480 with `--split-laps`, at release 0.6.0.

**Cause.** A new leader took the latest plan from the replicas that were left at the end of its survey. In those seeds the
replica that named the later plan answered and then died. Had it died before it answered, the checker would have seen nothing.

**Fix.** The job's record names its latest plan, and no replica has orders under a plan until etcd has confirmed that
(`leader/src/training/epoch/fence.rs`). A new leader rejects the work of any earlier plan. The first plan after a leader's own
commit can leave nothing out, so a calm epoch writes nothing more. The checker now remembers every plan that has had orders.

To remember the answers of replicas that have died would have satisfied the old checker, and left the hole. To record the fence
when a survey begins would hide the wait for etcd, but a leader that died in any survey would then cost the whole epoch.

**Tests.** The three in `crates/sim/tests/regressions/fencing.rs`. Without the fix, the two in which every witness has died fail on
20 seeds of 20, and the one in which it dies in the survey on 14.

**Cost.** One transaction before a job's first plan, and before each plan that mends a fault. If the leader dies between that
transaction and its orders, the epoch starts again. `progress` has a new field.

**Found by:** a tester, with the simulator.
