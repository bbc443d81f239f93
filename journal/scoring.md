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
folder, from dense blocks and from packed blocks merged in a random order, and compares bytes.
It found one real difference: an infinite value times a *stored* zero is NaN, while a *missing* row
adds nothing. Such values are now ignored.

## Speed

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

## Rows of zeros are not stored

A shard lists the features that it has rows for. The share of rows stored:

| Data | Features | Epochs | Stored |
|---|---|---|---|
| WordNet, words | 38,980 | 10 | 70% |
| WordNet, words and pairs | 168,986 | 10 | 63% |
| `synth`, 300,000 rows of 13, 2,000 classes | 609,072 | 3 | 18% |

We expected far less on WordNet. Sampled updates touch a rare feature in many blocks, and after ten
epochs most of its rows are tiny but not zero. Dropping them would change the fingerprint, so it
would have to be part of the recipe. The format pays off where features are many and rare, and
costs one `u32` a row where they are not.
