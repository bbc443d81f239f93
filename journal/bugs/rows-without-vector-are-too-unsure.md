# rows-without-vector-are-too-unsure

**How it showed.** Rows that lacked their embedding were 68% right at a mean probability of 37%.

**Found by:** a tester.

**The cause.** Parts that say the same thing share their weight, and each had one weight for all rows. So rows without their text
had the same fault, and where many rows had gaps, the fit was a compromise that suited no row.

**What failed.** [The search](../calibration.md#a-search-in-place-of-a-formula) counted such rows in its loss, but they were few, and it still gave them 37%.

**The fix.** The held-out rows' losses are added up apart, by the parts that each row has. The blend's scale is fitted on rows that have all that it uses.
Each part gets a factor and an odds compression for rows that have nothing else. They are fitted on all held-out rows as if those had only that part,
and move towards the fit of the rows that really do as far as that is clearly better. A row with several parts, but not all, gets the scale of the nearest
measured blend. Only `RowScale::of` applies these rules, so every way of scoring agrees. An explanation's probes carry their row's parts.

The tester's rows are now 68.6% right at 69.9%. Below are 8,000 drawn texts in 20 classes, with a vector that repeats the text. Cells have the log-loss, and
the mean probability less the top-1, from one run.

| Training rows without the vector | Whole rows, before | Now | Without the vector, before | Now | Without the text, before | Now |
|---|---|---|---|---|---|---|
| None | 0.995, +2.7 | 0.995, +2.7 | 2.989, −56.4 | 1.374, −1.2 | 0.995, +2.7 | 0.995, +2.7 |
| 2% | 0.995, +2.6 | 0.996, +2.7 | 2.541, −52.5 | 1.377, −1.3 | 0.996, −0.2 | 0.996, +2.7 |
| 50% | 1.146, +4.9 | 1.017, −2.0 | 1.396, −7.5 | 1.374, −1.1 | 1.390, −30.8 | 1.019, −2.2 |
| 95% | 1.248, +2.9 | 1.178, +1.9 | 1.383, −2.2 | 1.382, −1.8 | 2.069, −48.6 | 1.214, +2.7 |

**The test.** The script of this name, `tests/known_issues/test_gaps.py` and `python/tests/test_gaps.py`.

**The cost.** A model is linear only among rows that have the same parts. A class block has 16 more bytes for each part. With three parts or more, an example block holds
twice as many losses. With four or more, a row that lacks several and has several gets a product of factors, which is not itself measured.
Such rows are only as well calibrated as the part's own fit: in 300 uneven classes, those without a vector were 6 to 8 points too sure, and after two epochs, which hold out no rows, 22 too unsure.
