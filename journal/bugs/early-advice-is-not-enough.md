# The advice for rows that could not be counted was not enough

**How it showed.** Nodes that could not count a job's rows advised only the memory to count them. The job was then refused
again, for the memory to train or for disk. Nodes whose disks could not hold the counts said nothing of memory.

**Cause.** What training needs follows from the numbers of rows, non-zeros, features and classes, and those were unknown.

**Fix.** Such a job is now measured as one on full disks was (`leader/src/ingest/sizing.rs`), which bounds those numbers.
A piece that is too large to parse is read without cutting its texts or keeping its labels, and a line that is too long
to hold is judged by its length (`data/src/ingest/size.rs`). The refusal advises the memory that passes all of admission's
checks for the bound, and the disk for nodes of that memory (`leader/src/queue/uncounted.rs`). It tries both the most
features and so few that the rows are dense, because either can need more.

| On 2 nodes of 48 MiB, with disks of 80 MiB | Before | Now |
|---|---|---|
| 250,000 labels | Refused at least 3 times | Advises 444 MiB, and is admitted |
| Text with 60,000 long labels | Refused twice, and finished on 246 MiB | Advises 262 MiB, and finishes |
| One text of 150,000 words among 200,000 rows | Refused twice, and finished on 952 MiB | Advises 1.4 GiB, and finishes |
| Two category values of 20 MB | Refused at least 3 times | Advises 723 MiB, and finishes |
| 2,000 number columns | Not run | Advises 3.0 GiB, and finishes |

**Tests.** Four whose names begin with `the_advice_for_` in `crates/cli/tests/retrain/advice.rs`. Each follows the advice
on both memory and disk.

**Cost.** The files are read once more before such a refusal. The advice can be many times too much, above all for text
that could not be parsed, so the refusal also names the memory that can count the rows. A failed task's report has changed.

**Left.** A node that cannot hold a compressed file's window, a Parquet page or row, or a quoted value of several lines,
cannot see the rows behind it. A compressed size gives no useful bound. That refusal still says "at least", and the known
issue keeps its name. The refusals that come within seconds, by declared bounds, a sample or the rows read so far, still
give lower bounds and say so.
