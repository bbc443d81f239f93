# A missed week in dated folders replaced a later one

**How it showed.** `2027/01/2027-01-30` replaced the model of `2027/02/2027-02-06`.

**Cause.** Names had an order only from their last year on. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** Any year before the first difference gives an order, unless the name has a date that ends with its year.

**Test.** `a_week_was_missed_only_between_two_neighbours_of_its_own_form`.

**Found by:** a tester of the store's fixes.
