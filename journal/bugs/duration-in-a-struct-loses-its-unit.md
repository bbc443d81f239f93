# duration-in-a-struct-loses-its-unit

**How it showed.** A model of a duration in a struct of Parquet had a top-1 of 1.00 on its own file, and 0.23 on the same rows in another
unit or in CSV.

**Found by:** a tester of the clients.

**The cause.** Units were looked for only in the top level of Arrow's schema.

**The fix.** The fields of structs are searched too, for durations and periods.

**The test.** `a_duration_or_period_in_a_struct_has_its_unit_except_for_an_earlier_model`.

**The cost.** Such a file gives another model than before. A saved model has learnt the integers, so one without the key `decoded_fields`
still gets them, and answers as it did. Its child learns the column anew.

**A new bug.** A warm start from such a model was refused if that field was its label or its only category, as a tester of the fix
found. Periods are now matched with their ordinals, as in a column of their own. The test is
`a_parent_that_has_the_ordinals_of_a_struct_passes_on_its_classes_and_categories`. For a duration it is still refused, and so is
`compare` if the duration is the label, because the parent does not know its integers' unit.

**What stays open.** A saved model that was trained on CSV gets the integers too. Its bins cannot decide, as they do for
[periods](equal-fingerprints-read-cells-differently.md), because 60 may be seconds that were read as integers, or days. This is
`saved-model-reads-a-struct-as-integers`.
