# warm-start-of-another-size-keeps-the-temperature

**How it showed.** A child of 600 rows of a noisy table, from a parent of 25,000, was 31 points too sure. Its log-loss was 2.78, against 2.13 cold. Children with six times their parents' rows were from 12 points too unsure
to 10 too sure, with up to 7% more log-loss than cold starts.

**Found by:** a tester's lead, and a comparison of warm starts with cold ones on eight kinds of data.

**The cause.** A warm start kept its parent's temperature, which suits only data of about that size. It held no rows out, because the parent may have learnt them.

**The fix.** A child with at most half its parent's rows holds some out. Rows that the parent has learnt can only make the model look too unsure, so the fit may lower the scores and never raises them. That log-loss is now 2.13.
A child with three times the rows needs larger scores as often as smaller ones, so it starts cold. The limit was eight times.

**The tests.** `test_a_small_child_of_a_large_parent_is_not_too_sure` and `test_a_child_with_six_times_the_rows_is_as_sure_as_a_cold_start`.
`test_a_small_child_is_not_flattered_by_rows_that_its_parent_has_learnt` guards against the opposite.

**The cost.** A child of four times as many rows, all new, loses what its parent knew: up to 0.8 points of top-1. One with twice the rows is still up to 8 points too unsure, at up to 1.5% more log-loss.
