# scaling-erases-classes-of-long-vectors

**How it showed.** A class of one row in 200, with vectors five times as long, had a recall of 0%, against 66 to 79% in 0.6.0.
Recipe 9 caused it.

**Found by:** a tester of that recipe's fixes.

**The cause.** Scaling vectors to one length threw the lengths away, on the word of a sample of at most 1,024 vectors.

**The fix.** No sample can speak for every rare class, so we did not try to decide better. A scaled vector now keeps the logarithm
of its length as one more feature, within six spreads of the usual one.

| The rare class | Its recall before | Now | The others' top-1 before and now |
|---|---|---|---|
| One row in 200, five times as long, in 32 numbers | 0 | 91 | 93.0, 93.0 |
| One row in 1,000 | 0 | 90 | 93.0, 93.0 |
| A fifth as long | 0 | 90 | 93.2, 93.2 |
| One row in 500 among 200 classes, in 256 numbers | 0 | 70 | 77.1, 77.0 |
| 50 rows, in 768 numbers | 0 | 31 | 66.9, 66.8 |

**What failed.** With the new feature in the trial model too, grades of a sum of 20 numbers were scaled, and failed
`test_lengths_that_tell_the_label_are_kept`. So the trial does without it. In two draws of 16 it then kept plain vectors by
chance, which found 0 and 48% of the rare class. Giving plain vectors the feature too raised the 0 only to 8, and took the grades
under 90%. So an embedding now stays plain only if that is better by 3.5 standard errors, and not by 2.

**The test.** The script of this name, and `test_a_rare_class_is_told_by_its_length_among_uneven_ones`.

**The cost.** The folder is of version 8, and the compact file of version 7. Where lengths say nothing, top-1 moved by −0.5 to +0.2
on five sets. Such a model no longer ignores a query's length: queries that were normalised, unlike the training rows, lost 1 to 12
points, and they count as unusual vectors. A model that does not scale lost 42.
