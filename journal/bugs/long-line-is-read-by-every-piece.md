# A long line took a time that grew with the square of its length

**How it showed.** A `--validation` file with one line of 15 MiB kept `submit` busy for over 20 s before there was a job.
It used 9.3 s of processor time, against 1.1 s for a line of 4 MiB.

**Cause.** A file is cut into pieces by its bytes, so most pieces within a long line are empty. Each of them read to the
end of the line to find that out. In a file that is cut as a table, as held-out rows are, each did so many times.

**Fix.** A piece first looks for the start of a line in its own bytes, and is empty if there is none. Every piece has the
same bytes as before.

**Test.** `the_pieces_within_a_long_line_do_not_each_read_the_rest_of_it`, which counts the bytes that are read.

**Cost.** One more short read for each piece of a table.

**Found by:** a tester of the core.
