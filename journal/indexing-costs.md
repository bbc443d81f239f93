# Indexing an example block, and removing weak rows

## The problem

Every holder of an example block indexes it, so on a cluster that cost is paid two or three times a row. It was 8 to 10 µs of the 47 to 71 that a row of `whole` takes,
against a limit of 1.1 µs for each holder. Removing a class block's weakest rows was another 4%.

## The method

The machine had a load of 40 to 70 on its 32 cores, so two runs could not be compared. One program therefore linked the old and the new `algorithm`, and ran them in turns on the same example blocks
and laps, which had been saved from a real `train`. It timed them by the thread's clock, and checked that the indexes and the class blocks had the same bytes.
Equal code differed by up to 4% in indexing, and 8% in an epoch's tiles. The data were 4 million rows of `whole` in 2,000 classes, and 8 million `listings`.

## What was tried

| Change | Indexing `whole`, new against old | `listings` | Kept |
|---|---|---|---|
| The held-out groups hash each non-zero once and not twice, in vector code, and a pass over a block prefetches its rows | 0.83 | 0.89 | Yes |
| That, and the sort by ranges works on batches of 512, with four counters a range and a prefetch ("Sort an index's entries in batches of 512") | 0.76, 0.79, 0.69, 0.72 | 0.85, 0.84 | No |
| That, and only the prefetch | **0.71, 0.71, 0.72** | 0.88 | Yes |

The batches were meant to stop neighbouring entries from waiting for one counter. A loop in C then showed that a skewed histogram costs 0.59 ns an entry and an even one 0.54, so that guess was wrong.

| Change | The tiles of three epochs of `whole`, new against old | Kept |
|---|---|---|
| Slots are found by plain loads, and not by AVX-512's gather ("Find features' slots by plain loads") | 1.04, 0.97, 0.98 | No |
| Weak rows are removed in place, and the others keep their peaks | 0.95, 0.98, 0.95. The removal's own samples fell to 0.6 | Yes |

Filling the gaps from the table's end would move a quarter as many rows. But it loses the order of the features, which keeps a snapshot small, so we did not build it.

## What binds

Indexing takes 1.7 µs a row at the best, against 2.4. No line has over a fifteenth of that. In the profile of the comparison, Linux spent a quarter of the time on clearing fresh pages.
A page that the virtual machine has used before costs 0.06 to 0.15 ns a byte, so most of that is probably the host's first touch, which only a smaller peak of memory would save.

In a lap, finding slots is 22%, the dot products 15%, hints 8%, updates 8% and refreshing peaks 6%. The gather waits for the filter's words, which do not fit in the second cache beside the weights.

## Larger example blocks, not yet measured

The full job has 58,384 example blocks of 34,000 rows, and so 182 million tiles an epoch, each with about 11 rows of its own classes. On 128 machines the mean tile took 120 µs, and a tenth of the laps
took under 50 µs a tile, which suggests that much of the cost is fixed. Blocks of 60,000 rows would make 0.57 as many tiles ("Give very large data example blocks of up to twice the size").
That changes the bits of data with over 4,096 blocks, and no job that fits on one machine has both so many class blocks and such large ones. It is reverted until 250 million rows on 16 machines have shown its time and its accuracy.
