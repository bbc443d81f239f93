# tune-ignores-its-held-out-rows

**How it showed.** With 375,000 held-out rows, `tune --memory 96MiB` took 113 MiB. And it refused a `--label-weight` for a
rare label whose rows were all held out, as if that were misspelt.

**The cause.** The rows were read whole, and each trial then had all the memory. A trial's job checks the weights against
the rows that it trains on.

**The fix.** Rows that take up to an eighth of the memory are kept, and the trials get that much less. More are read
again for each trial, which gives the same figures. A trial leaves out the weights of labels that only held-out rows have.

**The tests.** `tune_keeps_to_its_memory_however_many_rows_are_held_out`, in `crates/cli/tests/train.rs`, and
`a_label_may_have_a_weight_although_all_its_rows_are_held_out`.

**The cost.** Rows from a pipe cannot be read again, so over a quarter of the memory is refused. Rows that are not kept
are not checked for copies. On a cluster, a sweep with weights and without `--validation` first runs a job of one epoch.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
