# label-weights-cost-the-square-of-the-classes

**How it showed.** Weights for 200,000 classes took `train` from 3.7 s to 30.

**Found by:** a tester of large sizes.

**The cause.** The classes were searched in turn for each weight.

**The fix.** Each class looks its weight up in a table.

**The test.** The script of this name.

**The cost.** None.
