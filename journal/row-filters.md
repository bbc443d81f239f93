# Using a table as it is

## The problem

A team's table holds rows that must not be learnt (`unclassified`), and has no separate test file. Its answers have rules too:
a listing stays in its department, and retired categories are never given. Each needed a copy of the table, or a step after
`predict` that could only choose among the top few classes.

## Rows: `--skip-label` and `--test-split`

Both are reading options, and are applied in the one place through which every format's rows pass (`PieceReader`). So nodes,
buckets and Python needed nothing of their own, and the model is the one that a file of the remaining rows gives.

| Question | Options | Choice |
|---|---|---|
| Which values are test rows? | A seeded draw; a hash of the value | A hash with a fixed seed, of the value's standard spelling. A seller stays on its side in every week and format, and `seller:50` is within `seller:10`. |
| Does `evaluate` inherit the split? | Always; never, with a warning; a refusal | A refusal, unless the split or `none` is given. With "always", a separate test file would silently lose 49 rows in 50, and the gate its power. With the warning, which was built first, a script that forgot the option judged both models on their training rows and ended with 0. The model records its split, but nothing records whether a later table has its rows, so the user is asked. |
| A model, or a warm start's parent, that lacks the split? | A warning; a refusal | A refusal. With the warning that was built first, the gate passed a model that had learnt the test rows, and a warm start silently showed 87% for a true 35%. |
| Does `--validation` take the split? | Never; if it is a training file; always | Always. "Never" was built first, and showed 82% for 35% on the table itself. A copy of the table cannot be recognised, and a separate file only loses rows. |
| Does it inherit the skipped labels? | | Yes. The model cannot answer them, so they would only count as errors. |
| Two models that skipped different labels? | Each its own; the union | The union, since rows are compared in pairs. |
| A skipped row that cannot be read? | A bad row; left out | Left out, if its label could be read. |

A row without a value in the split's column is trained on. Otherwise all such rows would land on one side by the luck of one hash.

## A warm start and `--label-names`

The names are one more file of the data, and no model keeps them. So a warm start that was not given them dropped every class that had only a name, and said nothing.

| Option | Why not |
|---|---|
| Remember the file's path | The file may have changed or be on no node, and a model's folder would depend on where it was trained. |
| Keep the names in the model | The model's format, its archive and the nodes' ingest would each need one more part. Not built. |
| Keep the parent's classes that have no rows | With `replace`, a retired class would then never go. |
| Record that the model had names, and refuse (chosen) | |

`--new-rows add` keeps its parent's classes, so it needs no names, and passes the record on. A file that gives no name is refused too.

## Answers: `--within-column` and `--exclude`

| Option | Exact? | Why not |
|---|---|---|
| Filter the top k | No | The best class of a branch is often not among them, and the probabilities do not add up. |
| Ask again with a larger k | The label only | Several rounds for the slowest rows, and still no sum over the branch. |
| A mask in the scoring core (chosen) | Yes | |

A query carries a bit set, which rows of one branch share, and which a request to a node holds once. A class outside it gets
the score of a padding column before anything is summed, so the order of all sums, and with it the bits on any cluster, stay as
they were. A compact file's 16-bit estimate is not used for such a row.

A branch that the model lacks gets no label. Answering from the whole taxonomy would break the user's rule silently, and an
error would stop a whole job for one new department.

The cost, for 150,000 rows of 6 words and 4,000 classes, in CPU seconds of a debug build on a busy machine, three runs in turn:

| | Runs |
|---|---|
| No restriction | 3.1, 2.5, 2.3 |
| `--exclude`, one class in 7 | 4.1, 3.8, 3.7 |
| `--within-column`, 20 branches | 4.2, 4.2, 4.0 |

That is about 2 ns for each row and class, and nothing for a row without a restriction. Not tried: keeping the mask in the
order of a table's columns, and skipping blocks without an allowed class, which would make a branch faster than the whole.
