# rare-vector-is-left-out

**How it showed.** A decisive vector that one row in 200 had gave 70% on such rows, against 99% alone.

**Found by:** a tester.

**The cause.** A part had to lower the loss of all held-out rows by 1%, and about ten of those had the vector.

**The fix.** A part must lower only the loss of its own share of the rows by that much. Up to 128 of the rows that have a rare
vector are held out, and the column's step follows its own rows. Top-1 on them is now 98%.

**The test.** `test_a_vector_that_few_rows_have_is_judged_on_those`.

**The cost.** Up to an eighth of the rows with a rare vector are learnt only late.
