# a-few-light-classes-are-never-answered

**How it showed.** Half of the rows weighed 200, and four of 50 classes had none of those. Their recall was 0%, against 91% in 0.7.0.

**Found by:** a tester of [the fix for light rows](light-rows-spoil-the-others.md), which caused it. No release had it.

**The cause.** Light classes had a say in the step only if they had a tenth of the rows together.

**The fix.** Any class has a say if it has too many rows to be all light by chance. The unit is still no lower than the weight that
a tenth of the rows are under.

**The test.** The script of this name.

**The cost.** Beside such a class, heavy rows are learnt as noisily as in 0.7.0. A class under a 4,096th of the typical weight is
still taken to be switched off.
