# A damaged parent kept its sound child out of a move

**How it showed.** One bit of week 1 had rotted in the former archive. Week 2, its warm start, was never copied, and `policy` named only week 1.

**Found by:** a tester of the operator's tools.

**The cause.** The parent is copied first, and its error ended the task.

**The fix.** The child is copied whatever becomes of its parent. The parent's error is reported afterwards.

**The test.** The script of this name.

**The cost.** None.
