# leader-with-a-full-tmp-keeps-others-from-writing-the-model

**How it showed.** With the leader's `$TMPDIR` full, a trained model was never written, and the run failed for good.

**Found by:** a tester of `run`.

**The cause.** A model for a bucket was staged in `$TMPDIR` whatever `--dir` said, and the leader never gave way.

**The fix.** It is staged under `--dir`, and a leader whose own errors last 5 s gives way.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
