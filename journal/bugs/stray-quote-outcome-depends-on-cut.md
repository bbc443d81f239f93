# A stray quote near a cut failed the job

**How it showed.** With `--max-bad-rows`, a file trained on one thread and failed on two.

**Cause.** The cutter guessed from the bytes after the cut, and a piece that ended inside quotes at a doubtful cut was
fatal.

**Fix.** The cutter no longer guesses. Some line in any 256 KiB starts a record, so it reads on from every such line
before the cut, by the reader's rules, and cuts where all those readings agree. If they do not, it starts twice as far
back. The random tests now demand the same rows for every cut, where they used to accept an error. They also found that
`csv-core` dropped a byte order mark only from the first quoted line of a piece.

**Test.** `a_stray_quote_beside_a_cut_is_skipped_as_anywhere_else`,
`a_cut_falls_between_the_records_even_if_both_ways_of_pairing_the_quotes_are_valid`, and
`a_cut_never_changes_which_rows_are_skipped`.

**Cost.** A cut reads about 1 MiB where it read 256 KiB. A file whose quotes pair up in two valid ways is read from its
top for each cut. Without `--max-bad-rows`, a cut inside a value of over 256 KiB can still stop the job.
One epoch on 900,000 rows that all have a quoted line break, with 8 threads, took 1.70 s of CPU where it took 1.26 s
(one run each, on a busy machine).

**Found by:** the review of commit 6c4962e that made the list of known bugs.
