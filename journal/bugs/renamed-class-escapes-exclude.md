# A renamed class escaped `--exclude`

**How it showed.** After a week's rename, a running server gave the excluded class to 181 of 208 rows. `--within-column` with a former name gave no label.

**Cause.** Labels were looked up only by the model's present names.

**Fix.** A store records which of a map's labels were classes, so a list follows a rename and not a merge. Elsewhere a former name is refused. A branch that has no class is looked up through the model's map. See [the decision](../repeats-and-label-maps.md).

**Test.** `test_an_excluded_label_follows_a_rename_and_not_a_merge` in `python/tests/test_store_weeks.py`. Also `test_a_branch_may_have_its_former_name`.

**Found by:** a tester.
