# uneven-copies-make-answers-too-sure

**How it showed.** With one to six copies of each row, the mean probability was 27 points over the top-1.

**Found by:** a tester.

**The cause.** Copies were held out together only if nine distinct rows in ten had some.

**The fix.** Equal rows are held out together however many there are, unless their labels show that they are equal by chance: see
[Groups](../repeated-rows.md#groups-in-place-of-counts). The log-loss fell by 18%.

**The test.** `test_uneven_copies_are_held_out_together` and `test_hundreds_of_copies`.

**The cost.** If new rows are mostly copies of old ones, their probabilities are now too low. That entry has the figures, and
[recipe 10 mends most of it](recurring-rows-get-too-unsure-answers.md).
