# What an explanation measures

`--explain` gave each feature's term in the label's score. With a column of coin flips beside WordNet's
definitions, the coin was among the three largest reasons for 93% of rows.

The first guess was that the terms only needed centring across the classes, since adding a constant to
every score changes no probability. That removed two thirds of the trouble. The rest is that every row
has either heads or tails, so the two weights of a class move together and act as a second intercept,
which differs from class to class. Only measuring a cell against its column's average removes that.

The table gives the share of test rows that had the coin among their top three reasons. The models were
trained by ef6f374 on WordNet's largest classes, and the terms were worked out in NumPy on up to 600 rows.

| Term | 5 classes | 100 classes | All 2,404 |
|---|---|---|---|
| As it was | 27% | 82% | 93% |
| Less its mean over the classes | 38% | 20% | 33% |
| Less its mean over the rival classes, weighted by their probabilities | 31% | 23% | 34% |
| Against the column's average | 0% | 1% | 9% |
| **Against the column's average, less the mean over the classes** | 0% | 0% | 9% |
| Against the column's average, less the rivals' mean | 0% | 1% | 7% |

`predict --explain` itself now gives 0%, 0.5% and 8.9%. What is left with all the classes is real: a
class of 20 rows does have more heads than tails, and the model has learnt that.

Weighting by the rivals gains little and needs every rival's term, so the plain mean is used. It is the
same for a feature in every row, and a feature's contributions to all the classes add up to zero.
