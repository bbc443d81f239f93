# Why a vector got worse with more rows

[Two billion whole listings](whole.md) gave a model no better than their text. On 180 million the vector alone ranked well, but had a log-loss of 2.6 to 3.0.

## Finding the cause

We first guessed at the screening, and then at the temperature. Four times as many drawn blocks changed nothing on 30 million rows (1.774 to 1.773), and the fitted
temperature on 180 million was an ordinary 1.42. The losses of single test rows showed the cause: **a few dozen small classes had run away.** One won 80 of
100,000 rows with a probability of 1, by up to 100 in the score, and was right in none. That hardly moves top-1, but it ruins the log-loss, by which the blend is fitted.

Two things grew with the rows. Each class gets a tenth or more of its neighbours' gradients, so a small class beside a large one gets far more from it than from its own rows.
And every class took the same large step, whose noise adds up. A drawn row stands for about 400, but pushes by at most 1, so screening does little to bring a stray class back.

## What was tried

With 8 million rows in 4,000 classes, and as small a share of the blocks drawn as 100,000 classes get, a run takes 30 processor seconds. Each change is by itself:

| Change | Top-1 | Macro recall | Log-loss |
|---|---|---|---|
| None | 73.16 | 67.27 | 1.394 |
| Twenty times the penalty | 73.63 | 67.38 | 1.362 |
| A tenth of the intercepts' step | 73.72 | 68.91 | 1.346 |
| A tenth of the step for all classes | 73.92 | 66.56 | 1.332 |
| The same, and drawn rows push by up to 10 | 73.73 | 65.95 | 1.373 |
| Nothing passed on to neighbours | 73.78 | 68.63 | 1.342 |
| A class passes on at most 64 rows' worth | 73.80 | 69.13 | 1.340 |
| A class's step falls with the root of its rows, from 64 | 73.98 | 69.00 | 1.325 |
| **The last two together** | 73.99 | 69.60 | 1.317 |

We took the last, because with it neither sum grows at all. Top-1 / log-loss of the vector alone, by the number of rows from which both rules apply:

| | Never | **64** | 32 | 16 |
|---|---|---|---|---|
| WordNet with all-MiniLM-L6-v2 | 51.29 / 2.150 | 51.46 / 2.127 | 51.65 / 2.113 | 51.36 / 2.112 |
| The same vectors in 41 topics | 73.72 / 0.873 | | 73.78 / 0.875 | 73.53 / 0.883 |
| 400,000 whole listings, 10,000 classes | 65.20 / 1.812 | 66.17 / 1.713 | 66.56 / 1.684 | 67.02 / 1.660 |
| 4 million, 100,000 classes | 64.57 / 2.104 | 65.37 / 1.962 | 65.90 / 1.924 | |

At 32 and 16, one and three of our tests of quality failed by a little, and the topics lost 0.9 and 1.9 points of macro recall. So it is 64.

## Finely split laps

With `--part-rows 100`, 400,000 rows gave a top-1 of 18.5. The parts' changes were added up for classes that had in fact settled in each part. A class now counts as
settled after a total step of 8, and not 64. That alone gives 64.5, against 65.2 unsplit.

## Separable classes

[The release check](fault-checks.md#the-release-check-of-060) found what the smaller steps cost: 12 made-up classes that a vector separates fell from a top-1 of 90.1 to 75.8.
Such classes need large weights. Only screening lets classes stray, so jobs that are not screened, which have up to 2,048 classes, take whole steps again.
That gives back a gain: 4 million listings in 500 classes, by title and vector, get 83.0 and not 84.2. Screened jobs kept their bits. Separable classes have not been tried in those.
