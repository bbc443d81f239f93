# Removing the guesses that could ruin a model

## The problem

Recipe 13 guessed more from the data than recipe 10 had, and gained on the benchmarks. On a tester's own data three of its guesses lost 13 to 50 points against release 0.9.0, with no option given.
The rule is now that a guess goes if it can lose ten points, and that its option stays.

| Guess | What it had gained | What it lost | Now |
|---|---|---|---|
| Rows that share five bins of numbers are variants | Nothing that the 74 real tables show | Top-1 fell from 90% to 40%, and certain answers stated 5% | Only terms and categories count. Give `--group-column` |
| Texts are joined if a contest says so | 2 to 5 points on some tables | 13 points on drawn rows, and 29 on WordNet's | Give `--join-text` |
| A contest chooses `--terms` from each text's first KiB | Not measured on such texts | Top-1 fell from 60% to 23% | `plain`, if over a quarter of the rows are cut short |

## What we did not do

- **Drop the variants of all data that has bins.** Listings with one title and several prices are the commonest variants, and would have been too sure again. So bins still belong to the key,
  and only do not count towards the five features that make it looser.
- **Weigh the contest's sample by the classes' rows.** That might have mended the joining, but it adds an estimate to a guess.
- **Keep whole texts in the sample.** A contest already takes nearly all the memory of the smallest node.

## The measurements

`benches/learner/no_worse.py` with three seeds, against release 0.12.0, found no miss on the 74 real tables. The mean top-1 and the mean log-loss changed by under 0.05 points and 0.05%.
The worst was `table-planes`, with −1.5 ± 1.0 points.
