# Answers were written into the archive

**How it showed.** With the archive under an `--output-root`, any user's scoring job could write inside another's archived model,
or make a folder that passed for their newest one.

**Cause.** A node checked only that a path was under its output roots.

**Fix.** `check_output_place` looks at each folder above an output, on a disk or in a bucket, and knows a model, an archive, a
job's answers and a node's folder by their own files. Commands, Python and the nodes all ask it. A node asks about the folder that
it holds open, so a link cannot lead round the check. The leader also refuses a folder inside another job's input, which only it
knows, by comparing the paths as they are written.

**Test.** `test_no_output_goes_into_what_is_kept`.

**Cost.** In a bucket, each check takes four HEAD requests and one listing for every folder above the output. Nothing else can be
written under an archive's folder.

**Found by:** a tester.
