# Large float ids got other digits

**How it showed.** The 32-bit id 1073741824 was written as 1073741800.

**Cause.** An id took the standard spelling, which has a float's shortest digits and then zeros.

**Fix.** A whole float of either width is written with its exact digits. Features keep the standard spelling.

**Test.** `test_a_whole_float_is_the_same_number_as_an_id`.

**Cost.** None.

**Found by:** a tester.
