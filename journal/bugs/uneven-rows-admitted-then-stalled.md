# A job with uneven rows was admitted, and then stalled

**How it showed.** Seven of 4,000 rows had 180,000 non-zeros. The job was admitted, stored its data, and then waited for
more nodes for good.

**Cause.** Admission took all example blocks to be of one size. Later it shared the memory out by stored bytes, which are
fewer for rows of equal values.

**Fix.** The summary adds up the squares of the rows' lengths, which bounds how uneven the blocks can be. A job that fits
at that bound is admitted at once. One that fits only if they are even goes *on trial*: it stores its data without being
admitted, and is then judged by the real sizes, like a job with `--data-of`. The data's record has each block's rows and
non-zeros, unless the rows are too few and short to matter. Refusing by the bound alone would refuse jobs that fit.

At first a job whose worst case fitted only with a member that was down waited for that member. It now goes on trial too.

**Test.** `a_job_with_a_few_very_long_rows_is_refused_or_finishes_on_any_memory`, in
`crates/cli/tests/retrain/advice.rs`.

**Cost.** A job on trial is admitted or refused only after its shuffle, for which it needs free disk that is not reserved.
While other jobs have that disk, it waits without being admitted. The record of large data has two more numbers for each
example block.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
