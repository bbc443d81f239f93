# Two billion whole listings

## Questions for separate machines

1. With the full job's load on each machine (15.6 million rows), how fast are the disks, how much of them is free, and which step of ingest takes longest? Four machines answer that.
2. Among dozens of uneven machines, what do mirrors and the sparing of slow nodes each gain? One machine has neither slow neighbours nor a limit on each pair's link, and a slow machine is about one in sixteen, so this takes 32.
3. Does a limit on a node's reads end the stalls that dropped packets cause? And with the full job's 128 nodes and 25,000 chunks, and its load on each machine, is it admitted, does the leader keep up, and does it survive a drain during ingest? That takes 32 machines of four nodes each.
4. The same after the mending, on 104 machines of two cores, each with a quarter of the load, memory and disk.
