# heavy-row-starves-the-others

**How it showed.** One row of weight 300,000 among 10,000 gave a top-1 of 31%, where as many copies gave 67%.

**Found by:** a tester.

**The cause.** Weights were divided by their mean, so all other rows got a 31st of a step.

**The fix.** The weight that a tenth of the rows are under counts as one copy. That unit rises with the rows that each of the
model's weights learns from: quickly up to the mean without the heaviest tenth's excess, and then slowly up to the whole mean.
Top-1 is now 67%. Text with log-normal weights of spread 2 also gained 4.1 points, and with weights of 1 / rank 3.1.

**What failed.** With the median as the unit, text in which most classes are heavy still lost 12 points. With the light weight
alone, a table of a few categories lost up to 6 points to the noise of its heavy rows. Rising quickly all the way to the mean let
one heavy row take 2,000 vectors from 91% to 35%.

**The test.** `test_a_heavy_row_does_not_starve_the_others`.

**The cost.** A table of 3,000 categories in which 30% of the rows have a weight of 0.01 lost 1.5 points. `--exact` still divides
by the mean.
