# light-rows-spoil-the-others

**How it showed.** With 15% of a table's rows at weight 0.0001, top-1 was 39.2%, against 48.5% in 0.6.0. Recipe 9 caused it.

**Found by:** a tester of that recipe's fixes.

**The cause.** The tenth percentile of the weights counted as one copy, so the other 85% of the rows got hundreds of steps each.

**What a sweep showed.** We tried seven units on six data sets, with 18 kinds of weights. With two weights, the best unit is one
of them, and those between are the worst. The heavy one is best while enough rows have it: a fifth in tables and small sets of
vectors, a twentieth with a hundred rows for each of the model's weights, and over half in text.

**The fix.** The data records a histogram of its weights. The *typical* weight is that of a row that is drawn by its weight, once
those that are too few to teach the model alone have lost their excess. Rows under a 128th of it have no say in the unit. A class
[has a say](a-few-light-classes-are-never-answered.md) down to a 4,096th, because no other rows can teach it. The unit may now exceed the mean, which weightless rows lower.

| Top-1 before and after, from one run | A table | Text | 4,000 vectors | 20 dense columns |
|---|---|---|---|---|
| 15% at 0.0001 | 36.6, 46.5 | 65.5, 65.9 | 60.5, 65.9 | 54.0, 53.9 |
| 50% at 0.0001 | 38.2, 44.4 | 64.8, 62.2 | 56.1, 63.1 | 53.9, 54.0 |
| 95% at 0.0001 | 38.0, 38.0 | 65.3, 65.3 | 56.2, 56.2 | 43.1, 51.6 |
| 80% at 0 | 37.9, 39.5 | 55.2, 55.3 | 50.8, 55.3 | 52.5, 53.2 |
| Log-normal, of spread 2 | 40.8, 40.4 | 65.8, 65.8 | 58.7, 58.7 | 51.2, 52.0 |
| Log-normal, of spread 4 | 38.0, 37.0 | 64.4, 63.7 | 56.1, 51.4 | 36.4, 40.5 |
| Logarithms even from −20 to 0 | 37.7, 38.5 | 64.0, 61.8 | 58.1, 52.3 | 40.6, 53.7 |

**The test.** The script of this name, and `test_nearly_weightless_rows_do_not_spoil_the_others`.

**The cost.** Where tiny weights were on sound rows that the model needed, it now learns less from them, as the table shows. Rows
at a hundredth still count as before: with half of the vectors at 0.01, top-1 is 58.9, and with those at 0 it is 63.0. A histogram
cannot tell them from light rows that alone teach some features.
