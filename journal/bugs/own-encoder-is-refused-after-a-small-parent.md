# own-encoder-is-refused-after-a-small-parent

**How it showed.** Six of ten additions to a weak parent of 200 rows were refused, because its weights did not suit the vectors.

**Found by:** a tester of the known faults.

**The cause.** Such a parent has too few rows to fit a calibration. Its weights are mostly noise at full size, which does harm with any encoder.

**The fix.** A column is not checked if the parent's schedule records both facts: no calibration was fitted, and chance explains over half of the variance of its classes'
means.

**The test.** `test_rows_from_its_own_encoder_can_be_added_to_a_small_weak_parent`.

**The cost.** Another encoder's rows can be added to such a parent, which had next to nothing to lose.
