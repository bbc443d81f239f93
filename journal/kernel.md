# The tile kernel

Nearly all of a job's time is one loop: for each non-zero of a row, load a feature's weights and
multiply-add. We expected to be tuning arithmetic. But the first version (4bed169) took 520 ns a
row on `small`'s shape, where a bare gather took 150, and 87% of the samples sat behind the two loads.
A 6.4 MB class block does not fit a core's 1 MB of L2. Everything that helped was about memory.

The machine is a 32-core virtual AMD EPYC. Its speed changes by the minute when it is busy, so
variants took turns within one run. `cargo run --release --example gather_bench -- DATA THREADS WIDTH`
compares whole epochs with the bare loop in the same way.

## Prefetching (42fac96)

A row's `exp` and its hard-to-predict branch stop the processor from reaching the next row's loads by
itself. So each non-zero prefetches the weights of one further on. CPU nanoseconds a row at width 32,
8 threads, second epoch, on a moderately busy machine, one run each:

| Non-zeros ahead | none | 16 | 32 | 80 | **128** | 200 | 320 | Bare loop |
|---|---|---|---|---|---|---|---|---|
| 50,000 features, 40 a row | 302 | 274 | 194 | 130, 136 | 127, 116 | 122 | 167 | 145 to 224 |
| 2 million features, 13 a row | 334 | | 161 | | 138 | 136 | | 101 to 111 |

Prefetching only a row's first cache line lost most of the gain. Prefetching into L2
alone, and prefetching the example block (with or without the non-temporal hint), gained nothing.

## Weights as 16-bit counts

With 24 threads the job was still bound by memory. Weights lie on a [grid](grid.md), so they are whole
numbers of spacings, and as `i16` a row of 32 is one cache line.

One way is to make that the recipe, with saturation and regridding. We did not build it: it would
have capped the grid's fineness, which long runs need. Instead counts are only a way of storing the same
numbers. A block is narrowed in place at its first tile, and widened again when it is packed, or before any
update that might overflow. The pinned fingerprints did not change. The portable kernel never uses
counts, so the tests hold one form to the other.

Seconds for the second epoch of 700,000 rows of `small`'s shape, 24 threads, on a quiet machine. Three runs, taking turns:

| Width | `f32` | Counts | Counts, multiplied by the spacing once a row |
|---|---|---|---|
| 8 | | 3.0, 3.1, 3.0 | |
| 16 | 2.2, 2.0, 2.0 | 2.0, 1.9, 2.0 | |
| **32** | 2.5, 2.5, 2.4 | 1.5, 1.5, 1.5 | **1.4, 1.4, 1.3** |
| 64 | 3.9, 3.8, 3.7 | 1.9, 1.8, 1.7 | 1.8, 1.7, 1.8 |

That is 1.8 times as fast. It does not pay everywhere. Where each weight is read only some 20 times a lap, the two
conversions cost more than they save (1.5 million features: 289 ns a row against 222), so counts are
used from 200 reads a feature. And on a busy machine with 8 threads the gain was within 15%, which nearly
made us drop the idea. Buffers are not smaller, since a block is `f32` between visits.

## The width of a class block

In the table above 32 is best with counts, and 16 was best without. Wider blocks read the data fewer times
and pay a row's fixed cost less often, until they fall out of the cache. Width changes quality very little
(WordNet's F: 0.7912, 0.7911, 0.7910, 0.7909 from 8 to 64). But a job can use no more cores than it has class blocks,
and a node must hold several. So the default is 32 from 4,096 classes, or from 2,048 if there are at most
131,072 features; 16 from 257 classes; and 8 below that.

With few class blocks the last round of laps leaves cores idle, so on one machine the last laps take turns
(`lap_queue.rs`). In its test, 75 laps on 32 threads take 2.4 rounds and not 3.

## Against the bare loop

Whole epochs on 8 threads, quiet machine, one run, before the last column's change. The bare loop reads `f32`s and does not
prefetch, which is how an epoch can beat it.

| Shape | Epoch | Bare loop | Rate against it |
|---|---|---|---|
| `small`, first epoch | 16.4 s | 20.4 s | 125% |
| 2.5 million rows, 1.7 million features, 13 a row, width 16: two epochs | 5.5 s, 4.7 s | 5.1 s, 4.9 s | 93%, 105% |

## Not tried

With millions of features, over 80% of a block's rows are zero, and those are the rare ones that miss the cache.
A bitmap of the rows in use could skip them, and would spare packing its scan.
