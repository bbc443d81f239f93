# run-that-replaced-its-parent-never-ends

**How it showed.** All machines of a run went after its model had replaced its parent, and before the result or the last epoch was in the state. New ones could not end it.

**Found by:** a tester of the rewritten `run`.

**The cause.** They needed the parent to compute the model again, and never looked at `--out`.

**The fix.** If the parent has changed and the job is done, a second machine reads the whole model at `--out`. If it is the job's, that is the result.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
