# long-documents-lose-their-word-counts

**How it showed.** Documents of 1,000 words got a top-1 of 22 to 24%, where `--terms plain` had 55 to 65%.

**Found by:** a tester of the learner.

**The cause.** `fine` counts a term once, and the contest that should have chosen `plain` saw only each text's first KiB.

**The fix.** If the sample cuts over an eighth of the rows short, the terms are `plain`, unless `early` clearly beats that.

**The test.** `texts_that_the_sample_cuts_short_keep_the_counts_of_their_words`.

**The cost.** Long texts that gain from `fine` need that option. See [the journal](../removed-guesses.md).
