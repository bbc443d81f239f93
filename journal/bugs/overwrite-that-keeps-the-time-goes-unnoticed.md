# An overwrite that kept the file's time went unnoticed

**How it showed.** A file was overwritten in place during `train`, and its time was put back. The model had classes of
both versions.

**Cause.** A version was the size, the time, the inode and four samples, and all of those were the same.

**Options.** Adding the `ctime` to those would fail a job for a `chmod`, a hard link or a rename. Excusing a new `ctime` if
the mode or the links have changed too is wrong both ways: `chmod` to the same mode changes nothing else, and `cp -p`
changes the mode with the bytes. Hashing each file when it is listed has one node read all the data.

**Fix.** A new `ctime` only calls for a second look. A process keeps a `ReadLog` of the hashes of what it has read from a
file. When a piece ends under another `ctime`, it reads all of that again. That covers `train`, uploads and queries. On a
cluster no process has read everything. So a node reports that the file was touched, and once all pieces have been parsed
the leader has that file's pieces parsed again. If each gives the same chunks, all are of the version that the file had
between the two rounds.

**Test.** `an_overwrite_that_puts_the_time_back_is_noticed_and_other_touches_do_no_harm` and
`every_piece_of_a_touched_file_must_give_the_same_chunks_once_more`.

**Cost.** Outside a node, all that is read is hashed with XXH3. That was not timed. A file that is touched, or that was
written in the last 20 ms, is read again. `FileVersion` and `Parsed` changed in the protocol.

**More tests.** `a_step_reports_that_any_of_its_files_was_touched_after_they_were_listed`.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
