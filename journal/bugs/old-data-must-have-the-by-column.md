# `--old-data` had to have the column of `--by`

**How it showed.** `compare --old-data old.csv --by brand` ended with 2 if only the test rows had `brand`. No release had this.

**Cause.** The old model's reader was given those columns, so that a row which only it can read had a segment.

**Fix.** That change is undone. The refusal of plain use was worse than the gap that it closed.

**Test.** `test_a_row_that_one_model_cannot_read_is_wrong_for_it`.

**Cost.** Such a row was in no segment, until [another fix](row-that-only-the-old-model-reads-is-in-no-segment.md).

**Found by:** a tester of the gate's fixes.
