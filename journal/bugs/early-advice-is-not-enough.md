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

**Later.** Four more cases were found by following the advice for files that small nodes could not look through, the last
of them by a tester of this fix.

- Two Parquet rows of 1.2 million indices were refused four times, because a refusal named only the page at which the reader
  had stopped. Such lists are now measured from their pages' levels, and a page of over 4 MiB from its header alone
  (`data/src/read/parquet/outline.rs`). That bound is loose if many such pages follow each other.
- Usual rows behind a zstd window of 64 MiB were refused twice, because the advice left no room for a chunk. A step that
  could not look through its rows is now advised twice its need.
- A quoted value with several lines that were each too long was measured as several rows. The reader now follows the quotes
  while it passes over such lines.
- Long lines in an upload were refused twice. A refused size went on counting against the step, so the window of the upload's
  next frame was refused too, and the measuring ended there. A refused size is now only remembered for the advice.

Their tests are `the_advice_for_uploaded_lines_that_no_node_can_hold_is_enough`,
`the_advice_for_parquet_rows_that_no_node_can_hold_is_enough`,
`the_advice_for_a_large_window_leaves_room_for_usual_rows` and `a_quoted_value_that_cannot_be_held_is_forecast_as_one_row`.

**Left.** A node that cannot hold a compressed file's window, or a Parquet page of labels or of a table's columns, cannot see
the rows behind it. The stored size gives no useful bound, since it would have to be taken for one row. That refusal still
says "at least", and the known issue keeps its name. The refusals that come within seconds, by declared bounds, a sample or
the rows read so far, still give lower bounds and say so.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.

**Closed.** No figure can cover rows that nobody has seen. That refusal now says that its memory is for reading the files, and that what
training needs is unknown. On that memory the next refusal, if there is one, has advice that is enough.
