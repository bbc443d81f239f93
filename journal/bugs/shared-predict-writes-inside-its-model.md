# `predict --shared` wrote inside its model

**How it showed.** `--out model/answers` was accepted, and the next `train --out model` was refused.

**Cause.** Only the path for one machine compared the output with the model.

**Fix.** `check_output_place` looks at each folder above an output, on a disk or in a bucket, and knows a model, an archive, a
job's answers and a node's folder by their own files. Commands, Python and the nodes all ask it.

**Test.** `test_no_output_goes_into_what_is_kept`.

**Cost.** See [answers-are-written-into-the-archive](answers-are-written-into-the-archive.md).

**Found by:** a tester.
