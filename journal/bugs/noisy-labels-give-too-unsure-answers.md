# noisy-labels-give-too-unsure-answers

**How it showed.** With a quarter of 60,000 labels wrong at random, 69% of the answers were right at a stated 58%. The mean error of ten bands was 12.2 points, against
0.1 with sound labels.

**Found by:** a tester of the known faults.

**The cause.** By reading, the calibration has no ceiling, so it can make the surest rows less sure only by flattening all rows.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. The curve that is proposed for [sibling
classes](answers-between-sibling-classes-are-far-too-sure.md) might mend this too.

**The test.** The script of this name, which is expected to fail every time.
