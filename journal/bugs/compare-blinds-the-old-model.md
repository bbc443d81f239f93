# compare-blinds-the-old-model

**How it showed.** This week's vectoriser had its vocabulary cut, and the top-1 fell from 0.989 to 0.734. `compare` showed 0.729 and 0.734. With
two of five columns lost, a model that was 21 points worse was called `better`, and `--fail-if-worse` ended with status 0.

**Found by:** a tester of the clients.

**The cause.** The rows of a matrix or a file are numbered for the new model, so the old one was scored without whatever the new one had lost.
[An earlier fix](python-compare-hides-old-models-columns.md) covered only data frames, which can hold both models' columns.

**The fix.** The rows do not have those values, so no true figure exists. `compare` fails, and says what to give it, if the lost features had a
tenth of the old model's non-zeros, or if one was in half its rows. A verdict of `worse` stands, since the handicap can only hide one.

**A first attempt** counted only features of eight rows or more. A tester of it cut a vocabulary of real text, which removes just the rarer ones,
and a fall from 0.751 to 0.647 passed. Turnover goes both ways and a cut does not, so rare features now count as far as more are lost than
gained. That net share was at most 0.033 in valid weeks, and 0.155 to 0.33 in harmful cuts. At first any gain counted, and a second tester
hid a cut behind common pairs of words. Python also refuses a numpy array that is too narrow
for an old model without names.

**The tests.** `test_compare_does_not_pass_a_model_by_hiding_the_columns_that_it_has_lost`,
`test_compare_notices_that_a_vocabulary_has_lost_its_rare_words` and `test_compare_refuses_a_matrix_that_is_too_narrow_for_an_old_model_without_names`.

**The cost.** A comparison after a column was dropped on purpose needs a table, or two runs of `evaluate`. So does one after that much of the
vocabulary has really gone out of use, or after a week with half the rows or fewer.

**What remains.** A smaller loss looks like the usual turnover of words, and refusing it would refuse every vectoriser that is fitted again. That is
`compare-misses-a-few-lost-features`, whose test is expected to fail.

**A new bug.** A third tester added a footer of eight words to every new text, with pairs of words as features, and the valid comparison was refused.
The rare features that were gained are counted as a share of the new model's non-zeros, which the footer dilutes. Scaling that share by the two
models' non-zeros per row should mend it, but has not been built. The fix stays, because a refusal is better than passing a worse model. This is
`compare-refuses-a-week-with-new-common-words`, whose test is expected to fail.
