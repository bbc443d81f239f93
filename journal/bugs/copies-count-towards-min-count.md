# copies-count-towards-min-count

**How it showed.** With three copies of every row, `--min-count 2` dropped nothing, not even serial numbers.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** The shards count the rows that have a term, and cannot tell which of them are copies.

**The fix.** They do know how many copies each row has. A given `--min-count` is multiplied by the copies that every row has. So a term
is dropped only if it is certainly in too few distinct rows. Data of under 256 distinct rows is left alone, since it would lose all its useful terms.

**What failed.** We tried the exact rule, by taking the words of only one distinct row out of 20,000 rows of `wordnet-words`. Cells have top-1 and log-loss, from one run.

| Training rows | Test rows | Every copy counts | Distinct rows count |
|---|---|---|---|
| Three copies of each | Others | 16.1, 6.13 | 14.5, 6.11 |
| One to six copies | Others | 14.9, 6.23 | 13.6, 6.17 |
| 60,000 draws by popularity | Further draws | 85.7, 1.02 | 56.8, 2.93 |

It gains no top-1 even after a join, and ruins a log of queries. So the default still counts every copy, and a given count goes by the fewest.
The rest is the known issue `uneven-copies-count-towards-min-count`.

**The tests.** The script of this name, and `test_copies_of_a_few_rows_keep_their_terms`.

**The cost.** The first line of the table, for those who give the option. Such a job is refused for its size only later, because a sample
no longer shows which terms are kept. With `--data-of`, `--min-count 2` still passes for the default, and the stored terms apply.
