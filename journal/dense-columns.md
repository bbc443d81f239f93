# Dense columns are whitened inside the sparse tiles

**The problem.** Only a whole matrix could be whitened, and tests of the whole matrix decided whether it was. A one-hot category beside 16 correlated
readings took top-1 from 90% to 18%, and a table's number columns were never whitened.

**The choice.** Whitening is a change of variables for some features of the sparse part (`algorithm/src/whitening`). Each column is judged by itself:
half of the rows must have it, it must have more than two values, and the other dense columns must explain a quarter of its variance within classes.
A finished block has the user's weights again, so models, scoring and warm starts know nothing of it. A compact file keeps 16 bits for those features.

Two designs were rejected unbuilt. A blended part of its own cannot learn a price that matters only beside its currency. One matrix of all features
does not hold beside a text.

One run each, on drawn data. Cells have top-1.

| | Release 0.9.0 | Whitened | Whitened, and as a vector column |
|---|---|---|---|
| 16 readings with a level, alone | 88.0 | 87.8 | |
| Beside 14 columns of noise | 8.3 | 87.2 | |
| Beside a one-hot category of 200 values | 4.2 | 83.9 | |
| The readings as number columns | 25.5 | 86.8 | |
| 30 number columns with three factors, 300 classes | 65.0 | 89.7 | 90.9 |
| Beside a text | 54.0 | 93.9 | 94.0 |
| 600 readings with a log-normal level | 42.2 | 90.5 | |
| 128 such readings | 95.0 | 93.2 | |
| 64 readings, with 300 sentinels in 10,000 rows | 7.8 | 86.7 | |
| 16 readings, with 170 sentinels | 89.8 | 89.3 | |

Rows with log-normal factors of spread 2 gain 21 points, but their log-loss rises from 1.88 to 2.41.

**Their length.** Ingest scales large columns to half of the rest of the row, and a table's columns by what each says alone. Both starve columns that
speak only together. So the whitened ones are raised by what whitening reveals. That took 500 classes beside an unrelated category from 57.6 to 74.3,
against 76.3 without the category.

**What failed.**

| Trial | Result |
|---|---|
| Raising them beside any sparse features | The Ames houses fell from 80.2 to 75.4. Now only sparse features that provably say nothing are outweighed |
| Raising them by all that they say | An embedding of a table's text outweighed the text, and cost 4 points. What the columns say one by one is now taken off |
| Keeping the columns' variance, and not their length | The step was too small for uncentred columns: 7.6 against 52.2, with 600 sentinels |
| Weighting an outlier by the inverse of its square, for four rounds | 52.2 there. Squaring that weight, for six rounds, gave 90.0 |
| Letting the step fall for rows that are long only by a sentinel | 87.0 in place of 89.3, with 170 sentinels |
| A fifth of the ridge | Within half a point either way |

**What went.** The measurement of collinearity and its four constants, the bound on a collinear column's spread, and the second fit of a matrix's
whitener without outliers: four rules and six constants. The fit brings 15 constants of its own. A wide matrix of even rows is still trained as a vector,
because that is faster. The data that earlier releases stored keeps its figure for collinearity, since it has no whitening.

**Not done.** Large dense columns that are not correlated are still scaled down beside a one-hot category, whatever they say. In 500 classes of 20 rows that costs 17 points.
