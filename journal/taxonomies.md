# Finding a row's deepest likely ancestor

**Problem.** An unsure row should get the deepest ancestor whose classes together pass the threshold. That is a sum over thousands of classes, but a
model, and above all a cluster's job, returns only a row's best few.

**Options.**

- *Sum by ancestor where the weights are.* It would change the scoring loops, the protocol and the nodes' memory accounts. Not built.
- *Fetch every class's score.* A job would send over half a megabyte for each row. Not built.
- *Ask again for more of the best classes, until the rest cannot matter.* It uses only `Scorer::score`, so a folder and a job give the same answer. Chosen.

The first version assumed that any ancestor might own all the probability that it had not seen, so many rows went on to all 80,000 classes. The list of
best classes was also kept by insertion, which is quadratic. 100,000 listings took 473 s, against 3 s without a taxonomy. Two changes mended that before it was committed (2db02e0):

- An ancestor's unseen classes can each have no more than the last class seen. That settles most rows at 512 or 4,096 classes.
- A list of over 128 best classes is sorted once for each score table.

CPU seconds for 10,000 rows, with loading the model:

| Model | No threshold | 0.9 | 0.5 |
|---|---|---|---|
| Made-up listings, 80,000 classes: 13% and 5% of the rows are unsure | 3.4 | 10.3 | 7.6 |
| Kernel source lines by file path, 12,277 classes: 94% and 78% are unsure | 0.5 | 11.0 | 28.4 |

So an unsure row costs 1 to 9 ms. If that ever matters, build the first option.

One mistake reached the main branch. To save time, the other classes' probabilities were scaled from the best one's. That became wrong when the recipe began to compress the best
class's odds, so they are now scaled from the second.

Any ancestor may win, not only those above the best class. If the best class has 0.3 and another department has 0.7 in all, that department is the more useful answer.

## Exact rules of release 0.11.0

- `predict --min-probability P` gives an unsure row the deepest ancestor whose classes together reach `P`, and the likeliest if
  several are as deep. That need not be an ancestor of the best class. Its probability may be up to 0.001 too low, and the search
  can take milliseconds.
