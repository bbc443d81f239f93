# A large float or a decimal comma gave other test rows in CSV

**How it showed.** It was found by reading. A seller that is a float above 2^53, or that pandas writes as `101,0`, was hashed
otherwise from CSV than from Parquet, so a model could be judged on rows that it had learnt.

**Cause.** Such a cell was read as an id, which keeps every digit and its comma.

**Fix.** `standard_value` gives both the spelling of the other format. See [cell-values.md](../cell-values.md).

**Test.** `test_every_road_gives_the_same` and `test_a_row_without_a_value_is_never_a_test_row`.

**Cost.** Such values fall otherwise in a new model's split. Against an earlier model, fewer rows are left to judge by.

**Found by:** a developer who looked for the mistake of `rows-without-a-seller-become-test-rows` elsewhere.
