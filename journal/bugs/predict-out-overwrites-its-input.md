# An output replaced the command's own input

**How it showed.** `predict --out` and `compare --html` replaced a file in a DATA folder, the standard input or a model,
and reported success.

**Cause.** `predict` compared the output only with its DATA arguments, by name. `compare` checked nothing.

**Fix.** `guard::check_not_input` compares the device and the inode of the output with those of every input, and refuses
an output inside an input folder or around an input. `predict`, `compare`, `compact`, `train`, `tune` and Python's
`save` and `compact` call it before they write.

**Test.** `no_output_replaces_an_input` and `an_input_is_recognised_under_any_name`.

**Cost.** DATA folders are listed once more. A model cannot be compacted onto itself.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
