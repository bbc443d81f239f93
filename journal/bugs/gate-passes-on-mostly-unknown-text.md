# The gate passed on text that was nearly all unknown

**How it showed.** With identifiers in the place of the test text, `compare --fail-if-worse` passed a model that was always
wrong.

**Cause.** A row counted as evidence if a model knew any of its features, and some runs of characters always are known.

**Options.** A limit on the share of unseen values would refuse valid rows, such as those with new dates or many part
numbers. It would also miss known words that say nothing, and labels that have slipped against their rows.

**Fix.** `ChanceTest` compares the probability that a model gives to the rows' labels with what it would give to shuffled
labels. Probabilities also work where one class is nearly always the answer. If neither model beats chance by four standard
deviations, and a column is unlike the training data, the comparison fails. Without such a column it may be a fair
comparison of two poor models. It then gives a warning and only the gate fails, and only on enough rows to be sure.
The first version also refused rows of one label, on which nothing can beat chance. There a model need only be mostly right.

**Test.** `the_gate_does_not_pass_on_rows_that_no_model_understands` and
`rows_on_which_both_models_only_guess_give_no_verdict`.

**Cost.** The gate does not pass one useless model in the place of another. If other columns still tell the classes
apart, a column of unknown text gives only its warning.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
