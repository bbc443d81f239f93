# tiny-decimal-is-two-labels

**How it showed.** A decimal label was `0.00000010` from Parquet, and `0.0000001` from a frame.

**Found by:** a tester of the clients.

**The cause.** A label keeps the zeros that end a fraction. But Python writes a decimal under a millionth as `1.0E-7`, which is
also how Java writes a float, so it is read as a float.

**The fix.** A label under a millionth loses those zeros in every format. A model without `decoded_cells` in its catalogue keeps
them, and finds its class under either name.

**The test.** `a_tiny_decimal_is_one_label_with_or_without_an_exponent`.

**The cost.** `0.0000001` and `0.00000010` cannot be two classes.
