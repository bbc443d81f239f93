# two-words-with-one-key-make-row-order-count

**How it showed.** Rows with `fjhndpjnjncclhej` and `kmncgnbnpfjbhhbj` gave one fingerprint forwards and another backwards, and an audit failed the honest model.

**Found by:** [arithmetic](../row-order.md), which gave about one job in 1,000 at full size. A tester found the two words by search.

**The cause.** Ingest knew a term only by a 64-bit key. Two terms with one key became one feature, with the name of the first that was read.

**The fix.** A term also has a *check* of 16 more bits, which the chunks' dictionaries and the shards compare. The two words are now two features. For words and
their runs the check is a part of the product that the key folds, so it takes no further multiplication of the text. The keys are unchanged, because earlier parents' samples of rows are made from them.

By the same arithmetic, the chance is now about one job in 65 million. It is not zero: only comparing the names would make it so, and every chunk would then have to send all its names to the shards.
Another hash of 64 bits would have mended these two words and left the chance as it was.

**The tests.** The script of this name, and `test_terms_with_one_key_stay_apart`, which also has pairs of words, several files and rows that differ in nothing else.

**The cost.** An entry of a term list takes 15 bytes, up from 13, and a category or a run of characters is hashed twice. The time was not measured.
