# Made-up listings that behave like real ones

The full-size run used numbered features, so it never met what makes real text hard: a vocabulary that does not stop growing. We had the statistics of
2.5 million real product titles, but no licence to publish them and no way to have 400 million. `synth --listings` (60a9ffb) was fitted to those statistics.

## The vocabulary

Each cell has the made-up count with 80,000 classes, and then its ratio to the real one. The real figures for 400 million rows are extrapolated, and ours are
estimated from one term in 512. A test holds the first three rows within a third of the real ones, with 2,390 classes and with 80,000.

| Rows | Words | In two rows or more | Pairs of words | In two rows or more |
|---|---|---|---|---|
| 25,000 | 49,000 (1.09) | 17,000 (1.07) | 147,000 (1.17) | 16,000 (1.15) |
| 250,000 | 189,000 (1.04) | 90,000 (1.18) | 1.06 million (1.22) | 208,000 (1.14) |
| 2.5 million | 626,000 (0.94) | 296,000 (1.00) | 5.6 million (1.21) | 1.6 million (1.04) |
| 400 million | 11.3 million (1.03) | 4.6 million | 147 million (0.78) | 57 million |

Real words grow as rows^0.56 and real pairs as rows^0.73. So a title is made of phrases, drawn from an endless list in which n draws give n^0.75 distinct ones.
A phrase's words come from a second such list, and 0.75 × 0.75 is 0.56. Our first fit had only 0.70 of the real pairs at 400 million rows, because whole phrases recur too exactly. A stray
word at the end of one title in ten, and more misspellings, brought that to 0.78.

A row must depend only on its number, so that each machine can make its own part. That rules out the usual way to get such growth, which is to reuse
earlier words in proportion to their counts.

## The classes

Rare words must say something about the class, or dropping them would look free. If each class had its own words, the vocabulary would depend on the number of classes. So
a rare word belongs to a stretch of the sorted table instead, whichever classes lie there. With 2,390 classes the ratios above are from 0.83 to 1.25.

About 8% of the rows describe a sibling's product, which by calculation puts a floor of about 0.4 under the log-loss at any size. These runs use titles with `--ngrams 2` and 10 epochs, at f410e45:

| Rows, in 80,000 classes | Features | Top-1 | Log-loss | Stored weights |
|---|---|---|---|---|
| 2.5 million | 1.9 million | 88.5% | 0.73 | 55 MiB |
| 50 million | 16 million, which is the limit | 90.1% | 0.53 | 250 MiB |

The listings are easier than `kernel`: nearly every title has its category's name in it, and the weights are small. Runs of characters gain 0.3 points on them and 2.3 on an eighth of `kernel`.
So they test ingest well, but `kernel` is the better test of training.

## The demo

The demo must have data and weights that fit on no node. With pairs of words the weights were only 106 MiB for 2.5 million rows, so it uses runs of three characters and 150,000 classes.
Its first runs found a bug. Since cec4539, each large buffer had counted 2 MiB more than its lease against the limit on a node's memory, and five runs of six failed. f410e45 fixed that.

## Whole listings

`synth --listings --whole` adds a description and an embedding, wrong labels and near-duplicates. It takes about 400 bytes a row.

The embedding must say something that the text does not. So a quarter of the products lose their class's qualifier, and draw their
rare words as a random sibling would. Dropping only the qualifier would not do, because rare words belong to a stretch of the table,
and would still give the class away. Four phrases in five of a description come from one stock, as sellers' boilerplate does.

A near-duplicate takes the product of another row of its class, chosen by Zipf's law, with other misspellings, up to two more words,
another price and a little noise in its embedding. Test rows are always new products, so that remembering duplicates earns nothing.

With 400,000 rows in 2,000 classes, where the wrong labels cap top-1 at 90%:

| Model | Top-1 |
|---|---|
| All the columns but the embedding, with release 0.4.0 | 70.8% |
| The nearest class mean of the embedding, with spreads of 1.0 for the family and 0.45 for the class | 85.9% |
| The same with 0.9 and 0.32, which we kept | 73.1% |

The first spreads left the text almost nothing to add.
