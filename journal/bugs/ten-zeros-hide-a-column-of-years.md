# ten-zeros-hide-a-column-of-years

**How it showed.** Ten of 10,000 rows without a year took top-1 from 86% to 51%.

**Found by:** a tester.

**The cause.** The zeros made up nearly all of the column's spread, so the real years hardly differed once it was scaled. Spikes
were left out only in tiny columns.

**The fix.** If a column's zeros lie beyond any limit of its values, the sample's labels decide whether it says more without them.
A zero then counts as the column's middle. Any column that says more without its spikes is clamped, whatever its size. Top-1 is
now 86.5%.

**The test.** `test_rows_without_a_year_do_not_hide_the_others_years`.

**The cost.** A limit can now mark zero as missing, so the folder is of version 7 and the compact file of version 6. Such a model
cannot learn from the absence itself. It applies to at most 16 columns, which half of the rows or more must have.
