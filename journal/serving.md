# Serving: one small file, stored by feature

**The problem.** A model's folder is arranged by class block, for training and audits. A server wants
one file that opens at once and that reads only the weights of a row's own features. The targets: no
larger than one napkinXC tree, at most 0.1 points of top-1 lost, open in under 100 ms, batches at least
as fast as the tree, and a p99 of 2 ms for one row over HTTP on `many`.

**Every time below was taken on a busy machine**, with a load average of 65 to 122 on 32 cores.
`benches/serving.py` repeats the measurements.

## The file

Each feature has a list of 8-bit weights with one unit. A list is sparse (3 bytes a weight) until one
class in six is in it, and then dense (1 byte a class). Every class is scored, so a probability is a
true softmax. A label tree or a shortlist of class blocks would score fewer, but its answers would be
approximate in a second way. Neither was built, because plain scoring was already faster than napkinXC.

Weights are pruned by a share of `‖W‖²` and not by a fixed size, because a fixed size would empty a model
that has a small `C`. Columns that are out of scale are measured in their rescaled units, and the error
at a column's centre goes into the intercept.

Top-1 and size at a9b8a45, by `--prune`:

| Data | Folder | 0 | **0.002** | 0.01 | 0.03 | 0.1 |
|---|---|---|---|---|---|---|
| WordNet | 54.60 | 54.66, 5.0 MiB | 54.67, 4.7 | 54.69, 4.1 | 54.75, 3.3 | 54.53, 2.0 |
| places | 46.30 | 46.32, 30.4 | 46.31, 28.6 | 46.29, 25.2 | 46.28, 19.3 | 46.01, 11.6 |
| catalogue | 77.19 | 77.19, 24.2 | 77.19, 22.7 | 77.19, 19.6 | 77.17, 16.1 | 77.23, 9.7 |
| `many` | 88.74 | 88.74, 205 | 88.74, 195 | 88.74, 175 | 88.72, 143 | 88.70, 89 |
| long-rows | 81.92 | 81.91, 18.2 | 81.94, 17.8 | 81.91, 17.0 | 81.90, 15.6 | 81.53, 13.6 |
| lopsided | 65.53 | 65.56, 2.5 | 65.53, 2.4 | 65.38, 2.1 | 65.33, 1.7 | 64.61, 1.2 |
| uneven-scaled | 61.91 | 61.89, 4.5 | 61.90, 4.3 | 61.91, 3.7 | 61.91, 2.9 | 61.91, 1.9 |
| dense | 24.33 | 24.31, 0.4 | the same | the same | the same | the same |

Two guesses at the default were wrong. The first, 0.05, lost a point on the dense places model of
655cc66. The second, 0.01, lost 0.15 points on lopsided. Size has room to spare, so the default is 0.002.

## Against one napkinXC tree

Four cores each, best of five. Our times include parsing the rows; napkinXC is handed a matrix.

| | WordNet | places | `many` |
|---|---|---|---|
| Our file, and the tree | 4.9 MB, 10.5 MB | 30 MB, 69 MB | 205 MB, 606 MB |
| Top-1 | 54.7, 52.3 | 46.3, 43.8 | 88.7, 78.7 |
| The tree's rows a second | 59,400 | 27,500 | 5,000 |
| `predict`, as a multiple of that | 5.3 | 3.8 | 3.0 |
| Batches over HTTP | 7.1 | 4.4 | 3.1 |
| Starting `predict` and answering one row | 6 ms | 15 ms | 97 ms |

The `many` column was taken at a load of 122. An earlier model of 185 MB, at a load of 65, gave
multiples of 5.1 and 4.0, and 37 ms. Opening checks the whole checksum, so its time grows with the file.
Most of a row's time on `many` goes to reading the dense lists of about 500 common features from memory.

## Single rows beside batches

Requests of up to four rows have their own threads, and the batches' threads have a higher nice value.
The guess was that this would be enough. It was not, probably because Linux lets a running thread finish
its time slice, whatever its nice value. So since 5b42cb6 the threads for connections and single rows
ask for a slice of 0.5 ms, which lets them take a core sooner on Linux 6.12 and later.

One row's p99 on `many`, with four cores for the server and bursts of 3,000 requests a second. The table
has every run during which the machine was at least half idle. Each had 1,600 to 2,500 requests.

| | Alone | While batches keep every core busy |
|---|---|---|
| A higher nice value only | 0.95, 0.98, 1.47 ms | 7.9 ms |
| **With short slices too** | 0.83, 1.05 ms | 3.5, 3.7, 4.5 ms |
| With `SCHED_IDLE` for the batches too, set by hand | 0.90, 1.12 ms | 2.6, 2.8, 2.9 ms, at 40 to 49% idle |

In the other runs, other processes gave a p99 of 2 to 14 ms with no batches at all, and 43 ms at a load
of 122. So the target of 2 ms is met for single rows, and **missed beside batches that fill every core**.
`SCHED_IDLE` was left out: it did not reach the target either, and would starve the batches beside any
other busy process. Keeping a core free of batches was not tried.

## Other decisions

- **`serve` copies the file, and the other commands map it.** `cp` over a mapped file kills its reader
  with SIGBUS, and that is how many people would deploy a model.
- **`--explain` only calls `score`,** with one probe for each feature. So it works for a folder, a
  compact file and a cluster's job with no new request, at the cost of many more rows to score.
- **`submit --validation` is scored by a node, after the last epoch.** Scoring in the client would have
  needed it to stay connected through a sweep. Scoring each epoch would compete with training for
  memory. One node fetches the whole model for each 3 MiB of rows, which will be slow for a large model
  with many held-out rows. That was not measured.
