# parent-of-strings-refuses-raw-text-files

**How it showed.** A warm start on `label<TAB>text` lines was refused for lack of a column `label`, if its parent had
been trained on a list of strings.

**The cause.** Python named the columns of the list's temporary table, and the child inherited them as a user's choice.

**The fix.** Those are the default columns, so they are no longer named.

**The test.** `test_a_model_of_strings_can_start_a_job_on_raw_text_files`, in `python/tests/test_tables.py`.

**The cost.** None. Models that were saved earlier, or trained with `sample_weight`, still name their columns.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
