# equal-fingerprints-read-cells-differently

**How it showed.** Commit e5a49b2c and a later build trained on one CSV file of months, and gave one fingerprint. On the same rows in
Parquet, with pandas' periods, their top-1 was 0.184 and 1.000. Quoted lines of raw text did the same.

**Found by:** a tester of the fixes.

**The cause.** Whether a query's cells were decoded depended on the key `decoded_cells`, which no fingerprint covers.

**The fix.** That key now says how the training rows were read. For queries, `Catalogue::raw_forms` looks at what the model
contains. A column of periods stays ordinals if the model's labels or terms for it are all integers, or if its bins are beyond any
date. Years stay ordinals if the highest is under 300. A text keeps its quoting if over a tenth of the character n-grams with a quote
have two in a row. A label is always unquoted, and its class is found under either name.

**Not chosen.** With the key in the fingerprint, either saved models or all new ones would have had another fingerprint.

**The tests.** `a_period_in_a_query_is_read_by_what_the_model_contains` and
`the_quotes_of_a_query_are_read_by_what_the_model_contains`.

**The cost.** The first query looks through the character n-grams once. A saved model that has few doubled quotes now reads quoted
lines without them. A cluster's validation during training has no terms at hand, and
always decodes, which differs only if the job trains on plain integers and is validated on periods.

**A new bug.** Judging new models by their quotes too made one misread its own training file, if its texts often had `""`, as
source code does. A tester of this fix measured a top-1 of 0.54 to 0.85, where CSV gave 1.0. Only a model without the key is now
judged so, and the test is `a_new_model_whose_texts_have_doubled_quotes_reads_its_own_file_as_training_did`. So a saved model
that learnt such texts from CSV keeps a TSV query's quoting, as it always did, and a new one with its fingerprint does not.

**What stays open.** The bins of a number column cannot tell business days from days: 13,350 is a business day of 2021, or a day of
2006. Taking the reading that is nearer to the bins would misread a new model's later dates. So there the key still decides, and
saved models answer as they did. Ordinals of hours or less that are all under 110,000 look like days too, and are taken for days.
This is `saved-model-misreads-business-days`. The key also decides which quoted rows were held out of a saved model's training.

**Later.** Judging new models' columns by their contents [made one misread its own periods](new-model-misreads-its-own-periods.md).
They are now judged more narrowly.
