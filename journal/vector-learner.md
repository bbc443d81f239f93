# Learning from vectors

Release 0.3.0 trained an embedding as numbered features, and scored every row against every class. With 384 numbers and
15,800 classes that took 486 processor seconds, where the text of the same rows took 12.

Figures are top-1 / log-loss / processor seconds, of one run each on a busy machine with VNNI. Times vary by about a
quarter. `benches/learner/vectors.py` repeats most of them. The embeddings are all-MiniLM-L6-v2's. *Words* is WordNet's
synonyms as text, with an embedding of the definitions. *Lines* is 224,000 of Linux's lines in 7,124 files. *E5* is Words
with e5-small-v2, on which nothing was tuned.

| | Text | The vector | Both | Text, in 0.3.0 |
|---|---|---|---|---|
| WordNet | 58.5 / 1.99 / 15 | 51.5 / 2.14 / 5.9 | 60.8 / 1.72 / 25 | 16 s |
| Words | 27.7 / 4.62 / 4.8 | 51.3 / 2.21 / 5.8 | 55.9 / 1.94 / 11 | 5.5 s |
| E5 | As Words | 53.4 / 2.06 / 6.3 | 58.0 / 1.80 / 13 | 5.5 s |
| Places | 46.3 / 4.12 / 9.4 | 36.1 / 4.93 / 12 | 48.7 / 3.85 / 24 | 12 s |
| Lines | 56.2 / 2.97 / 21 | 47.1 / 3.52 / 13 | 56.9 / 2.85 / 36 | 35 s |
| 400,000 whole listings | 70.7 / 1.41 / 92 | 71.7 / 1.35 / 5.7 | 83.3 / 1.02 / 82 | |

On Places' vector, 0.3.0 gives 35.2 / 5.12 / 486, and the best of four settings of Adam 35.8 / 5.45 / 205.

## Apart, and then blended

The vectors are a softmax model of their own, in the same class blocks and laps. A row has a second normalizer, and
held-out rows have 64 more, which measure 32 blends in one epoch. So no message and no task had to change.

[The other design](vector-learner-stacked.patch) stacks the vector into the sparse row. We whitened it beforehand:

| | Length 0.5 | Length 1 | Length 2 | Blended |
|---|---|---|---|---|
| WordNet | 61.3 / 1.74 / 46 | 61.1 / 1.73 / 56 | 58.1 / 1.92 / 67 | 60.8 / 1.72 / 25 |
| Words | 49.1 / 2.39 / 46 | 55.3 / 2.05 / 44 | 56.4 / 2.05 / 46 | 55.9 / 1.94 / 11 |

At its best length stacking has half a point more of top-1. But that length differs by data set and takes a job for each
try, and the log-loss is worse. Its times are those of sparse tiles, which 8-bit products would have cut.

- Scaling each part by its own temperature doubled the weight of a useless one. They now share one correction.
- Taking off the whole repeated prior let shuffled text earn a weight of 0.33, and cost 0.7 points. Half of it gave 0.10
  and 0.4 points. A part that gains under 1% is now left out. A shuffled vector beside Words gives 27.6 / 4.61.
- One order of the classes must serve both. With shuffled text, the text's order gave 49.3, a mixed one 49.9 and the
  vectors' 50.5. With a shuffled vector they gave 27.3, 27.3 and 26.5. So probes choose one of the two.

## Screening by class

Each class lists the blocks nearest to its mean. Lists for each row would need blocks that are close in the vectors'
space, which an order by text does not give, and 64 bytes a row. In a prototype, with 32 listed and 32 drawn blocks:

| Top-1 | Every block | Lists by row | Lists by class | 64 drawn |
|---|---|---|---|---|
| Lines | 46.7 | 46.6 | 46.3 | 46.2 |
| Places | 34.6 | 34.2 | 34.0 | 33.3 |

| Top-1 in rotamax | Places | Lines | Places merged at random into 5,000 | Made up, 5,000 classes of 5,000 rows |
|---|---|---|---|---|
| Screened | 36.07 | 47.15 | 24.44 | 67.48 |
| Not screened | 36.40 | 47.28 | 24.66 | 67.42 |

On the last, 12 blocks of each kind in place of 32 gave 67.03, so large classes get no fewer.

