# short-warm-start-spoils-a-noisy-table

**How it showed.** With 1 to 8% of new rows, a table of a few categories ended up to 7 points under its own parent.

**Found by:** the developers, in a sweep of warm starts.

**The cause.** A row counts as new if its class lacks weights for most of its features, and those in under 128 rows then get a large step. But in a
noisy table many old rows are like that, because a category's other rows have outvoted them.

**The fix.** A feature gets that step only if it is too rare to be in the class by chance: it must be in fewer rows than one over the class's share.

| Top-1, with 3% added to 20,000 rows, from one run | Cold | Warm, before | Now |
|---|---|---|---|
| Two categories, ten classes | 39.1 | 35.5 | 39.3 |
| Six categories, two classes | 77.5 | 73.1 | 77.7 |
| `wordnet-topics` | 70.2 | 70.2 | 70.1 |
| `sections` | 73.4 | 73.2 | 73.4 |

**The test.** `test_a_few_new_rows_do_not_spoil_a_noisy_table`.

**The cost.** In a large class, fewer of a new row's features get the large step.
