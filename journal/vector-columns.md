# How a vector gets from a file to an example block

**The problem.** An embedding could only be given as number columns. Each number then became a term with a key, a slot in a dictionary and two bins. Sixty-four of them
cost 6.6 times as much as the text beside them, and gave a ninth of what they could.

## The design

A vector is no term. Its numbers stay together beside the row's keys, and reach the example block as one byte each, with one unit for the row.

In the catalogue a column of length L is L + 1 consecutive features, after all others. The last is 1 whenever the vector is there. So the model is still one linear model,
and every scorer, the compact file and a warm start's matching worked before they knew of vectors. The other columns' values are what they would be without it.

## Where the numbers are centred and scaled

| Option | Why it was chosen or not |
|---|---|
| Round the user's numbers, with one unit for a row | With a common mean of 1,000 and a spread of 1, a step is 8 spreads. Not built. |
| Standardise for training, and fold that into the weights | Queries would need no step of their own. But a score would be the small difference of large terms, and a compact file's weights have about 8 bits. A missing vector would also count as one that is far from the mean. Not built. |
| **Keep a centre and a factor for each dimension in the catalogue,** and apply them to training rows and to queries alike | It is what the inverse document frequency already does for text. Chosen. |
| Whiten in ingest too | It would round only once. But the covariance within classes needs about 16,000 sampled rows in each piece's summary, which is 25 MB at 384 numbers. The learner whitens from its own sample. |

The centres and the factors come from the 1,024 distinct vectors with the lowest hashes, or fewer if they are long. In each dimension the extreme 1% at either end are moved in first,
so that one wild value does not hide the dimension.

**The cost** is that nothing can be rounded before all rows have been seen, so a chunk holds 4 bytes for each number. For `synth --listings --whole` that is 256 of a chunk's
627 bytes a row. A code of 16 bits would have to be chosen from one row alone, and one row cannot show which of its dimensions vary little. It was not built.

## Which length is the right one

The first row's length would make the order of the rows decide which are bad. So it is the commonest length, and of equally common ones the longest.

The first reading takes any length, and its summary counts the rows of each, with the place of the first. If there are several, the error needs no more than that. Only with
`--max-bad-rows` are the files read again, as they are for labels that turn out to be missing.

An empty list counts as missing, because that is how tables without nulls say so. NumPy's `[0.1 0.2]`, which pandas writes for a column of arrays, is refused: it has lost digits,
and a long one has `...` in place of most numbers.

## Python

A data frame's cells reach the readers as the text of a CSV file, and a vector goes the same way, as a JSON array of its 32-bit floats. That keeps one reader, and costs printing and
parsing each number. Large sets should be given as Parquet.

## Exact rules of release 0.11.0

- A vector's number that varies far under a hundredth as much as the others hardly counts.
