# drain-of-a-down-node-fails-as-its-repair-ends

**How it showed.** The drain of a node that was down exited with 3, just as its last copy was made.

**Found by:** a tester of the operator's tools.

**The cause.** The last review's count of objects was compared with the transfers that were running now.

**The fix.** It is refused only once the reviews themselves have been able to start no copy for two repair delays.

**The test.** The case of this name in `tests/bugs`.

**The cost.** A true refusal comes up to 6 s later.
