# small-classes-join-the-texts-of-the-large-ones

**How it showed.** With five large classes and 300 small ones, two texts were joined, and top-1 was 76 to 81% against 89 to 90% apart.

**Found by:** a tester of the learner.

**The cause.** The contest's sample gives every class the same room, so the small classes decided for the large ones.

**The fix.** No job joins its texts unasked. `--join-text` stays.

**The test.** `texts_stay_apart_even_if_they_share_their_words`.

**The cost.** Tables that gained from joining need the option. See [the journal](../removed-guesses.md).
