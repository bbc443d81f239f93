# How fast text is read

Ingest took raw text at 23 to 38 MB/s a core. This entry is about its first step: finding a row's cells, cutting them into terms, and giving the terms their keys.
The keys could not change, because saved models depend on them.

The figures are MB/s of one core's CPU time, as medians of 15 alternated runs for reading and 7 for all of ingest. The machine was overloaded, and single runs differed by a quarter.
`kernel` is 97 MB of that set, and `listings` is 84 MB from `synth --listings` (21 MB with characters).

| Data | Reading, 1c54a5b | Reading, 78dff0b | All of ingest, 1c54a5b | All of ingest, 78dff0b |
|---|---|---|---|---|
| `kernel`, words | 201 | 243 | 73 | 72 |
| `kernel`, pairs of words | 135 | 166 | 42 | 43 |
| `listings`, pairs of words | 148 | 190 | 41 | 43 |
| The same with its brand and price | 124 | 145 | 31 | 32 |
| `listings`, words and characters 2-4 | 22 | 40 | 9.5 | 11.2 |

**The guess that the readers were the slow part was wrong.** They were a quarter to a third of ingest, so reading a fifth faster is lost in the noise of the whole. Only runs of
characters, of which a row has over a hundred, gained clearly. The rest is spread thinly: on `listings`, scattering takes 12%, the chunk's dictionary 13%, copying 5%, and ordering the classes about 15%.

What changed:

- **Sorting a row's keys** was a third of reading. They are hashes, so an insertion sort mispredicts a branch for nearly each. Up to 32 keys are now ranked in SIMD, and
  more go through a counting sort. Ranking always in 32 lanes gained about half as much as choosing among 8, 16 and 32.
- **ASCII text** is put in lower case and cut into words by one loop without branches. Other text takes the general way, and a property test holds the two together.
- **The dictionary's slots** are prefetched before the row's label is looked up, so that those cache misses overlap. Its share of ingest fell from 12% to 10%.

What did not:

- Dropping rare terms without a branch while scattering made no difference to its share of the profile, so it was not kept.
- Not sorting at all would save under a tenth of ingest. But the order of a row's features decides the last bits of its scores, so it must not depend on the order in which
  cells are read, and it must stay as it was for saved models.
- `csv-core` takes 16% of reading when every field is quoted. That is too little of ingest to write our own.

## Decimals

Our own parser read eight digits at a time ([ingest.md](ingest.md)), in 100 lines that needed an argument about rounding. `fast-float2` replaced it in 2a0e16c, and gives the same bits.

| LIBSVM, medians of 7 runs | Reading, ours | Reading, `fast-float2` | All of ingest, ours | All of ingest, `fast-float2` |
|---|---|---|---|---|
| Four decimal places | 835 | 768 | 178 | 180 |
| 17 digits | 1,022 | 924 | 228 | 224 |

Reading is up to a tenth slower, and ingest as a whole is as fast as it was, so the library stays.
