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
