# Which features a text gets, and how many

At ef6f374 a text column gave single words unless the user asked for more. On real sets that is from 0.3 to 50 points below the best
options, and few users will search for those. This entry has the measurements behind the rule that chooses them, and behind the
decision to count a vocabulary rather than hash it.

## The grid

[benches/datasets](../benches/datasets/README.md) has 22 real tasks in raw text. We cut some to smaller sizes, and ran
`benches/learner/features.py` on them at a04efa2, which scales words and runs of characters as separate groups. Each cell is top-1 in one
run. Most test sets have 3,000 to 50,000 rows, but `thai` has 744 and `chinese-documents` 419. "Pairs" includes single words, and `2-4` means runs of two
to four characters. The rule's choice is in bold.

| Data | Rows | Rows in a class | Words in a row | Characters in a word | words | pairs | 3 | 2-4 | 3-5 | pairs+3 | pairs+2-4 | pairs+3-5 | Behind the best |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `chinese` | 37,157 | 483 | 11.8 | 1.2 | 60.8 | 68.8 | 71.1 | 73.8 | 70.0 | 73.7 | **74.5** | 73.3 | 0.0 |
| `chinese` | 3,000 | 39 | 11.8 | 1.2 | 43.5 | 47.0 | 44.2 | 52.3 | 43.2 | 50.8 | **52.7** | 50.9 | 0.0 |
| `chinese-documents` | 3,771 | 23 | 75.0 | 1.0 | 76.1 | **78.8** | 68.3 | 77.6 | 63.7 | 79.2 | 79.5 | 78.8 | 0.7 |
| `comments` | 60,000 | 27 | 30.0 | 4.5 | 51.0 | 51.8 | 48.8 | 50.1 | 50.4 | 52.7 | **52.9** | 53.1 | 0.1 |
| `comments` | 10,000 | 7 | 30.0 | 4.5 | 29.8 | 29.7 | 29.1 | 30.1 | 30.0 | 31.7 | **31.8** | 31.6 | 0.0 |
| `comments` | 2,000 | 3 | 30.0 | 4.5 |  | 13.8 | 14.8 | 14.7 |  | 15.4 | **15.2** |  | 0.2 |
| `countries` | 173,458 | 732 | 1.6 | 5.2 | 27.1 | 27.6 | 55.0 | 61.2 | 60.6 | 57.0 | **61.6** | 61.6 | 0.0 |
| `countries` | 10,000 | 46 | 1.6 | 5.2 | 18.2 | 18.2 | 32.2 | 34.8 | 33.1 | 33.1 | **35.4** | 33.7 | 0.0 |
| `function-names` | 200,000 | 81 | 3.6 | 4.6 | 81.1 | 82.2 | 83.0 | 84.0 | 84.2 | 84.8 | **84.9** | 84.6 | 0.0 |
| `function-names` | 20,000 | 10 | 3.6 | 4.6 | 55.7 | 55.3 | 62.9 | **63.2** | 61.3 | 61.8 | 61.8 | 60.7 | 0.0 |
| `function-names` | 6,000 | 4 | 3.6 | 4.6 |  | 35.9 | 44.9 | **44.7** |  | 42.8 | 42.5 |  | 0.3 |
| `german` | 49,035 | 598 | 5.5 | 6.1 | 64.6 | 66.1 | 70.2 | 72.4 | 71.9 | 73.5 | **73.9** | 73.4 | 0.0 |
| `german` | 3,000 | 39 | 5.5 | 6.1 | 41.9 | 41.9 | 47.9 | 49.5 | 48.1 | 48.8 | **49.9** | 48.4 | 0.0 |
| `japanese` | 31,693 | 412 | 8.4 | 2.5 | 59.2 | 61.9 | 72.4 | 74.4 | 72.2 | 73.2 | **74.4** | 73.4 | 0.1 |
| `japanese` | 2,000 | 29 | 8.4 | 2.5 |  | 37.2 | 46.0 | 50.5 |  | 46.4 | **48.7** |  | 1.8 |
| `long-rows` | 30,000 | 16 | 120.0 | 4.5 | 71.1 | 70.4 | 68.8 | 68.9 | 69.7 | 71.4 | **71.2** | 71.0 | 0.3 |
| `long-rows` | 5,000 | 5 | 120.0 | 4.5 | 45.8 | 44.8 | 45.6 | 45.7 | 45.9 | 47.0 | **47.0** | 46.6 | 0.0 |
| `maintainers` | 51,723 | 55 | 6.7 | 5.8 | 72.9 | 76.0 | 72.8 | 73.1 | 73.3 | 77.0 | **77.1** | 77.0 | 0.0 |
| `maintainers` | 8,000 | 11 | 6.7 | 5.8 | 52.8 | 53.1 | 56.2 | **56.7** | 55.7 | 56.3 | 56.4 | 55.7 | 0.0 |
| `maintainers` | 2,000 | 5 | 6.7 | 5.8 |  | 37.2 | 41.9 | **42.6** |  | 41.3 | 41.4 |  | 0.0 |
| `many-classes` | 200,000 | 8 | 7.8 | 4.3 | 34.2 | 33.1 | 34.6 | **35.1** | 35.0 | 35.7 | 35.5 | 35.5 | 0.5 |
| `many-classes` | 40,000 | 3 | 7.8 | 4.3 |  | 15.1 | 17.8 | **18.0** |  | 17.3 | 17.2 |  | 0.0 |
| `no-spaces` | 84,769 | 35 | 3.7 | 21.7 | 6.0 | 6.0 | 53.0 | **55.2** | 55.5 | 49.8 | 50.4 | 50.4 | 0.3 |
| `package-names` | 57,278 | 988 | 2.7 | 5.6 | 80.2 | 80.3 | 84.3 | 85.4 | 85.3 | 85.3 | **85.5** | 85.6 | 0.1 |
| `package-names` | 2,000 | 37 | 2.7 | 5.6 |  | 67.5 | 72.4 | 72.7 |  | 72.5 | **72.5** |  | 0.2 |
| `places` | 170,155 | 11 | 1.7 | 5.0 | 10.0 | 10.1 | 45.2 | **46.3** | 42.3 | 45.2 | 46.0 | 42.4 | 0.0 |
| `sections` | 53,973 | 931 | 6.8 | 5.8 | 77.4 | 78.2 | 76.6 | 77.5 | 77.6 | 78.9 | **78.9** | 78.9 | 0.0 |
| `sections` | 5,000 | 86 | 6.8 | 5.8 | 66.2 | 66.1 | 66.1 | 66.8 | 66.2 | 67.6 | **67.7** | 67.4 | 0.0 |
| `short-rows` | 200,000 | 75 | 7.8 | 4.3 | 53.2 | 54.7 | 52.5 | 53.8 | 54.0 | 56.5 | **56.7** | 56.4 | 0.0 |
| `short-rows` | 20,000 | 10 | 7.8 | 4.3 | 29.0 | 28.0 | 31.2 | **31.8** | 31.4 | 30.9 | 31.1 | 30.7 | 0.0 |
| `short-rows` | 5,000 | 4 | 7.8 | 4.3 |  | 14.6 | 17.9 | **18.2** |  | 17.3 | 17.4 |  | 0.0 |
| `thai` | 6,703 | 319 | 4.2 | 5.3 | 55.5 | 55.6 | 70.2 | 71.4 | 69.5 | 69.6 | **71.1** | 68.5 | 0.3 |
| `three-rows` | 38,325 | 3 | 1.7 | 5.0 | 5.4 | 5.3 | 30.3 | **30.8** | 28.2 | 30.1 | 30.6 | 28.1 | 0.0 |
| `translations` | 100,000 | 4 | 7.3 | 4.8 | 11.6 | 11.9 | 18.4 | **18.6** | 17.2 | 17.1 | 16.9 | 16.3 | 0.0 |
| `unicode-names` | 28,230 | 26 | 4.2 | 5.5 | 55.3 | 56.9 | 68.6 | 68.2 | 66.7 | 70.2 | **70.5** | 68.7 | 0.0 |
| `unicode-names` | 6,000 | 6 | 4.2 | 5.5 |  | 41.7 | 50.4 | **51.2** |  | 50.7 | 51.1 |  | 0.0 |
| `wordnet` | 84,768 | 35 | 15.3 | 5.2 | 54.9 | 56.8 | 51.5 | 53.4 | 54.5 | 57.8 | **58.7** | 58.6 | 0.0 |
| `wordnet` | 10,000 | 5 | 15.3 | 5.2 | 30.2 | 30.4 | 29.2 | 30.3 | 30.7 | 33.3 | **33.2** | 33.4 | 0.1 |
| `wordnet` | 3,000 | 2 | 15.3 | 5.2 |  | 17.7 | 17.7 | 18.6 |  | 20.2 | **20.2** |  | 0.0 |
| `wordnet-topics` | 84,224 | 2,054 | 12.9 | 4.9 | 76.2 | 78.7 | 71.4 | 75.2 | 76.3 | 78.9 | **79.8** | 79.8 | 0.0 |
| `wordnet-topics` | 3,000 | 75 | 12.9 | 4.9 | 56.3 | 56.7 | 55.0 | 57.4 | 58.2 | 59.4 | **60.4** | 60.0 | 0.0 |
| `wordnet-words` | 75,295 | 31 | 2.9 | 6.8 | 24.3 | 24.3 | 27.7 | 29.5 | 29.3 | 29.9 | **30.5** | 30.3 | 0.0 |
| `wordnet-words` | 20,000 | 8 | 2.9 | 6.8 |  | 15.6 | 18.9 | **19.6** |  | 20.3 | 20.8 |  | 1.3 |

