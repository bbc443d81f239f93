# new-model-misreads-its-own-periods

**How it showed.** A number column of pandas' hourly periods had 9999-12-31 in 1% of its rows. The model's top-1 on its own Parquet
file was 0.254, and 1.000 on the same rows in CSV. A text column of months with many gaps did the like.

**Found by:** a tester of the clients.

**The cause.** [An earlier fix](equal-fingerprints-read-cells-differently.md) guessed from every model's contents whether it had
learnt periods as ordinals, and took any number beyond the year 2262 for one.

**The fix.** A model with the key `decoded_cells` is given ordinals only where it has what decoded periods cannot look like: labels
or categories that are integers, or a number column whose *lowest* bin is beyond any date.

**A first attempt** judged only such a model's labels. A tester of the fix showed that a saved model that had been trained on ordinals
as plain integers then fell from a top-1 of 1.0 to 0.33 on periods.

**The tests.** `a_new_model_reads_its_own_periods_as_training_did_however_late_they_are` and
`test_an_open_end_does_not_make_a_model_misread_its_own_periods`. `test_a_model_that_has_the_ordinals_of_periods_is_given_those` no
longer demands ordinals for a number of years, since that was one of the causes.

**The cost.** Such a model that was trained on plain ordinals in a text column, or on those of years as a number, is now given a
query's periods as dates, even if commit 5f82b141 saved it. Labels and categories that are years, all before 300, still pass for
ordinals, as the estimator's labels must.

**What remains.** A second tester showed that ordinals of hours with one value under 110,000 are given dates too, and that periods which are
all after 2271 pass for ordinals. Each of the three rules that were tried misreads some case, because two models with the same contents can
have had either form. Recording the form would give CSV and Parquet different fingerprints. `test_periods_and_ordinals_look_alike` shows
these cases, and is expected to fail.

**Seen too.** A yearly period before the year 1000 is the category `100` in Parquet, where pandas wrote `0100` to CSV. That spelling
was left alone, because saved models have it.
