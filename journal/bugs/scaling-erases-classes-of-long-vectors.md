# scaling-erases-classes-of-long-vectors

**This bug is open,** and recipe 9 caused it. No fix has been tried.

**Found by:** a tester of that recipe's fixes.

**How it shows, and its cause by reading.** A class of one row in 200, with vectors five times as long, had a recall of 0%, against 66 to 79% in 0.6.0. Whether to scale is judged on the 32 largest classes.
