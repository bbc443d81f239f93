# A failed week lost its renames

**How it showed.** The gate stopped the week of a rename. A week later the same bad export passed, and the served top-1 fell from
96% to 81%.

**Cause.** Only the rejected model had the map. Without it the served model got every renamed row wrong, and the gate judged it
so.

**Fix.** The script keeps every week's map before it trains, and gives them all as `--earlier-label-map`. Joining them in the
shell would need a CSV parser and a second copy of the rules. The gate also judges the old model as if each class that the new one
lacks had been renamed to the label that most of its answers have, and cannot tell if that changes the verdict.

**Test.** `test_a_year_of_drawn_weeks_serves_by_plain_accuracy` and `test_a_rename_without_a_map_lets_no_worse_model_pass`.

**Cost.** A new option, the folder `renames`, and one more count for each label in a comparison's tally. A retired name that comes
back needs a pair such as `Cups,Cups`.

**Found by:** a tester.
