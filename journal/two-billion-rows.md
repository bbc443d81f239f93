# Two billion whole listings

## Questions for separate machines

1. With the full job's load on each machine (15.6 million rows), how fast are the disks, how much of them is free, and which step of ingest takes longest? Four machines answer that.
