# row-with-only-its-branch-is-too-unsure

**How it showed.** A model had a text, and a category that names the label's branch. Rows without their text were right in 30%, at a stated 19%.

**Found by:** a tester of the known faults.

**The cause.** Probably that each gap has [just one factor](../missing-parts.md). That was not confirmed.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail every time.
