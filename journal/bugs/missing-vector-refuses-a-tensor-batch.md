# A missing vector refused a batch of tensors

**How it showed.** One vector that was all NaN got the whole batch status 400.

**Cause.** Each NaN became a null inside the vector.

**Fix.** A vector of nothing but NaN is a null itself.

**Test.** `test_every_interface_gives_a_row_the_same_answer`.

**Cost.** None.

**Found by:** a tester.
