# Bringing ingest nearer to its limit

**The problem.** With two or three epochs, ingest is most of a retrain. It took 4,400 ns for a listing. A bare program that only cuts, counts, numbers and deals ASCII titles takes 740,
with the index that training needs.

`cargo bench -p rotamax-ingest --bench ingest` measures it. All figures are nanoseconds of processor time for a row, with the system's, and without the index.

## The result

These are the medians and ranges of three runs in turn, on 16 threads of a quiet machine, with `--ngrams 2`. The listings are 20 million, in 80,000 classes.

| Data | 24634aee | The code of 62c8b311 |
|---|---|---|
| Listings in CSV | 4,449 (4,015–4,752) | 2,519 (2,337–2,550) |
| The same in Cyrillic | 7,132 (6,456–7,148) | 2,789 (2,729–3,318) |
| The same in one Parquet file of two row groups | 3,346 (3,326–3,532), in 21.7 s | 2,537 (2,439–2,961), in 3.9 s |
| Their titles alone, in fastText's format | 3,112 (3,096–3,192) | 1,800 (1,795–1,947) |
| 4 million whole listings, in 2,000 classes | 14,417 (14,078–15,990) | 9,773 (9,527–10,859) |

So titles alone, which is the bare program's work, take 2.4 times the limit, and listings with a brand and a price 3.4 times. The aim of twice the limit was missed.
A quarter of `kernel` went from 2,674 to 1,635, in one run each on a busy machine.

## The design

A row used to be sorted by key, to merge its repeats. Each term had an XXH3 of its text, and each pair of words had its name stored in its chunk. Now a chunk keeps a row's
terms **in the order of the text**, and several costs go together:

- The dictionary notes the last row that had each term, which shows a repeat without a sort.
- A run of words is spelt from the words beside it, and only if it becomes a feature. A chunk's size therefore no longer bounds the memory for scattering it, so it states its unpacked size too.
- A catalogue makes its keys from the names. So ingest is free to count by cheaper keys, and saved models keep theirs.

Queries still sort their keys, so the models of earlier releases give the same answers to the last bit. Numbered features keep their example blocks.

## What each change gained

The changes were made together, so each gain is that of its own functions in a profile of 5 million listings. The machine was overloaded, and two profiles of one program differed by about a tenth.

| Change | Before | After |
|---|---|---|
| No sort of a row's keys | 260 | 0 |
| Words are found 64 bytes at a time, and a key takes one multiplication | 420 | 310 |
| The dictionary has no branch on whether a term is new, and stores no name for a run | 275 | 265 |
| Scattering takes rows in order, weighs them text by text, and writes 16 values at a time | 710 | 350 |
| A shard prefetches its table, and ranks by a radix sort | 110 | 75 |
| Assembling copies rows, and no longer decodes them. The figures are of the whole step, on the quiet machine | 420 | 230 |
| A table for letters of two bytes, SIMD for checking UTF-8, and no normaliser for plain Cyrillic. The figures are what parsing Cyrillic took beyond ASCII | 2,650 | 290 |

Small files now share a parser, and so their chunks and one table of labels. That gain was not measured by itself.

An eighth of a row's values may now be too small for a byte. Before, one number near the centre of its bin made all of its row's values take two. A stored whole listing went from 392 bytes to 371.

## How far each step is from its limit

The bare program ran on the titles, on the same overloaded machine. Ours had the brand and the price too, and its figures are rounded sums from a profile of 25 million listings.

| Step | The bare program | Ours | What ours does besides |
|---|---|---|---|
| Reading | 34 | 250 | Quotes, dialects, the types of cells and checks of labels |
| Cutting and hashing | 92 | 310 | Unicode, two more cells, and counting memory |
| Counting | 229 | 440 | A second level, so that no node holds all terms, and the copies of rows |
| The summary and the row's hash | 0 | 270 | Labels, bins, samples, and a shuffle that ignores the rows' order |
| Numbering, weighing and dealing | 336 | 510 | Names, rounding, an exchange, the data's hash and the order of the classes |

The rest is page faults and copying.

## What did not work

- **Wrong guess: the dictionary waits for mispredicted branches.** Without them it was slower at first, 378 against 275, because the loop had over 100 instructions for a term.
  Searching one cache line with SSE2, and not mixing keys that are hashes already, only won that back. Splitting the loop in two then gained about a tenth.
- **The profile is now flat.** No line of code has over 35 ns. Cachegrind counts 19,000 instructions for a row of a small set, so the limit is instructions and not memory. The next step would be
  to read a batch of rows column by column, which would spread the cost of each call and each check over the batch.
- **The size of a chunk** makes no difference on one machine: 2,511, 2,519, 2,398 and 2,489 with 4, 16, 32 and 64 MiB. It does on a cluster. A whole listing's term lists take 258 bytes with
  16 MiB, and 178 with 128.
- **Optimising at link time** gave 2,322 (2,285–2,773), which is within the noise.
- **Page faults** took from 0 to 1,800 in profiles of the same program. They are slow only where the virtual machine gives its free memory back to its host. Nothing was changed for them.

## Large row groups

A piece of a Parquet file used to own whole row groups. On one machine it now owns a share of their rows, and skips the pages before them by their headers. Pages of lists need not say how many
rows they have, so skipping must unpack them, and such a group is cut into at most eight shares. A cluster's pieces, and those in S3, still own whole groups: an upload would otherwise send a group
once for each share.
