# Repeats and label maps in a store

**Problem.** The store's log held under 1,897 rival calls, but testers found over twenty faults in what was inferred from it. Three ways led to a
rolled-back or twice-learnt week going live, and each changed the fingerprint by which a repeat was known: a later label map, an upgrade, and a parent that was the week's own model.

## A repeat

Ingest sums a hash of each row's cells, weight and label, before any map or filter. The catalogue keeps the sum outside the fingerprint. A promotion's entry records it,
with hashes of the options and the renames that the store did not have. These were decided by reasoning, except where a test is named:

| Question | Choice | Why not otherwise |
|---|---|---|
| Which hash of the rows | One of the cells | The hash of the terms changes with `--features-from` and with the recipe. The data's hash covers mapped labels, and with added rows the parent's features. |
| Epochs and terms | They count only under the same recipe, parent and label map | A model does not say whether they were given or chosen. With those three equal, another fingerprint proves another job. For the live week, the same number of classes does in place of the map. |
| Which maps count | For a rolled-back week only its own, and for the live one all up to it | A late map of an earlier week must not undo a roll-back, but it should reach the live model. |
| An earlier release's entry | The rows of each class, from the copy | Closing the week would stop corrected labels. In doubt a rolled-back week stays out, and the live one may be replaced. |
| No `--week` | Only rolled-back models and added rows count | A warm start on the same rows may be meant to improve the model. |

**What failed.** A job adds the new names of its skipped labels to its options, and I first left out only the newest of them. The drawn year then revived week 22, whose skipped label had been renamed twice. The request now keeps labels by name, and compares their newest names.

A tester then broke the first version in ten ways. Three were jobs that differed in something which no hash covered, or only in what they had chosen. Two came from taking doubt about an earlier release's rows for a repeat without a week's name.

## What a renamed label means

The plan was to pass every label that a user names through the map. That is wrong for a merge. With `Beakers,Cups`, a list of retired classes would exclude every cup, and
`--skip-label unsorted` with `unsorted,Other` would drop the class `Other`, where the gate could not see it. A map does not say which of its lines are merges.

So an entry records which of its map's labels were classes, and a parent or a judged model shows the same by its own classes. Where nothing shows it, the command asks. A branch and a weight simply pass
through the map, since neither can remove a class.

## Cost

The hash made no difference that could be measured. These are the median and the range of five alternate runs of `train --threads 4` on an idle AMD EPYC, and the fingerprints were equal:

| Seconds of ingest | Before | After |
|---|---|---|
| 3 million listings | 1.77 (1.62 to 1.84) | 1.74 (1.64 to 1.78) |
| 2 million rows of numbered features | 1.32 (1.26 to 1.44) | 1.39 (1.27 to 1.48) |

**Not done.** A week of added rows cannot be repeated once a later map merges two of its classes. It ends with status 2 in training, and changes nothing.
Once a later map is recorded, a rolled-back week that differs only in its epochs or terms needs a new name. A skipped label that is merged into a class of that very week looks renamed, so the job skips that class, with a warning. A class that is added under the new name of an excluded branch is answered until the list has that name.
