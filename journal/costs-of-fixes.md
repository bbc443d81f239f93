# What the fixes of release 0.7.0 cost

Each file in `bugs/` has the cost of its own fix. This entry has their sum.
