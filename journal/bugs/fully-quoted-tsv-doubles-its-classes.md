# fully-quoted-tsv-doubles-its-classes

**How it showed.** Arrow's TSV file, in which every string is quoted, had 3 classes, and 6 once it was split in two.

**Found by:** a tester of the clients.

**The cause.** The quoted header made the first part a table. The other was raw text, which kept needless quotes.

**The fix.** A quoted label loses its quotes, and then so does a quoted text. Only the label decides its own name, also in a table whose
line has a stray quote. A label `"mugs"` of a saved model is matched with `mugs` in queries, warm starts and `compare`.

**Not chosen.** To remove the quotes only if both fields have them would make one label two classes, according to its texts.

**The tests.** `fully_quoted_lines_mean_the_same_in_a_file_without_the_header` and
`a_saved_model_that_has_needless_quotes_keeps_them_and_passes_its_classes_on`.

**The cost.** Raw text whose labels are in quotes gives another model than before, and its labels `x` and `"x"` are one class, as they
are in a table. A new catalogue has the key `decoded_fields`, so earlier builds refuse it. A model without the key reads its training
rows as before. It reads queries as before only if it has a label in quotes, so only then can it differ from a new model with the same
fingerprint.

**What stays open.** See [tsv-quotes-look-like-plain-text](tsv-quotes-look-like-plain-text.md).
