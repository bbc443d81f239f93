# Answers landed inside another job's answers

**How it showed.** Bob's `--out` inside Ann's finished folder was accepted, and her table then had both users' rows.

**Cause.** Only the folder itself had to be empty, and none above it was looked at.

**Fix.** `check_output_place` looks at each folder above an output, on a disk or in a bucket, and knows a model, an archive, a
job's answers and a node's folder by their own files. Commands, Python and the nodes all ask it. Spark's `_SUCCESS` is told from a
job's by its text.

**Test.** `test_no_output_goes_into_what_is_kept`.

**Cost.** See [answers-are-written-into-the-archive](answers-are-written-into-the-archive.md).

**Found by:** a tester.
