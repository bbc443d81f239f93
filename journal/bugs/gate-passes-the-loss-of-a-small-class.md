# The gate passed the loss of a small class

**How it showed.** A class with 40 right answers was gone. The gate stopped that with 100 test rows in each other class, and passed it with 500.

**Cause.** A class with under a tenth of the mean label's rows was exempt.

**Fix.** The exemption is deleted. Ten right answers and the sign test already rule out luck.

**Test.** `a_large_class_that_is_lost_fails_the_gate_although_no_mean_shows_it`.

**Cost.** A retired class must leave the test rows, however small it is.

**Found by:** a tester of the promises.
