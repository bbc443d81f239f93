# Removing the guesses that could ruin a model

## The problem

Recipe 13 guessed more from the data than recipe 10 had, and gained on the benchmarks. On a tester's own data three of its guesses lost 13 to 50 points against release 0.9.0, with no option given.
The rule is now that a guess goes if it can lose ten points, and that its option stays.

| Guess | What it had gained | What it lost | Now |
|---|---|---|---|
| Rows that share five bins of numbers are variants | Nothing that the 74 real tables show | Top-1 fell from 90% to 40%, and certain answers stated 5% | Only terms and categories count. Give `--group-column` |
| Texts are joined if a contest says so | 2 to 5 points on some tables | 13 points on drawn rows, and 29 on WordNet's | Give `--join-text` |
| A contest chooses `--terms` from each text's first KiB | Not measured on such texts | Top-1 fell from 60% to 23% | `plain` if over an eighth of the rows are cut short, unless `early` beats it |

## What we did not do

- **Drop the variants of all data that has bins.** Listings with one title and several prices are the commonest variants, and would have been too sure again. So bins still belong to the key,
  and only do not count towards the five features that make it looser.
- **Weigh the contest's sample by the classes' rows.** That might have mended the joining, but it adds an estimate to a guess.
- **Keep whole texts in the sample.** A contest already takes nearly all the memory of the smallest node.

- **Give long texts `plain` with no contest at all.** That was the first fix, and [lost the gain of `early`](bugs/long-documents-lose-their-opening-words.md). It also waited for a quarter of the rows
  to be long, and with a fifth of them long top-1 was 24 against 36.

## The measurements

`benches/learner/no_worse.py` with three seeds, against release 0.12.0, found no miss on the 74 real tables. The mean top-1 and the mean log-loss changed by under 0.05 points and 0.05%.
Twelve sets of text, `wordnet` as numbered features, `digits` and `gaussian` kept their top-1 and their log-loss in one seed. The sets from Linux's source and from GeoNames, `translations`, the other derived and
made-up numbered sets, and the other scripts of `benches/learner` but `missing_cells.py` were not run. That one gave 18 tables that have gaps a mean log-loss of 0.816 against 0.826, in one seed. Two rose, by 6% and 8%.

These sets gained only from a guess, and their option restores that. The figures are top-1.

| Data | 0.12.0 | Now | With the option |
|---|---|---|---|
| `table-planes`, three seeds | 91.1 | 89.6 | 91.2 with `--copies recurring` |
| 40,000 rows of `wordnet`, cut into two columns after two words | 54 | 50 | 54 with `--join-text` |
| The same of `wordnet-topics` | 79 | 77 | 79 |
| The same of `sections` | 79 | 77 | 79 |

## What is left

Three rules went, and the constants of the distance's sample. Two rules came for held-out rows, with three constants, and one constant for long texts. These can still lose ten points:

- Equal rows that recur may be taken for artefacts. Orders that have only their product's three sizes get 31%, and 100% with `--copies recurring`. The job prints that guess, and [no data can settle it](repeated-rows.md).
- Orders that share six categories are still taken for variants. They are all right at a stated 26%, and that guess is not printed.
- Giving n-grams ends the search, so long documents then get `fine`: 22% against 65% with `--terms plain`.
