# Renamed and merged labels

Models were matched by label. After a change of the taxonomy, whichever model had other names than the test rows lost every
row of those classes, so the gate's verdict depended on the week that the test rows came from. A warm start forgot the classes.

## Where the map applies

| Option | Why not, or why |
|---|---|
| To the old model only, or the parent only | The user must know which rows have which names, and a table in mid-migration has both |
| To the rows only | The old model's answers stay wrong |
| **To every label, in rows and models alike** | One rule, and `train` with a map gives the bits of `train` on renamed rows |

The last needs a map that can be applied twice without harm. So no new name may also be an old one. `a,b` with `b,c` could be
two weeks' renames, or a shift in one week, and a row that says `b` cannot tell us which. Such a map is refused.

## Merged classes

A model's answer is its best class, renamed. Adding the merged probabilities first would sometimes give a better answer, but
not one that `predict` gives, and the thresholds of `coverage` would no longer be those of `--min-probability`. The log-loss does
add them, or a merge would count against the old model. A scorer returns one true class's score for a query, so a row is scored
again for each further class of its label. That keeps merges out of the scorers and out of the cluster's messages.

A warm start takes the weights of a merged class's largest member. A sum of exponentials is not linear in the features, so no
weights are exact, and the members may lie in different class blocks. We did not measure a mean of the members against this.

## Limit

The map travels among the reading options, so it is in the submission's record, which may have 1 MiB. Labels that stay take no room.

## A map that does nothing, and one that is forgotten

A map whose old names are all gone is not a mistake, since teams keep one file for years. So `evaluate` and `compare` refuse a map only if
no model has any of its names, old or new, or if its only matches differ in capitals or spaces. Training only warns, because a warm start
inherits its map and could not drop it. Training sees labels after the map, so it misses a misspelt old name whose new name exists.

A tester found that the gate went blind a week after a rename. The new model had no map, so the old one was scored against names that it
lacked, and nearly anything passed. `compare` now applies the old model's map and then the new one's.

Training now refuses too. The reader notes whether it renamed any row, which tells a misspelt old name from one that is gone. Only the pairs that the
user gave must match. The first version checked a warm start's whole map, so that the inherited pairs hid a wrong file.

## Exact rules of release 0.11.0

- A model's answers are those of `predict`, renamed, and the log-loss adds the probabilities of merged classes.
- If it keeps its parent, a merged class begins from its largest member.
- Unless you give it a map, `compare` judges the new model by the labels that it answers, even those that the old model's map has
  retired.
- On a cluster, a map must be under 1 MiB.
