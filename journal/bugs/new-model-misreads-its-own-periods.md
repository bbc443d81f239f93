# new-model-misreads-its-own-periods

**How it showed.** A number column of pandas' hourly periods had 9999-12-31 in 1% of its rows. The model's top-1 on its own Parquet
file was 0.254, and 1.000 on the same rows in CSV. A text column of months with many gaps did the like.

**Found by:** a tester of the clients.

**The cause.** [An earlier fix](equal-fingerprints-read-cells-differently.md) guessed from every model's contents whether it had
learnt periods as ordinals, and took any number beyond the year 2262 for one.

**The fix.** Only a model without the key `decoded_cells` has its columns judged so. Labels still are in any model, because the
estimator trains on their ordinals.

**The tests.** `a_new_model_reads_its_own_periods_as_training_did_however_late_they_are` and
`test_an_open_end_does_not_make_a_model_misread_its_own_periods`. The test of a model that was trained on ordinals now has them only
as labels, since what it demanded of the columns was the cause.

**The cost.** A new model that was trained on a column of plain integers is given a query's periods as dates, and not as ordinals.
An earlier model with the same fingerprint is given the ordinals. Labels that are yearly periods, all before the year 300, still
pass for ordinals, as the estimator's do.

**Seen too.** A yearly period before the year 1000 is the category `100` in Parquet, where pandas wrote `0100` to CSV. That spelling
was left alone, because saved models have it.
