# Negative and unsigned ids failed a scoring job

**How it showed.** With −1 in one file and an id above 2^63 in another, `predict --shared` failed, where one machine wrote text.

**Cause.** All parts took the greatest type that any had found, which cannot hold a negative id.

**Fix.** Each part also says whether it has one, and the column is then text.

**Test.** `negative_ids_beside_unsigned_ones_become_text`.

**Cost.** None is known.

**Found by:** a tester.
