# parent-with-ordinals-is-refused

**How it showed.** Commit e5a49b2c trained on a Parquet file with pandas' periods. A warm start from that model on the same file was
refused, because it had "none of the data's labels", or none of its features.

**Found by:** a tester of the fixes.

**The cause.** The child has `2021-03` where the parent has `614`.

**The fix.** If none of the labels, or none of a column's categories, matches as it is, the parent's integers are spelt as periods.
The frequency that gives the most matches is used. `compare` takes the two spellings for one label too.

**The test.** `a_parent_that_has_ordinals_passes_on_its_classes_and_categories`.

**The cost.** The words of a period that was read as a *text* column are not matched, so a parent that has no other feature can still
be refused. One word has become several, which other periods share, so no weight has a counterpart. This is
`parent-with-ordinals-as-text-is-refused`.

**A new bug.** A new parent with the labels 0 to 59 was accepted for a child with 2000 to 2020, as years. A tester of this fix found
that. Only a parent of an earlier build is now tried as periods, which `the_integer_labels_of_a_new_parent_are_not_taken_for_periods`
shows. Such a parent's true integers can still be taken for years, if none of them is one of the child's.
