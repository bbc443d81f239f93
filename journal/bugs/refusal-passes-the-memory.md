# refusal-passes-the-memory

**How it showed.** A job with 4 million numbered features took 24% more than `--memory 32MiB` before it was refused. This
was the limit CV26.

**The cause.** The search for columns that are out of scale keeps a profile of each feature in its sample, and there can
be 130,000 of them. Numbering the features did not count that memory, on one machine or on a node.

**The fix.** It is counted, and the search has lost its hash tables and its spare capacity.

**The test.** `too_many_numbered_features_are_refused_within_the_memory`, in `crates/cli/tests/least_memory.rs`.

**The cost.** Such data must have up to 120 more bytes for each sampled feature, which is about 15 MiB.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
