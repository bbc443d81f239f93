"""A new category shifts the last 45 of 300 ids by one, in a week whose export has lost most of its
rows. The test set has about four rows of each class."""

from gate_bed import judge_shift

judge_shift(first_shifted=255, new_rows=900, test_rows=1200)