Above a million rows, time matters too. These runs are at cec4539, on a busy machine, so the last column compares processor time.

| Data | Rows | Pairs | Pairs and runs of 3 | Times as long |
|---|---|---|---|---|
| `many-classes` | 1,000,000 | 53.4 | 54.7 | 2.0 |
| `short-rows` | 2,000,000 | 73.3 | 73.7 | 2.2 |
| `synth --listings` | 2,500,000 | 88.5 | 88.8 | 1.9 |
| An eighth of `kernel`'s files | 2,598,088 | 69.1 | 71.4 | 2.4 |

Runs of 2 to 4 added at most 0.1 more on the first two, at a04efa2, and took 1.4 to 1.6 times as long as runs of 3.

## The rule

The first line that matches decides. [docs/data.md](../docs/data.md#raw-text) has the rule as it was built, which also counts a column of over 20 million words as large.

| If | Features | Reason |
|---|---|---|
| A word has over 12 characters on average | 2-4 | The text has no spaces, so a "word" is a whole phrase and does not recur |
| A word has under 2 characters, and a row over 30 words | Pairs | Each ideograph is a word, so pairs are already runs of two characters. On a larger real set of this kind, adding characters lost 3 points |
| There are over a million rows, of 5 words or more | Pairs | Nearly every word has been seen, and characters would double the time |
| There are over a million rows | Pairs and runs of 3 | Short names still need characters |
| A row has under 10 words, and a class under 16 rows | 2-4 | A class shows so few words that whole words only memorise its rows |
| Otherwise | Pairs and 2-4 | It is the best choice, or close to it, nearly everywhere |

It is within 0.3 points of the best on 39 of the 43 rows of the grid, and within 1 point on 41. We chose its thresholds on these same
sets, so expect a little less on others. The misses:

- `japanese` at 2,000 rows loses 1.8 points, and `wordnet-words` at 20,000 loses 1.3.
- Above a million rows we wanted both to be within 1 point of the best and to take at most twice the time of pairs. On `kernel` no choice
  does both, and the rule keeps the time. Its lines differ by punctuation, which words leave out.
- We have no real set of over a million short names, so the fourth line rests on smaller ones. There it took 1.6 to 1.8 times as long as pairs,
  but 3.6 times on `places`, where pairs alone are useless.

Once the rule was built (30283b1), we ran all 43 again with no options. `wordnet` gave 58.4 and `places` 46.4. Against the best cells of the grid above, the same two
misses were 1.5 and 1.0 points, and no other was over 0.8.

## What else we tried

- **One choice for everything.** With both groups at length 1, pairs and 2-4 lost 4.5 points on `places` and 8.2 on `no-spaces`. Giving the words a quarter of
  the squared length cut those to 0.6 and 2.8, but lost 2.0 on `wordnet`. So no fixed share suits all. A share that grows with the words in a row,
  which [table-scaling.md](table-scaling.md) describes, removes most of the loss. The rule's first and fifth lines cover the rest.
- **One statistic, the words in a class.** It would have been simpler than the fifth line's two. But `wordnet` at 3,000 rows has as few as
  `function-names` at 20,000, and wants words as much as the other wants none.
- **Punctuation as words,** which we emulated by rewriting the text and did not build. On 2.3 million lines of `kernel`, pairs gave 60.6, pairs and runs of 3 gave 62.7 in 2.2 times
  the time, and pairs with each run of punctuation as a word gave 61.9 in 1.3 times. Those are single runs on a busy machine, with 4,800 test rows. So it may meet both aims above a million rows.
  It needs a new option in the catalogue, and a test on large text that is not code.
- **Runs of 3 to 5.** They never beat runs of 2 to 4 by more than 0.3 points when joined with pairs, and lose 3.6 on `places`.

## Counting against hashing

A vocabulary can be bounded by keeping only its commonest terms, or by hashing every term into a fixed range. `benches/learner/vocabulary.py`
measures both, with words and pairs and 4 epochs, at 60a9ffb. It emulates hashing by rewriting each term as the number of its bucket.

| Vocabulary | An eighth of `kernel`: features | Top-1 | Weights, MB | 2.5 million listings: features | Top-1 | Weights, MB |
|---|---|---|---|---|---|---|
| `--min-count 1` | 2,654,184 | 69.57 | 62 | 6,244,327 | 88.89 | 125 |
| `--min-count 2` | 1,238,624 | 69.18 | 53 | 1,899,557 | 88.68 | 101 |
| `--min-count 3` | 801,361 | 69.10 | 48 | 1,158,543 | 88.22 | 95 |
| `--min-count 5` | 486,289 | 68.49 | 43 | 674,543 | 88.11 | 88 |
| `--min-count 10` | 250,862 | 67.48 | 38 | 347,725 | 87.83 | 82 |
| `--min-count 30` | 90,808 | 66.02 | 31 | 133,292 | 86.81 | 78 |
| 2^18 buckets | 262,131 | 68.97 | 58 | 262,144 | 88.24 | 113 |
| 2^20 buckets | 964,735 | 69.32 | 61 | 1,045,845 | 88.57 | 119 |
| 2^22 buckets | 1,964,125 | 69.43 | 61 | 3,248,709 | 88.67 | 119 |
| 2^24 buckets | 2,451,287 | 69.69 | 62 | 5,214,329 | 88.76 | 124 |

We expected collisions to cost accuracy, and they hardly do. From 2^20 buckets up, hashing is as good as `--min-count 2`. At an equal number of features it
is better than dropping rare terms: by 1.5 points on `kernel`, with about 250,000. The likely reason is that a class block stores weights only for the features of its own rows, so two terms
in one bucket seldom meet. Hashing keeps the terms that occur once, which makes the weights 9 to 23% larger than with `--min-count 2`.

So accuracy is no reason to count. The reasons are that a counted feature has a name, which `--explain`, `compare` and the model folder show, and that the weights are smaller.

Dropping terms is not free, and real text loses more than the made-up listings do. With one feature for every five rows, `kernel` loses 0.7 points against `--min-count 2`,
and with one for every ten, 1.7. So the default of `--max-features` should be as high as a small node's memory allows, and serve only as a bound.

## Trying features in `tune`

`tune` used to hold a row out by a hash of its features. Trials with different features would then have been judged on different rows, and on a small set that
noise is as large as the differences above. Since 50d106b the hash is of the row's cells.
