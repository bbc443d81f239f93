# Cheaper tiles and smaller rows

## The problem

An epoch took two to three times what its reads of memory should. Finding a row's weights in the hash table was a fifth of an
epoch on `kernel`, and three times the cost of multiplying by them. The planner allowed up to 9 bytes for each non-zero in
the inverted index, where text needed under 4.

## Time

The figures are shares of the samples of a whole `train`, with the builds side by side on a very busy machine.

| Change | Gain by itself |
|---|---|
| One gather finds a common feature's slot, or a rare one's bit in a filter. Only what passes that is hashed | Lookups on the text of `many-classes`: 2,830 samples to 1,130 |
| A trained row no longer copies the terms that have weights, and one draw admits all of its features | Training rows there: 3,090 samples to 2,070 |
| A sparse lap is split from 80,000 rows a part, not 25,000. Jobs of 8 million rows or more keep their parts | Four epochs of `short-rows` with parts of 100,000: 16.6 s to 13.7 |
| Middling data has 48 example blocks, not 96 | Six epochs of `many-classes`: 85 s to 78 |
| Hints may cost 0.35 of scoring, not 0.5 | At 0.25, 68 s to 64 there |
| Updates are sampled from 0.06, not 0.03 | At about twice that again, 38% fewer updates on `short-rows`, at the same quality |
| A job that streams keeps its indexed blocks in a scratch file | An earlier trial: 108 s to 75 |
| A binary search finds the limits of the draws | An earlier trial: choosing rows went from 244 to 135 ns a row |

Three small changes were not timed apart. A tile with many hints finds each run's highest afterwards. Rare features skip the
penalty on common ones. And `train` frees each stored block once it is indexed.

## Memory

A list of the index had a start of four bytes and a value of two, and most lists have one row. Now the lists of 32 features share
one start, and each has a header of two bytes. A row's head has 16 bytes, not 20. The index also has a bound that is
enforced: 3 bytes for each non-zero, and 256 KiB. A block that needs more gives no hints for its rarest features.

| 5 million listings: bytes for a row, without its normalizers and sums | Before | After |
|---|---|---|
| In memory | 161 | 137 |
| The planner's bound | 237 | 140 |

## What is left

The profile is flat. Of an epoch on `kernel`, scoring is 32% (a third of that is finding weights), hints 25%, training 10%,
waiting for rows 8%, recording masses 6% and choosing rows 5%. A scored row costs about 90 ns on the busy machine, and a list
20 ns, where a line from memory costs 16.

We estimate that a row of `kernel` reads 190 lines in an epoch: five for each of 21 scorings, and two for each of 40 lists. That is
3.0 µs, and it takes 4.9, so **an epoch is still about 1.6 times its limit.** A late epoch on 25 million listings took 1.4 µs
a row after the first change, which is over three times the 0.39 that was estimated for it. It was not measured again.

The larger waste is statistical. `kernel` scores 20 other blocks for a row, whose masses add up to less than 1, because a hint
is a poor guess at which of them matter. Non-zeros still take four bytes, where three would do for common features. And a
node still reserves 44 bytes of state for a row, 18 of them for an old epoch that may have to run again.

## Prefetches that were dropped

On an AMD EPYC with AVX2, a fifth of a tile's samples were on loads that had been prefetched. We think that it drops part of a burst of prefetches.
The machine was too busy for two runs to be compared. So one run chose each variant at random for each of 275,000 tiles of `many-classes`, timed the tiles by the thread's clock, and
divided by their counted work.

| Change | A tile's time |
|---|---|
| **The next batch's rows are asked for again between dot products** | −6.4% |
| **A list's rows are asked for again, six lists ahead** | −4.9% |
| **They are first asked for as each header is read, not in a burst** | −3.9% |
| **The directory is prefetched 16 lists ahead, not all at once** | −3.1% |
| **Headers are asked for again, 12 lists ahead** | −2.2% |
| **Changed rows are prefetched before their peaks are found** | −0.7% |
| **AVX2 lists a mask's bits by a table** | −0.5% |
| No burst for rows at all | +0.6% |
| Prefetching within long lists | +0.5% |
| Weights 32 terms ahead, not 96 | +1.6%, and +5% on whole listings |

