# warm-start-keeps-another-encoders-weights

**How it showed.** With new rows from another standardised encoder, top-1 was 50% warm and 62.5% cold.

**Found by:** a tester.

**The cause.** Only the columns' means and spreads were compared.

**The fix.** A schedule keeps a sketch of the classes' means, in 256 numbers. If the child's agrees with it by under half of what
their signals lead one to expect, the column counts as new.

**The test.** `test_another_encoder_is_noticed_in_new_rows`.

**The cost.** A KiB for each vector column. Parents of earlier releases and matrices have no sketch.
