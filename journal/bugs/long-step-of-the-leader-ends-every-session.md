# A long step of the leader ended every session

**How it showed.** With 1,024 nodes, 8,970 sessions ended in two minutes with no fault, and then the term did.

**Found by:** the next run of 1,024 nodes.

**The cause.** The state machine ran on the sessions' thread, and two of its searches were quadratic in the nodes.

**The fix.** It runs [on a thread of its own](../crowd-on-machines.md#the-leader-starved-its-own-sessions) from 100 members on, and the searches are not quadratic.

**The test.** `work_that_runs_aside_does_not_hold_up_its_caller`, and the same job on the same machines. The simulator's clock stands still during a step, so it cannot show this.

**The cost.** A thread is started for each step of such a leader. If a step never ended, that leader would keep its lease.
