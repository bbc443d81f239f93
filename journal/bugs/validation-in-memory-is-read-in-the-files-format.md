# Held-out rows in memory were read in the training files' format

**How it showed.** `submit(files, format="libsvm", validation=matrix)` trained the whole job, and then failed its validation as
bad input, naming a temporary file. So did `format="tsv"` with a list of texts.

**Cause.** The package writes such rows to a file of its own, and the job's `format` was applied to that too.

**Fix.** A new job can give its held-out rows another format, and the package has its own file's detected. `csv` and
`multiline-csv` still apply to a table, since they say what its values may hold.

**Test.** `test_held_out_rows_in_memory_are_not_read_in_the_format_of_the_files`.

**Cost.** None.

**Found by:** a tester of the clients.
