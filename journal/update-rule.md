# The update rule

Holding each example's normalizer still for an epoch makes the classes independent, which is what
lets laps run anywhere. The price is that gradients are computed against a stale denominator. The
question was which update loses least to ordinary softmax SGD.

All figures are on WordNet (from `benches/datasets`) with C = 30 and 10 epochs unless they say
otherwise, one run each. F is the training objective. 100 epochs reach 0.7790.

## The design's comparisons, repeated

`cargo run --release --example update_rules -- train.svm test.svm` runs each rule in a plain dense
form. Each row adds one change to the row above.

| Rule | F, step 4 | top-1 | F, step 16 | top-1 | Passes | Updates written |
|---|---|---|---|---|---|---|
| Softmax SGD (not separable) | 0.7834 | 53.05 | 0.7942 | 52.95 | 1 | all |
| The paper's | diverges | 34.83 | diverges | 4.65 | 2 | all |
| + gradients capped at 1 | 0.8586 | 52.02 | 3.8734 | 43.69 | 2 | all |
| + the true class against `R` | 0.7880 | 52.76 | 0.8073 | 52.74 | 2 | all |
| + one pass | 0.7890 | 52.86 | 0.8034 | 52.95 | 1 | all |
| **+ tiny updates sampled, τ = 0.03** | **0.7906** | **52.86** | 0.8059 | 52.82 | 1 | 3.9% |
| Tiny updates dropped instead, τ = 0.01 | 0.8540 | 50.57 | 0.8720 | 51.00 | 1 | 4.6% |

The design's order holds. **One pass against two:** exact normalizers gain 0.001 in F and nothing in
top-1, for twice the scoring and twice the traffic, so there is no second pass.

## Our own

These were made by changing constants in the real trainer at 42fac96. f4dc8d8 has the choices.

**τ** decides how many rows of a block stay zero, and so how large a model is.

| τ | 0.003 | 0.01 | **0.03** | 0.1 | 0.3 |
|---|---|---|---|---|---|
| F | 0.7906 | 0.7910 | 0.7922 | 0.7971 | 0.8120 |
| Rows that are not zero | 94% | 75% | 52% | 32% | 20% |

Top-1 stayed between 52.78 and 52.82 throughout. We took 0.03, not the design's 0.01.

**The intercepts' share** of the step, at τ = 0.03: 0.02 gave F = 0.7922, **0.05** 0.7905, 0.1 0.7907,
0.4 0.7958. That paid for the larger τ.

**The step's fall.** Linear gave 0.7910. The power 1.5 gave 0.7926, and the power 2 from step 8 gave 0.8103.

**The cap on a row's step** includes its weight. With `balanced`, caps of 16, 8 and 4 gave F = 0.7622,
0.7588 and 0.7549 (the second with the final intercept share); on raw counts (C = 1) they gave top-1 49.45, 49.5 and 49.29. We took twice the step, 8.

**Short jobs.** At step 4, jobs of 1, 2 and 3 epochs reached top-1 42.4, 50.0 and 52.7. At step 20/epochs,
at most 16, they reached 49.8, 52.8 and 53.3 (467e24d). But the same rule cost 0.7 points on a synthetic
catalogue with 500 rows a class (94.67 against 95.36, 2 epochs). So the extra step now fades out between
30 and 500 rows a class.

**The default C.** scikit-learn's 1 gives top-1 32.7 on tf-idf, where 10, 30 and 100 give 52.4, 52.9 and
53.3. On raw counts, 1 is about right. So the default is 30/q: 52.9 on tf-idf and 50.4 on counts.

**The normalizer is stored as `(ln R, R/Z)`**, not `(ln Z, ln R)`. One `exp` for each class then gives both
its mass and its gradient, and a row needs no `exp` of its own.

**L2** is applied for each row, as one multiplication of the block's factor. The step is limited so that a
lap shrinks the weights by at most e⁸. The factor then needs folding only at the end of a lap.

**The shuffle does not depend on the seed**, unlike the design's, so one stored data set serves every job.
Laps also start at the same place in every epoch. Neither shows: four seeds all gave F = 0.7905, with top-1
from 52.78 to 52.89, and the plain form above, with no lap starts at all, gave 0.7906.

## What does not work

**Columns of very uneven scale.** One log-normal "price" column, with a median of 7, took top-1 on a
split of WordNet from 50.9 to 11.8. It sets `q`, and the words then hardly move. A step for each feature
would mend it, but the L2 factor could no longer be one number. Recipe 2 [mends it](columns.md),
and the figures below are from before that.

**Long runs on small, dense, noisy data can end slightly off.** Against L-BFGS:

| Problem | L-BFGS | 100 epochs | 3,000 epochs |
|---|---|---|---|
| WordNet's rows in 21 classes | 0.9884 | 0.9890 | 0.9884 |
| Digits / 16 | 0.2220 | 0.2232 | 0.2221 |
| 20 overlapping Gaussian classes | 1.3367 | 1.3387 | 1.3442 |
| Iris, unscaled | 0.2018 | 0.2256 | 0.2036 |
| Wine, unscaled | 0.0527 | 0.4926 | 0.1534 |

The last two are ill-conditioned. The third gets worse with more epochs, and its `ln R` spreads from
−5 to 50. Our reading: adding one vector to every class's weights changes no probability, so only the
penalty pulls it back, and stale normalizers hold it wherever noise has pushed it. Removing it would take
a sum across class blocks. A smaller step helps: with `balanced` and 1,000 epochs, step 4 gave 1.9922 and
step 1 gave 1.9205, where L-BFGS gives 1.9189.

## Warm start

A parent has weights but no normalizers for this week's rows. So a warm start's first epoch runs with a
step of zero, and only measures them. It is an ordinary epoch, and a cluster needs no special phase for it.
From a parent trained on 90% of WordNet's rows (top-1 51.83), two further epochs reached 52.96.

## When a block outgrows the normalizer

Each wrong class's gradient used to be capped at 1 on its own. With few classes or a large step, several can reach the cap at once, and then a row pushes
down by far more than it pulls up. We tried four ways of using what the block itself has just measured. Each cell is the mean change in top-1 and in log-loss against
the cap. The losers were switches in a build for experiments, and were not committed.

| | 25 small tables | 15 sets of text and `synth` | 11 small sets at `--step 8` |
|---|---|---|---|
| Raise `R` to the block's own sum, and recompute `Z` from it | +0.3, −1.5% | +0.1, −0.8% | **−3.9, +58%** |
| Where that sum is over `R`, give the wrong classes the block's own softmax | +0.2, −2.0% | 0.0, −0.6% | +0.9, −13% |
| Divide by the wrong classes' sum where it is over 1 | +0.1, −1.5% | 0.0, −0.4% | +0.7, −10% |
| **The same, with the true class in the sum** (bdad449) | +0.2, −2.2% | 0.0, −0.6% | +0.8, −14% |

The first looked best until we raised the step. Its gradients can sum to zero, and our reading is that nothing then holds the scores near the stale `Z`, so they drift out of
the range of `exp`. The one that we chose is the simplest, and replaces the cap. With `--exact`, WordNet's objective went from 0.7922 to 0.7896, and long runs
on digits, iris, wine and Gaussian classes end within 0.05% of where they did.

## New classes in a warm start

A short cold start takes up to four times the step, and a warm start does not. But its blocks of new classes start from nothing. After one epoch on 12,000 rows
of `synth`, with a seventh of the classes new, those had a top-1 of 42% against a cold start's 61%, and the whole model was behind a cold start. Such blocks now
take the cold start's step (bdad449), which raised the whole model from 57.9 to 60.6%, against 58.6% from nothing.
