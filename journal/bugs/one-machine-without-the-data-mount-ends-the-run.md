# one-machine-without-the-data-mount-ends-the-run

**How it showed.** The first of four machines lacked the data's mount, and all exited with 2, for good.

**Found by:** a tester of `run`.

**The cause.** The leader's own error became the result.

**The fix.** The leader asks up to eight other machines to look, and gives way if one can. If none can, all exit with 2, and nothing is recorded.

**The test.** The case of this name in `tests/bugs`.

**The cost.** A mistake in a bucket's address is reported only after the first election and ten seconds more.
