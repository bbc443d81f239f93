# A compact file spoilt a model of correlated vectors

**How it showed.** On curves whose level varies 100 times as much as their detail, top-1 was 85.5% from the folder and 72.8% from
the compact file.

**Cause.** Each weight was rounded to a byte on its own. The weights must cancel along the strong directions, which magnified the
errors.

**Fix.** A vector's weights keep 16 bits, which the score tables had room for already. The same file now gives 85.5%.

**Test.** `test_a_compact_file_keeps_weights_that_must_cancel`.

**Cost.** Version 6 of the compact file. With 300 classes and a vector of 384 numbers, it grew from 127,148 to 242,648 bytes.

**Found by:** a tester.
