# A short answer from S3 dropped rows

**How it showed.** A store that sent half of a range gave a model of half the rows, with status 0.

**Cause.** The next request started where the last was meant to end.

**Fix.** `Download` counts the bytes that have arrived, and starts each request there. Three answers in a row that bring
nothing are an error.

**Test.** `the_rest_of_a_short_answer_is_asked_for` and `a_store_that_sends_nothing_is_an_error`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
