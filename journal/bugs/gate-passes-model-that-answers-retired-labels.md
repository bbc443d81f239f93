# The gate passed a model that answered retired labels

**How it showed.** A week after a rename, `compare` reported a top-1 of 96% for a model that was right for 62%, and passed it.

**Cause.** Both models' maps were joined, and the result renamed the new model's own classes too.

**Fix.** A pair of the old model's map is dropped if the new model has that class. If the rows have such a label too, and the new
model lacks its new name, the map was either forgotten or undone, and the gate says that it cannot tell. An existing test demanded
the old behaviour, and was replaced.

**Test.** `test_the_old_models_map_renames_rows_but_not_the_new_models_answers` and
`test_a_merge_that_is_undone_is_not_made_again`.

**Cost.** To undo a rename, give its reverse in a map.

**Found by:** a tester.
