# brand-that-narrows-the-classes-makes-a-table-too-sure

**How it showed.** A whole table of a brand and two numbers, with 300 classes, stated 52% and was right in 40%. With 3,000 classes it stated 57% for 41%.

**Found by:** a tester who worked as a user.

**The cause.** The model's file shows that the fitted temperature falls under 1, and that the compression of the odds ends at its limit of 4.65.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. The curve that is proposed for [sibling
classes](answers-between-sibling-classes-are-far-too-sure.md) might mend this too.

**The test.** The script of this name, which is expected to fail every time.
