# table-of-2000-numbers-takes-minutes

**How it showed.** A table of 2,000 numbers and 2,000 rows had not been trained after 69 processor seconds, where 100 columns took 1.7.

**Found by:** a tester of the known faults.

**The cause.** Each column's bins, scale and trend searched every sampled row from its start, so the time grew with the square of the columns.

**The fix.** The search starts where the column should be. 1,000 columns had taken 51 s, and 2,000 now take 39, with the same model. That is 1.4 times the cost of a cell
of 100 columns.

**The test.** `a_groups_terms_are_found_however_unevenly_the_groups_are_filled` checks the search. No test times it, because that takes a minute.

**The cost.** None. The correlations between the columns still take a tenth of the time, and grow with their square.
