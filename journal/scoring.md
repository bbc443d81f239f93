# Scoring: the same bits from any split of the classes

**The problem.** A probability needs `Σ exp(s)` over all class blocks, and on a cluster their shares
arrive in any order and any grouping. The usual running maximum rescales the sum, which rounds
differently in each order.

| Option | Why not |
|---|---|
| Send every block's `(max, sum)` and add them in order | 2,500 pairs a row at 80,000 classes, where a node could send one |
| Find the maximum first, then add in fixed point | Two rounds, and the weights are read twice |
| One fixed point, as training's mass has | That is relative to last epoch's normalizer. A query has none |
| **Bands of 32, each with an exact integer sum; keep the top two** | Chosen: one round, 40 bytes a row, any finite score |

Only the last was built (`scoring/exp_sum.rs`). A property test scores the same queries from a
folder, from tables of any number of blocks and from streamed blocks merged in a random order, and compares bytes.
It found one real difference: an infinite value times a *stored* zero is NaN, while a *missing* row
adds nothing. Such values are now ignored.

## Speed with dense blocks

`evaluate` of 100,000 rows of 40 non-zeros on 8,000 classes, 8 threads, on a busy machine (load 20 to
76). The bits were the same in every row of the table.

| Version | CPU seconds |
|---|---|
| Plain loops in a closure given to `pulp` (f4a8632) | 226 |
| The same loops in a `WithSimd` struct (not kept) | 81, 82, 83 |
| Explicit vectors, and the next row's weights prefetched (83f1f08) | 15.8, 16.1, 15.1 |

Two wrong guesses. The first was that `#[inline(always)]` on a closure puts it inside the function
that has AVX2. It went through a `call_once` shim, and every multiply-add became a call into libm:
right answers, so only `perf` showed it. The second was that the compiler would vectorise a loop of
known length. It unrolled it first, and then made a mixture of scalar code and shuffles.

With `--memory 128MiB` the 1.1 GB model streams from disk for each batch. At f4a8632 that peaked at
104 MiB, and took no longer than with everything in memory.

## Sparse blocks

**The problem.** A class block is now a byte string that can only be read from the front, and most of
its weights are zero. The model of `many` has 74 million weights in 2,500 blocks. As dense `f32` rows,
its stored rows would take several gigabytes, and each query would look each of its features up 2,500 times.

**What was built** (b1f644a, `scoring/table.rs`). When a model is first used, runs of up to 128 blocks
are copied into a *score table*, which is arranged by feature. A feature with weights for a quarter of
the table's classes is a dense row, and any other is a list of (column, weight). A query adds its
features' rows to one array of scores that fits the first-level cache. A weight of zero changes no score,
and the exponentials are still summed block by block, so the grouping changes no bit. One table for the
whole model was not tried: it could not be built in parallel as simply, nor streamed under a memory cap.

All figures below are from a very busy machine (load 35 to 90 on 32 cores), on 8 threads.

| Case | Result |
|---|---|
| `evaluate` of `many`, 100,000 rows | 8.8 s and 40 CPU seconds, in 671 MiB (949650e) |
| The same with `--memory 128MiB` | 16 s and 51 CPU seconds, in 102 MiB (before debeef9) |
| One WordNet row from Python, median and 99th percentile | 47 and 109 µs; with `--exact`, 101 and 186 µs (949650e) |

The profile of `many` is mostly waits for memory. Fetching a feature's position one query earlier than its
weights, a table look-up for each block's `exp`, and AVX-512 together took 20,000 rows from 2.4 and 2.8 s
to 1.8 and 1.9 s (c7ddfee). Later pairs of runs showed less, so the gain is between none and 30%.

Two guesses were wrong.

- We expected the general loop to serve dense models too. It did not. These are user CPU seconds to evaluate
  WordNet's training rows, taking turns with 655cc66 on its own model:

  | Version | 655cc66 | This version, same model | This version, an `--exact` model |
  |---|---|---|---|
  | The general loop, one table for each dense block (c7ddfee) | 2.8 to 3.0 | 4.0 to 4.5 | 3.8 to 4.1 |
  | Every row of such a table dense, and its scores in registers (debeef9) | 2.0 to 2.2 | 1.7 to 1.8 | 1.7 to 1.8 |

- We expected one row from Python to be quick once scoring it took 11 µs. It took 1 ms, nearly all of it to start
  the thread that lets Ctrl-C through. A small call on a loaded model now runs on the caller's thread.
