# Choosing the terms on held-out rows

## The problem

Up to recipe 12, [a rule](text-features.md) chose a text's terms from its shape and from the number of rows. Three larger gains fit no rule. A Latin
spelling gains 27 points on `places`, and loses on Chinese, Japanese and Thai. Weights for early words gain on definitions, and lose 17 points on
`chinese-documents`. Joining a table's texts gains 2 points on one table, and nothing on another. And a small text whose classes show only in
how often a run recurs [lost up to 18 points](default-terms.md) against `--terms plain`.

## The design

- **A sample.** While the choice is open, each piece's summary keeps the raw texts of the classes with the smallest hashes: 512 KiB in all, and 8 KiB of a class.
  Small classes stay whole. It merges in any order, like the summary's other samples.
- **Contests.** The sample's classes are dealt into groups of 32. Each group is cut by the real featuriser, and a dense softmax is cross-validated on it for two
  epochs, with its own temperature. A term's weights are two cache lines, and a contest takes at most 9 MB.
- **A judge.** It starts from the old rule's guess, and tries joining, a Latin spelling, the kinds of terms, and last `early` and `plain`. A rival must lower the loss by two
  standard errors and 0.5% more, row by row.
- **A price.** From a million distinct rows or 20 million words, the guess has fewer terms, and time begins to count. At twice that size a rival must also gain 3%, and 15% for each
  doubling of the terms. So the number of rows still matters, but only as a cost that a measured gain can pay. `--features-from` removes even that.

It all runs inside the step that numbers the features, so no step, object or record had to be made safe. On a node it has one thread. The choices are values of options that
were already stored, inherited and fingerprinted (`2-4:latin`, `--terms early`), and only `--join-text` is new. `early` weighs a term by its place alone, which chunks and coded rows already
have, so choosing it needs no second reading.

The real learner was not tried as the judge. It needs a whole ingest and a schedule for each candidate, and its memory does not fit a small node's step.

## How well a contest predicts

These two tables were measured with a sample of twice the size, and up to 8,000 held-out rows in place of 3,000. Changes of log-loss in percent against `fine`, from one run each, with the first weights of `early` (a half after 8 words). Each cell has the real job's change, then the contest's with a step of 4 and three epochs, then with 16 and two.

| Data | `early` | `plain` |
|---|---|---|
| `wordnet` | −1.2, −11.7, −9.4 | +5.5, −3.0, −1.2 |
| `no-spaces` | +0.6, −0.7, +5.5 | +1.5, −4.9, +0.3 |
| `chinese-documents` | +75, +59, +83 | −2.3, −18.5, −4.2 |
| `sections` | +2.0, +4.9, +3.9 | +1.8, +1.9, +2.0 |
| `wordnet-words` | +1.1, +0.8, +1.0 | +1.2, −0.1, +1.1 |
| `thai` | +0.3, −0.3, 0.0 | +5.1, +2.1, +3.9 |
| `countries` | +0.6, +0.4, +0.4 | +0.3, +0.3, +1.6 |

- **The first contest was undertrained,** and so liked whatever puts a row's length into few terms. It chose `plain` for `no-spaces`, which lost 1.3 points. A step of 16 mends most of that, and 8 epochs add nothing to 2.
  `plain` must still gain 3% more. Where it matters, it gains over 20%.
- **32 random classes are an easier task,** so sizes are inflated, and only signs can be trusted.
- **A thinned class flatters runs of characters.** On `short-rows` and on 2.5 million listings, runs of 3 gain 8.5% and 11% in the contest, and [0.4 and 0.3 points](text-features.md) in the job. The price was set above that.
- Keeping the terms of one row, in a contest, once made a good candidate 161% worse. They are dropped, as in a job.

## The weights of early words

Top-1, from one run each. A heading gives the words, and the runs of each length, after which a term counts half.

| Data | None | 4, 24 | 8, 48 | **12, 144** | 16, 96 | 24, 144 | 32, 96 |
|---|---|---|---|---|---|---|---|
| `wordnet` | 60.7 | 58.0 | 61.3 | 62.4 | 62.1 | 62.2 | 62.5 |
| `wordnet-topics` | 80.6 | 83.1 | 82.8 | 82.3 | 82.2 | 81.9 | 81.9 |

Only these two sets gain much, and both are WordNet's, so the constants rest on little.

## The results

From `benches/learner/no_worse.py` with three seeds, against release 0.11.0. Fifteen other sets of text keep their terms.

| Data | What is chosen | Top-1: old, new | Change of log-loss, % |
|---|---|---|---|
| `places` | `latin` | 46.62, 74.05 | −61.0 |
| `three-rows` | `latin` | 30.99, 53.82 | −43.4 |
| `countries` | `latin` | 61.91, 76.18 | −39.3 |
| `wordnet` | `early` | 60.62, 62.28 | −3.7 |
| `wordnet-topics` | `early` | 80.58, 82.19 | −8.0 |
| `function-names` | `early` | 84.75, 84.82 | −0.3 |

In one run each, `translations` went from 26.2 to 29.2, with pairs and `latin`. With the larger sample, `wordnet` as two columns went from 57.0 to 61.6 (joined, and `early`). Two draws of 600 titles whose classes show in how often a run recurs went from 71.9 and 77.4
to 82.4 and 80.4, where `plain` gives 81.5 and 80.4.

The search added up to 0.8 processor seconds on small sets. In three turns on a busy machine, 600 rows took 0.08 s against 0.02 to 0.03, `thai` 0.64 to 0.71 against 0.31 to 0.46, `chinese-documents` 0.99 to 1.05 against
0.25 to 0.35, and `sections` 2.6 to 3.2 against 2.4 to 2.9.

**The first sample was too large.** With 1 MiB, a contest needed 12.7 MiB on the simulator's smallest nodes, which have 10.6, and four tests of paging had their job refused.

## Labels' names

The file is one more file of the data, with a decoder of its own, so uploads, shared folders, keys and second readings needed nothing new. A name's words may be in no other row,
and `--min-count` would drop them. So a name counts twice for its terms, by the notes that a parent's terms have. Names that match no label are refused, unless they are few enough to be
new classes. Its gain on real data was not measured here.

## What is not built

- **Several labels a row.** The design: readers give a list of labels, and an example block keeps the further ones beside a row's class. A row's normalizer `R` then leaves out all of its labels, and a wrong
  class's gradient is `exp(score) × Σ 1 / (exp(label's score) + R)`. That sum is a second stale number for each row. So it changes the kernel's tile, the mass and the merge, the stored normalizers, every reader,
  and calibration, `evaluate`, `compare` and the gate. A prototype gave 89.5 for the best label of Debian's tags, against 87.7 for a copy of the row for each label, which needs only the readers.

- **Purity,** which mixes idf with how well a term tells the class. A prototype gained 0.8 points on `wordnet` and 0.4 on `places`. It needs each term's count in each class from the
  shards, and a factor for each feature where the catalogue has one for each run of equal counts.
- Joining is all or nothing, and a joined model's warnings about unseen values cover its texts together.
- A contest ignores sample weights other than zero, and the columns that are not text.
