# repeated-run-reports-a-model-whose-weights-are-gone

**How it showed.** With the weights removed from `--out`, the repeated command exited with 0.

**Found by:** a tester of `run`.

**The cause.** It read only the manifest and the catalogue.

**The fix.** It reads the whole model.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Each command that starts after the end reads the model once.
