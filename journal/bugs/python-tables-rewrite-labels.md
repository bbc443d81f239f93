# python-tables-rewrite-labels

**How it showed.** With texts or a table in Python, the labels `a b` and `a`, a line break, `b` became one class. And a
feature column called `label` was refused if the labels were given as `y`.

**The cause.** The rows go through a temporary CSV file, in which every cell is put on one line, and `y` is `label`.

**The fix.** Such a label is refused, as it is in a matrix or a file. `y` gets a name that no feature has.

**The tests.** `test_a_label_of_texts_is_not_rewritten_to_fit_on_a_line` and
`test_a_feature_may_be_called_label_if_the_labels_are_given_apart`, in `python/tests/test_tables.py`.

**The cost.** One more pass over the labels.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
