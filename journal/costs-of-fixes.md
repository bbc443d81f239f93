# What the fixes of release 0.7.0 cost

Each file in `bugs/` has the cost of its own fix, as far as that was measured. Those times are of a busy machine, and mostly of debug builds.
A whole retrain and an export have not yet been timed against release 0.6.0 on a quiet one.
