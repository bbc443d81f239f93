# The gate handicapped the model that had the map

**How it showed.** A model that was trained with a merge was shown at 70.7% where it had 95.6%, and one of 94.2% without the map
passed.

**Cause.** A new model that answers a merged class was taken to have undone the merge. Its map may as well have been forgotten.

**Fix.** The rows are also counted as if the old map still held. If the new model is worse that way, the gate cannot tell,
unless it is given a map. Refusing every such pair of models would stop each week that undoes a merge.

**Test.** The case of this name in `tests/bugs`, and `test_a_forgotten_merge_lets_no_worse_model_pass`.

**Cost.** Four more counts for each label in a comparison's record. The second reading has no log-loss.

**Found by:** a tester.

**It is still open.** That fix compares only top-1. With recipe 9 the case's fall is from 95.5% to 94.4%, and the gate passes it, although it
stops the same model when it is given the map. The next thing to try is to run the gate's whole verdict under the old map.
