# enum-labels-are-merged

**How it showed.** `y` was a list of three members of a `(str, Enum)`. The model had the two classes `Category.GAR` and
`Category.MUG`, and `score` said 1.0.

**Found by:** a tester of the clients.

**The cause.** numpy sizes an array of strings by each value's length, but fills it from `str(value)`.

**The fix.** Each string in a list of labels is first made a plain one, so the label is the member's value, as it is in a table.

**The test.** `test_a_member_of_an_enumeration_of_strings_is_the_label_of_its_value`.

**The cost.** A model that was trained on such a list has other class names than a new one. Beside a matrix, an array of objects
still gives the members' whole names, which merge nothing and which saved models have.
