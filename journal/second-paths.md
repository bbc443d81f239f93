# Which second paths in the kernel and the readers pay for themselves

The `kernel` and `data` crates had several places where one job was done in two ways. Each was either merged or
measured. None of the changes may alter a model's bits, and none did.

Instructions were counted with Cachegrind, for all of `rotamax train` on one thread. It runs the AVX2 kernel. CPU
seconds are medians of alternated runs with AVX-512. The machine was overloaded, so single runs differed by a quarter.
`wordnet` is read with `--ngrams 2`, `maintainers` with `--ngrams 1 --char-ngrams 2-4`, and the table is 200,000 rows
from `synth --listings`.

## Merged

The last commit that had these second paths is f215a54.

| What there was | What there is now |
|---|---|
| The kernel chose its instructions itself, except for the next normalizers, which used `pulp` | They use the kernel's own dispatcher, and the kernel no longer depends on `pulp` |
| `algorithm` wrapped the kernel's example block in a second type that only passed calls on | There is one type, `Examples` |
| Rows came through two traits, one for files and one for files or matrices, each with its own type of position. A reader had three constructors | A matrix is one more `Decoder`, and `PieceReader` opens every source |
| Parquet's pages were limited by a node's memory or, without one, by the longest line. The program never used the second | Only the first is left, with the fixed limit of 256 MiB |
| Scaling a hash to a range was written four times, and the search for runs of equal weights twice | Each is written once, in the kernel |

| Millions of instructions | a2085fb | f2833be | With `--exact`, a2085fb | With `--exact`, f2833be |
|---|---|---|---|---|
| `wordnet` | 12,380 | 12,370 | 12,392 | 12,382 |
| `maintainers` | 20,770 | 20,752 | 12,492 | 12,474 |
| The table | 12,073 | 12,056 | 9,615 | 9,600 |
| 50,000 rows of LIBSVM | 4,048 | 4,048 | 2,307 | 2,308 |

The runs have four epochs, or one with `--exact`.

## Kept

Both experiments were changes of a line or two to f2833be, and were not committed.

**The full weight table.** A job that scores every row keeps a row of weights for every feature, and so looks nothing
up. We tried the sparse table in its place, adding each batch's features before the batch is scored. That gives the same
bits, and would remove `FullSlots` and a branch from most methods of `WeightTable`. But it is about twice as slow.

| With `--exact` | Full table | Sparse table |
|---|---|---|
| `wordnet`, one epoch, millions of instructions | 12,382 | 26,041 |
| `maintainers`, the same | 12,474 | 23,786 |
| The table, the same | 9,600 | 14,254 |
| `wordnet`, two epochs, CPU seconds of 7 runs | 2.54 | 5.10 |

**The fast path for short fractions.** `fast-float2` parses decimals ([reading.md](reading.md)), but LIBSVM's values
such as `0.0914` take a path of 15 lines before it (be1bfaf). Without that path, four epochs on 50,000 such rows took
4,335 million instructions in place of 4,048. One epoch on 200,000 rows took 0.877 CPU seconds in place of 0.845, over
25 runs.

Three other candidates had been measured before, and stay: the AVX-512 kernel beside the AVX2 one
([stage-cost.md](stage-cost.md)), the few lines that `train` keeps above the one spill store
([validation.md](validation.md)), and a sample beside the declared bounds ([admission.md](admission.md)).
