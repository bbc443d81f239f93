"""Labels are ids from an encoder that is fitted each week. A new category sorts 30th of 300, and
shifts the later ids by one, in a week whose export has lost most of its rows. The test set
has about seven rows of each class.

Right: the gate does not pass the far worse model, as it does not if the ids stay (the control)."""

from gate_bed import judge_shift

judge_shift(first_shifted=30, new_rows=900, test_rows=2000)
