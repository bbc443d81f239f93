# A list of exclusions with a second column excluded nothing

**How it showed.** 396 of 2,000 rows got a retired class, with status 0.

**Cause.** Each line was taken for a label that the model had lost, which gave only a warning.

**Fix.** A list that matches no label is refused, and so is an unknown line of which a cell is a class. A server keeps a list that has suited an earlier model, so it does not stay behind when the last of those classes is retired.

**Test.** `test_a_list_of_exclusions_that_is_misread_is_refused` in `python/tests/test_store_weeks.py`.

**Cost.** `predict` refuses a list that has outlived all its classes.

**Found by:** a tester.
