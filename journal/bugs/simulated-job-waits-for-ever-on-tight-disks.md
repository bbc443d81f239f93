# simulated-job-waits-for-ever-on-tight-disks

**How it showed.** With release 0.12.0, `rotamax-sim 830045555 --data vectors --tight-disks` hung. Job 2 waited for "capacity for every copy of the epoch".
It was the only failure in 94,000 new seeds.

**Found by:** the simulator.

**The cause.** Unknown.

**The fix.** None, and nothing was tried. The seed now passes, but any change to the nodes' messages changes what a seed does, so the bug counts as open.

**The test.** None, because no seed is known to show it.
