# Weighing each vector column

Release 0.5.0 fitted one weight for all vector columns, and only on held-out rows. Small jobs, short jobs and warm starts have none.
Text then cost a vector 10 to 24 points of top-1, and a useless second vector cost 5 to 12.

## The rule

Each vector column is now a softmax model of its own, trained just as it would be alone. So each column alone is among the
candidate blends, and the fit can always fall back on it. Scaling the columns within one joint model would have cost less, but no
measurement could then have shown that the result is as good as the best column. It was not built.

The model takes the mean of the candidates, weighted by their likelihood, with at least half of the prior on single parts. That replaced
polynomials through the candidates, which worked only for two parts.

Without held-out rows, the first epoch measures ordinary rows just before it learns them. A fit needs the sums of all class
blocks, and those meet only between epochs. So a blended job has at least two.

## Whitening leaked the labels

The first attempt was far worse than no fit on few rows. We guessed that half-trained text was to blame. In fact the whitening is fitted
within classes, to the same rows, and pulls each row towards its class. Noise then looked useful. The shrinkage now rises until
that leak is small. That cost the vector alone nothing (86.4, 78.4, 74.9 and 73.9 before, and 86.4, 78.4, 75.3 and 73.8 after).

Each cell is the gain over the best column alone, in points of top-1 and percent of log-loss. They are means of six draws of
WordNet with all-MiniLM-L6-v2, by `benches/learner/blends.py`, with ten epochs.

| Text with a blurred embedding | 60 rows | 200 | 600 | 2,000 |
|---|---|---|---|---|
| With the leak | −17.0 / −95 | −10.3 / −58 | −1.5 / −9.1 | −0.5 / −2.0 |
| Without | −0.1 / +0.8 | 0.0 / −0.9 | +0.4 / +0.9 | +0.1 / +0.8 |

Even 75 held-out rows beat 512 rows of the first epoch, because they also give each part's temperature: an embedding with noise
gave +0.2 / +0.7 against 0.0 / −6.4.

## Warm starts

A parent may have learnt the rows, and then its parts look better than they are. So a warm start keeps its parent's blend, unless a
column is new or has changed, or there are eight times the rows. An inherited part may not gain share if it fits the rows best at a
larger scale than its own. That test missed a parent of useless text, which kept 7 points from a new vector. So a part that starts with
a minor share may not gain either, and a new column starts with the major share if the probes of the class order favour it.

A new column also keeps most of its first share, because wrong labels may hide that the rows were learnt. That was meant to mend a vector
that is filled in after being almost always missing, and did not: 68.9, against 80.5 cold. The catalogues would have to compare how
many rows have the vector.

## Exact rules of release 0.11.0

- A column is judged on the rows that have it. That takes at least two epochs, even if you ask for one. An epoch's loss is that of
  the best part. If a column's vectors differ in Euclidean length, and a sample shows that the labels do not depend on that, the
  model scales every vector to one length. The logarithm of each one's own length is then one more feature.
