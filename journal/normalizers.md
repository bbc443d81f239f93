# Smaller normalizers

**The problem.** At ef6f374 a normalizer was two `f32`, and a model keeps one for every row and every
epoch. On `kernel` they were 1.5 GB of a 1.7 GB folder. On five machines a fifth of each epoch went on
merging and saving them, and an export of 141 MB of weights took over a minute.

## How precise a normalizer must be

Training uses `ln Z` and `ln R` only inside exponentials, so an error of δ changes a row's gradient by
the share δ. Screening already estimates `R` from a sample of the class blocks, with a much larger error
than a fine rounding would add. So both were rounded after each epoch, to a step that was varied.
Each cell is top-1 and log-loss on the test rows, from one run. The second column shows what a
change of seed does.

| Data | `f32` | `f32`, another seed | **Steps of 1/8** | Steps of 1/2 | Steps of 2 |
|---|---|---|---|---|---|
| `wordnet` | 54.70 / 2.341 | 54.75 / 2.343 | 54.78 / 2.341 | 54.68 / 2.341 | 54.68 / 2.347 |
| `places` | 46.37 / 4.214 | 46.45 / 4.204 | 46.29 / 4.204 | 46.32 / 4.217 | 46.28 / 4.233 |
| `three-rows` | 30.91 / 6.079 | 30.82 / 6.082 | 30.87 / 6.078 | 30.87 / 6.076 | 30.85 / 6.062 |
| `lopsided` | 65.57 / 1.626 | 65.44 / 1.629 | 65.63 / 1.629 | 65.55 / 1.628 | 65.65 / 1.656 |
| `long-rows` | 81.92 / 1.009 | 81.50 / 1.014 | 81.75 / 1.010 | 81.85 / 1.008 | 81.69 / 1.010 |
| `next-word` | 15.61 / 6.067 | 15.54 / 6.065 | 15.63 / 6.065 | 15.63 / 6.067 | 15.57 / 6.097 |
| `overfit` | 95.45 / 0.397 | 95.51 / 0.386 | 95.50 / 0.397 | 95.48 / 0.398 | 95.51 / 0.413 |
| `uneven` | 60.59 / 1.924 | 60.59 / 1.928 | 60.56 / 1.925 | 60.51 / 1.924 | 60.62 / 1.919 |
| `catalogue` | 77.13 / 1.033 | 77.18 / 1.032 | 77.13 / 1.034 | 77.17 / 1.034 | 77.15 / 1.038 |
| `many-classes` | 50.90 / 3.401 | 50.85 / 3.403 | 50.92 / 3.403 | 50.93 / 3.403 | 50.90 / 3.403 |

Steps of 1/8 and of 1/2 are both within the noise of a seed, and steps of 2 cost up to 0.03 of log-loss.
So 11043ff rounds to 1/8, which lets both numbers fit in 16 bits. One byte would need steps of about 1
and a narrow range. It would save a further eighth of the old size, at a risk on data that we have not
seen, and was not built.

`--exact` and dense data are not screened, so their `R` is exact, and their normalizers are not rounded.
Their pinned fingerprints did not change. The stored form is lossless for any normalizer: one that has
no code, such as a held-out row's, is written in full after the codes. So admission still reserves
8 bytes a row, although about 2 are used.

## The merge

A holder's mass must be sent exactly, or the bits would depend on who ran which lap. But most of a
tally's four 16-bit words are zero on any one holder, so only the others are sent, behind a mask.

These figures are from 2.5 million listings with pairs of words, on four nodes of two threads that each
held all the rows. The nodes shared one machine with a load average of 60 to 85 on 32 cores, so the
times show proportions only. Separate machines were not measured here.

| | Before 11043ff | After it | After d282dbf |
|---|---|---|---|
| Bytes that the nodes sent in the whole job | 3,539 MiB | 2,852 MiB | |
| The exported folder | 358 MiB | 216 MiB | |
| A merge task, from the last stage to its end | | 120 to 180 ms | 70 to 100 ms |

The guess was that a merge waits for the network. A profile showed that over 90 ns of each row went on
working out the next normalizer. That code was compiled for any x86-64, so each fused multiply-add was a
call to a library. d282dbf runs it with vector instructions, to the same bits. Packing a tally takes
about 3 ns, adding a packed one 1 ns, and unpacking a normalizer 1.5 ns. The last two cells of the table
also differ in their disks, which were in memory for the second.

A merge was already shared among a slice's holders. Now each also uses all its threads, and the next
epoch unpacks each span as it arrives. The merge does not overlap the laps: with one slice, no row's
mass is complete until the last lap ends.

## Writing and fetching

- `train` wrote each epoch's normalizers to its checkpoint, and again to the model. `--keep-epochs`
  repeated all the earlier ones in each folder. Now there is one file for an epoch, and folders have hard
  links to it. For 200,000 rows and ten kept epochs, the normalizers take 4 MiB in place of 100.
  Leaving earlier epochs out of a kept folder would be simpler, but it could not be audited.
- The checkpoint's class blocks are a model's folder with no catalogue, so its own format is gone.
  A checkpoint of a tiny job takes about half a millisecond longer for that.
- `export` fetches up to 8 spans of each of 4 epochs at once, beside the weights. `--no-normalizers` is
  not the default, because a job may be deleted after its export, and then could never be audited.