On 2 million whole listings, sorting the index by ranges of 1,024 features took building it from 2,556 samples to 942. Inserting rows in prefetched
batches, with the hash table in huge pages, took the removal of weak rows from 1,931 to 746.

Whole commands on 32 threads of a quiet machine, in processor seconds, three runs in turns:

| | Release 0.3.0 | These changes | Ratio of the medians | Target |
|---|---|---|---|---|
| `kernel` | 1,750, 1,882, 1,873 | 753, 688, 724 | 2.6 | 3, missed |
| `many-classes` | 294, 325, 279 | 153, 115, 157 | 1.9 | 2.5, missed |
| `short-rows` | 81, 94, 79 | 41, 40, 44 | 2.0 | 2.5, missed |

## Doing less work

| Change | Gain | Cost |
|---|---|---|
| **Updates are sampled from 0.12, in five epochs or fewer** | 22% fewer updates and 5% less time on a quarter of `kernel` | None there or on listings |
| Probabilities under 0.1 fall by their square root too | With the first, `kernel` took 625 s, or 3.0 times less than 0.3.0 | Its log-loss is then 2.1% over that release's. Half as much raised that of 5 million listings by 3.5% |
| Screening twice as hard at a large step | 14% on a quarter of `kernel` | 0.5% of log-loss, and 0.16 points on `many-classes` |
| Five epochs for `many-classes` | About 10% | Top-1 0.4 under release 0.3.0 |
| A row's level also counts `ln R − ln Z` | 4% fewer rows scored | None, but too little to keep |
| Smaller hints, cheaper hints or smaller margins | 4% or less | Up to 0.5% of log-loss |
| Dropping weights under 0.48, not 0.3 | A model that is a third smaller, in the same time | 0.06 points on `short-rows` |

A better hint is what is missing. On `many-classes` the sum of a scored row's peaks is about 12 above its `ln Z`, and only an eighth of those rows have mass that matters.

## Finding weights, again

On small text, finding the slots still took a fifth of a whole command, which is more than the dot products. With AVX2 the words were stored one by one and at once loaded as a vector, which stalls.
None of these changes a bit. The builds ran side by side on an overloaded machine, where two runs of one build differed by up to 8%.

| Change | Gain by itself |
|---|---|
| **The words are read in a pass of their own, the filter takes no hash, and a batch skips the block's own rows,** which are scored again anyway | Not timed apart. User seconds: `german` 2.15 to 1.90, `wordnet` 14.2 to 13.2, `places` 14.8 to 13.5, `short-rows` 22.7 to 20.8, `many-classes` 98 to 93 |
| **A finished row is encoded in place** | 0.4% of the samples of `places` and of `short-rows` |
| **A tile no longer zeroes 16 KiB to list its changed rows** | 0.4% on `places`, and nothing on `short-rows` |
| **Adding mass takes no branch** | 0.1 to 0.2% |
| A slot for every feature, with no hash table, up to half a million features or more | None that showed |
| A batch's `exp` in a loop of its own, prefetching heads while the hints are cleared, and listing only the runs that have a chosen row | None together, on `short-rows`, a sixth of `kernel` or 5 million listings |
| Finding the terms that need a name without a branch, in ingest | None: 0.44% of the samples to 0.42% |

On 25 million listings, choosing rows is now 12% of a command, hints 10%, scoring 18%, training 8%, and waiting for rows 6%. In the ingest of 2 million whole listings on three local nodes,
clearing fresh pages took 13% of the samples, and copying rows into example blocks under 1%. So faster code would not shorten the assembling of a large job, which waits for the links.
