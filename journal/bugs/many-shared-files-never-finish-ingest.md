# Many small files took hours to ingest

**How it showed.** A job on 32,000 files of five rows had not finished ingest after 220 s.

**Cause.** Each file was a piece, with its own tasks, summary, chunk and run. After every report the leader walked over
all the pieces.

**Fix.** Consecutive small files are parsed by one step, and share their chunks (`join_small`, `Parser::followed_by`).
That holds for uploads too, which the step fetches from wherever they are. Each file still has its own reader and its
own summary until they are merged, so errors name the same lines, and the warnings and the model are the same. The
32,000 files now take 3 s.

Files of `--local-parts` that alternate between machines cannot be joined. So the leader also keeps a `Backlog` of the
pieces that are not done, and looks only at those that are running or next. On two nodes, 2,000 such files take 3.4 ms
each and 16,000 take 3.6 ms.

The list of the files must still fit in one message. The error now says so, and what to do.

**Tests.** `the_pieces_are_looked_at_a_bounded_number_of_times_and_again_after_a_loss`,
`many_small_files_are_parsed_in_few_steps_wherever_they_are`, and
`a_parser_of_several_pieces_has_the_rows_and_the_merged_summary_of_them_all`.

**Cost.** `Parse` has a new field. A fault repeats the parsing of up to 24 MiB of small files, and not of one.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
