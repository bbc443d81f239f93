# enum-labels-are-merged

**How it showed.** `y` was a list of three members of a `(str, Enum)`. The model had the two classes `Category.GAR` and
`Category.MUG`, and `score` said 1.0.

**Found by:** a tester of the clients.

**The cause.** numpy sizes an array of strings by each value's length, but fills it from `str(value)`.

**The fix.** Each string in a list of labels is first made a plain one, so the label is the member's value, as it is in a table.

**The test.** `test_a_member_of_an_enumeration_of_strings_is_the_label_of_its_value`.

**A new bug.** The keys of `class_weight` and an array of objects still gave the members' names, so such a job was refused. A tester of
the fix found that. They now give the values too, and the same test shows it. So do a `deque` and other sequences, which a second tester found.

**The cost.** A saved model that has the members' names refuses them in `evaluate` and in a warm start, until they are given as
`str(member)`. It predicts as it did.
