# Many small files took hours to ingest

**How it showed.** A job on 32,000 files of five rows had not finished ingest after 220 s.

**Cause.** Each file was a piece, with its own tasks, summary, chunk and run. After every report the leader walked over
all the pieces.

**Fix.** Consecutive small files are parsed by one step, and share their chunks (`join_small`, `Parser::followed_by`).
That holds for uploads too, which the step fetches from wherever they are. Each file still has its own reader and its
own summary until they are merged, so errors name the same lines, and the warnings and the model are the same. The
32,000 files now take 3 s.

**Tests.** `many_small_files_are_parsed_in_few_steps_wherever_they_are`, and
`a_parser_of_several_pieces_has_the_rows_and_the_merged_summary_of_them_all`.

**Cost.** `Parse` has a new field. A fault repeats the parsing of up to 24 MiB of small files, and not of one.
