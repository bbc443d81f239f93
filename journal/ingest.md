# Ingest

**The problem.** Nothing trains until the text has been parsed, numbered and shuffled, and no node
may see all the rows. The result must not depend on files, pieces, threads or memory. The target is
100 MB/s of text a core, through all four steps.

`cargo bench -p rotamax-data --bench ingest` measures it. Every figure here is from a shared 32-core
virtual machine that was busy, at the load given, and one binary's runs differ by up to 2×.

The time to the first tile on a cluster is in [ingest-at-scale.md](ingest-at-scale.md).

## The design

The text is parsed once, into records that keep the raw keys, and renumbered when the catalogue
exists. The alternative, a counting pass and then a second parse, needs no scratch space. It was not
built: parsing is over half of the time, and an upload would have to be sent twice.

Summaries hold only integers, so any merge tree gives the same bytes. Sample weights are summed in
units of 2⁻⁴⁸. The median `‖x‖²` comes from a histogram of its leading bits, rounded to nearest, so
that unit-length rows give exactly 1 whichever side their rounding falls.

Pieces are byte ranges that own the lines starting in them, so cutting reads nothing. A piece does
not know its first line's number. See [bad-rows.md](bad-rows.md) for how it is found.

## Speed

MB/s on one core: the median of 21 alternated runs, with the range. `small` is one 51 MB part with
four-place values. WordNet is 26 MB with 16-digit values.

| Version | `small`, load 7 | WordNet, load 7 | `small`, load 66 | WordNet, load 66 |
|---|---|---|---|---|
| 2eae2d1: digits read eight at a time | 149 (102–236) | 171 (129–241) | 120 (90–174) | 136 (97–187) |
| 00c6542: prefetching, labels by hash, no division | 174 (152–279) | 183 (159–193) | 140 (111–203) | 159 (130–245) |
| bc34e23: + separators from one SSE2 mask (dropped) | 177 (144–291) | 200 (159–285) | 163 (131–218) | 170 (128–251) |
| 5f52fa5: 00c6542 + the changes for large vocabularies | – | – | **158** (126–224) | **193** (134–274) |

- The first profile had 9% in reading record headers and 10% in looking labels up. Both were waits for
  memory: records are found by following lengths, and a string key is a pointer to chase.
- A quarter of the parser's samples sat behind one division. It is now a multiplication by a
  reciprocal, with the standard parser taking over within 8 units of an f32 halfway point, so the
  bits are those of `f64` then `f32`, as in scikit-learn. **Wrong guess:** the parse step's median
  did not move (0.180 s against 0.187 s). The gain in that row is from the other two changes.
- The SSE2 mask was dropped on the load-7 runs, where it gave 1.02× and 1.09× for more `unsafe` and a
  second code path. The later runs gave 1.16× and 1.07×, so it is probably a small real gain, and worth
  another look on a quiet machine.

With 1.7 million features (2.5 million rows of 13, 474 MB), it missed the target: 79, 100 and 97 MB/s
at load 16. Each piece grew its own hash table, sorted it and merged it. In c565545 a thread keeps
one table across its pieces, counts in batches so that cache misses overlap, and moves to an array
of 32-bit counts much sooner. That gave 147, 169 and 201 MB/s straight afterwards, and 93 to 106 at load 66.

| Other inputs | Rate |
|---|---|
| All of `small` (2 GB), 8 threads, load 16 | 776 to 1,260 MB/s |
| Raw text, one core | 23 to 38 MB/s: tokenizing and a hash lookup for each word. Not tuned. |
| One gzip file, one core | 166 MB/s of the text inside it. More cores do not help. |
| Parquet, one core | the same rows take about as long as in LIBSVM |

## Memory

With those 1.7 million features, `train --memory 256MiB` peaked at 483 MiB. The accounting was right,
but glibc kept each thread's freed 27 MB summaries. With a fixed mmap threshold the peak was 178 MiB,
so `--memory` now sets the allocator as a node does. Large summaries are also merged one at a time,
and a vocabulary that cannot fit is refused (9cbdc6d).

The first S3 reader fetched two 4 MiB ranges ahead for each parser. It now takes the body as it
is parsed, and leaves reading ahead to the socket (5f52fa5). Three nodes of 64 MiB read LIBSVM, zstd and
Parquet from moto with a peak of 53.5 MiB. Nothing has been measured against real S3.

## Raw text

WordNet, `-C 30`, 10 epochs, at c565545. scikit-learn's own tf-idf features give 52.9% top-1.

| Features | Count | Top-1 | Log-loss | Model |
|---|---|---|---|---|
| **Words in two rows or more** (seeds 0, 1, 2) | 45,134 | 53.0%, 52.7%, 52.9% | 2.586 | 311 MB |
| All words | 85,225 | 52.7% | 2.641 | 421 MB |
| Words and pairs, in two rows or more | 168,986 | 53.9% | 2.785 | 1,049 MB |

Pairs gain a point, but lose in log-loss and make the model 3.4 times as large, so they are an option.
A text feature's key is the 64-bit hash of its words, which lets text share every step with numbers.
Among ten million features, the chance that any two collide, and count as one, is 3 in a million.

## Bugs found

- The property test of the number parser: `.0000000000000000000` came out as −0, because 10¹⁹ does not fit an
  `i64`. Any value with 19 places and no whole part would have had the wrong sign and size.
- `cargo fuzz`, 4.2 million inputs: a 959-byte Parquet file took 11 GB, because the `parquet` crate allocates
  what a dictionary's header claims. Page and dictionary sizes are now checked first (135a93d), and
  5.4 million more inputs found nothing. A file made on purpose to expand hugely can still exhaust a reader's memory.
- A node ends on any panic, even one that is caught, and the `parquet` crate can panic on damage. One bad
  file could have ended every node that tried it. The reader now keeps those panics from the hook (9cbdc6d).
- Listing parts started a thread for every core, which killed nodes of 64 MiB (a33456c).
- A compressed file cut short before its magic number passed for a short or empty plain file (135a93d).
