# The gate handicapped the model that had the map

**How it showed.** A model that was trained with a merge was shown at 70.7% where it had 95.6%, and one of 94.2% without the map
passed.

**Cause.** A new model that answers a merged class was taken to have undone the merge. Its map may as well have been forgotten.

**First attempt.** The right answers were also counted as if the old map still held. That reading had no log-loss, so the gate passed a
fall from 95.5% to 94.4% which it stopped when it was given the map. It was also skipped whenever any map was given, even one that
said nothing about the merge.

**Fix.** If a comparison leaves out renames of the old model's map, all its counts are made a second time with them, from the same
pass over the rows. The one function that gives the verdict judges both. A model that is worse only in the second reading gets
"cannot tell", and the report shows that reading's top-1. Only a pair such as `Cups,Cups` switches the second reading off.
The weekly script gives `compare` the maps that it trains with, so a merge that it undoes is judged by plain accuracy.

**Not chosen.** Refusing every such pair of models would stop each week that undoes a merge. Storing the `Cups,Cups` pairs in the model
would count a spreadsheet's unchanged labels towards the cluster's limit of 1 MiB on a map.

**Test.** The case of this name in `tests/bugs`, `test_a_forgotten_merge_is_judged_as_if_its_map_were_given` and
`test_a_year_with_forgotten_and_undone_merges_is_judged_by_the_true_categories`.

**Cost.** In such a comparison the counts take twice the memory, and a row of a merged label is scored once more for each class of its
merge, as it is when the map is given. The counts' form in the protocol has changed.

**Found by:** a tester.