## The tile

A core can make 358 billion 8-bit products a second. Whole epochs make 159 billion with 1,600 classes, whose rows are
read in order, and 75 to 103 when screened, where they wait for memory. Spreading the prefetches over the product, with a
faster fold of the whitening, gained 4 to 10%. Cutting the loop over a group's rows in three gained nothing that we could measure.

AVX2 takes three times as long as VNNI. A second, idle machine had about that speed, and made 37 billion. We did not record
its instruction set. There, 300,000 made-up rows in 16,000
classes took 50 to 60 s on one thread for a top-1 of 35.1. Release 0.3.0 took 1,223 to 1,382 s for 22.2, and Adam 416 s for 34.7.
A tenth of the classes took 45 to 55 s.

## What else was tried

- **A start from the classes' means** needs a pass for its normalizers. In the prototype, it and three epochs gave 45.6 on
  Lines and 33.7 on Places. Six epochs from zero gave 47.0 and 36.0. It was not built.
- **Rows of length 1** gained 0.2 points on WordNet, but the model would not be linear.
- **Shrinking the covariance** by 0.1 cost 1.8 points on made-up rows, and gained under 0.2 on real ones.
- **Damping** a batch at 4 in place of 8 cost 3.5 points on Places, and at 24 gained 0.5 there and lost 0.2 on WordNet.
- **Split laps** with the usual step lost 6 points at 1,000 rows a part, because their parts are averaged.
- **A dense matrix** as vectors gives 51.4 / 2.15 / 8.6 on WordNet, against 49.0 / 2.28 / 48. No rule for scaling columns
  could go: sparse data, narrow matrices, a given `C` and `--exact` need them all.

## Release 0.6.0

These are single runs on a very busy machine with only AVX2. [The blend](vector-blend.md) has its own entry.

**Narrow numbers.** Rows now have 6 bits and weights 7, so AVX2 adds four products in 16 bits: 2.5 instructions for 32
multiply-adds, and not 4. With a rougher `exp` for screened rows and a faster scan of the chosen ones, which were not timed apart,
WordNet's vector went from 12.3 to 8.4 processor seconds, and Places' from 37 to 26. Each lost 0.25 points of top-1 at the same log-loss.
Halving the rows' precision again cost 0.13, and the weights' or the updates' nothing. So most of the loss may come from the dead
dimensions below, which changed in the same build. The screened tile makes 66 billion products a second, of 157 at the nominal clock.

**Fewer blocks for large classes.** Top-1 / processor seconds of the vector alone, in three epochs:

| Near and drawn blocks | 32 each | 16 | 8 |
|---|---|---|---|
| 100,000 classes of 80 rows | 68.15 / 161 | 67.65 / 111 | 67.22 / 82 |
| 16,000 classes of 1,250 rows | 90.14 / 278 | | 90.05 / 136 |
| 4,000 classes of 1,500 rows | 73.74 / 63 | | 73.66 / 34 |

So the number falls from 32 at 128 rows a class to 8 at 2,048. Many large classes at once were not measured.
A block now also scores only an eighth of a huge near class, whose neighbours had the most rows to score. That gave 90.04 / 129.

**A huge class spoilt its split lap.** On 8 million whole listings, the vector alone had a top-1 of 48, and 68 without split laps. One tiny class
won over a quarter of all rows. It shared the huge class's updates in every part, and the parts' changes were added up because it had few rows.
Counting it as large gave 68.15. Not sharing updates in split laps did as well.

**Flaws of real embeddings.** MiniLM has three dead dimensions, which the basis magnified: queries rounded to 16-bit floats lost 3 points,
and noise of 1e-4 lost all. Spreads now have a floor. Zeros that stood for no photograph made text with a vector no better than text, 28.2.
As missing vectors they give 43.4. With each row three times, the held-out rows had been learnt: log-loss 4.59. Held out by content, they give 2.92.

Not taken: sampling updates below 0.1 saved a tenth of the time for up to 0.07 points. A total step of 4 gained 0.1 points on large classes
and lost 0.6 of macro recall.

## Still open

- Vectors of very uneven length are learnt badly.
- A warm start notices a new embedding model only by its means and spreads. After a fine-tuned one it ended 1.7 points under its parent.
