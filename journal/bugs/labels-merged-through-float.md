# Different numbers became one label

**How it showed.** `3E-401`, `3E-402` and `0` were one class, and so were two timestamps with 20 digits.

**Cause.** Every fraction was rewritten through a 64-bit float.

**Fix.** A value is rewritten only if printing the float, in its shortest form or with as many digits, gives the same
digits. So numpy's `1.100000000000000089e+00` still means `1.1`. A new catalogue says `exact_numbers` in its options,
and one without that key rounds as before. No model of recipe 5 or later may lack it.

**Test.** `labels_and_categories_that_are_different_numbers_stay_apart` and
`a_model_that_was_trained_on_rounded_numbers_still_rounds_them`.

**Cost.** A label or a category with over 15 digits is printed twice to check it.

**Later.** `compare` refused an earlier model beside a new one if they read a long label differently
(`a_model_that_rounds_long_numbers_can_be_compared_with_one_that_does_not`). Ids of doubles and of nanoseconds were rounded
as values are (`test_an_id_keeps_all_its_digits`).

**Found by:** the review of commit 6c4962e that made the list of known bugs.
