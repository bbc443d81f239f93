# spikes-in-a-useful-tiny-column-give-extreme-scores

**How it showed.** A useful column of about 1e-6 was 0.5 in one test row of 1,000. Log-loss rose from 0.63 to 466. If
three training rows had such a value too, the column was not learnt, and a warm start that inherited it lost 10 points.

**The cause.** The column needs a large weight, and the model was linear in it. scikit-learn's optimum gives the same
scores, with or without standardising, or else ignores the column. [Lowering the factor](unsampled-spikes-give-extreme-scores.md)
had only chosen the second evil.

**The fix.** Ingest gives each tiny column *limits*, and a job clamps the column's values to them. `Schedule::index` does
so for training, and `Catalogue::number` for every prediction, so no form of the model needs code of its own. A column
that is tiny and clearly useful without its spikes is also measured without them, if they are up to about 2% of it.

- `--exact` promises scikit-learn's model, so it has no limits, and takes the factor that the spikes allow. Example blocks
  are therefore stored unclamped, and both kinds of job can share them. The model's own catalogue says whether it clamps.
- Training values are clamped only in a clearly useful column with spikes, because in any other they may mark a rare
  class. Limits also leave room for rows that are long as a whole.
- A warm start does not inherit a column if it lacks the parent's limit and would see weights over 100 times as large as
  the others. They go into the intercepts, at the column's centre, and the first loss is that of a parent without them.
  The same is done if the child lacks the column, or its range lies wholly outside the parent's.
  [That was not enough](changed-column-wrecks-a-warm-start.md).
- A row that lacks a column has a zero there, which is a spike for a latitude. Such a row is given the nearer limit.

Limits at 16 times the usual value were tried first. Beside tf-idf that was so far out that log-loss still rose from 0.46
to 0.79. They are now at 8 times the column's spread, or twice as far out as the sample's ordinary values.

The first version inherited all weights, which gave a child with 3% of spikes a log-loss of 383. It also left empty rows
unclamped in predictions alone, dropped the spikes of more columns than may exclude zero, and merged two classes that
differed only in the size of their spikes. Such spikes are now recognised in the sample, and kept.

**The tests.** `spikes_in_a_useful_tiny_column_do_no_harm` and the six after it, in
`crates/local/tests/local/known_truth.rs`. `test_a_cluster_clamps_and_measures_as_one_machine_does` covers a cluster,
`export`, `compact` and `tune`, and `test_numpy_alone_clamps_as_the_model_does` Python and the documented reader.

**The cost.** Data with a tiny column gets another fingerprint, and a program that reads the weights must apply the limits.
Commit e5a49b2c cannot open such a model. A schedule is now stored with a list of limits after it. One without that list
is *early*, and `audit` checks its model by that commit's rules (`models_of_an_early_build_of_this_recipe_pass`). The node
folder's marker is `revision.4`. A column in which 5% of the values are large is still not learnt at its small scale.

The model no longer follows a tiny column far beyond its training values, even where that would be right. If the test rows'
values had 10 times the spread, top-1 fell from 86.8 to 84.9, and with 50 times from 95.6 to 82.8. A warm start on rows of a
narrow range clamps to that range, which cost 2 points on rows of the parent's range. A clamped value still counts as a
large one, so rows that lack a latitude are answered too surely.

[Recipe 5](../recipe-5.md#limits-rows-of-length-1-and-floating-sums) has the measurements.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
