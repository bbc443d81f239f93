# What the fixes of releases 0.7.0 and 0.8.0 cost

Each file in `bugs/` has the cost of its own fix, as far as that was measured. Those times are of a busy machine, and mostly of debug builds.

We timed `train --no-save` on 300,000 of `synth`'s listings in 3,000 classes, with a title, a brand and a price. The release builds took turns
on 32 idle cores. The program of 0.8.0 is that of b55ed6c8.

| Release | Seconds of each run |
|---|---|
| 0.6.0 | 1.95, 1.23, 1.21 |
| 0.7.0 | 1.21, 1.18, 1.33 |
| 0.8.0 | 1.31, 1.23, 1.4 |

A cluster, Python, an export and larger data have not been timed yet.
