# The default terms of a text

**The problem.** Up to recipe 10, a word was a run of letters and digits, and a term's value was its count times its idf. That is
scikit-learn's tf-idf. It drops punctuation, which marks sizes, lists and code, and `350ml` shares nothing with `500ml`.

**The options** were built with a switch for each part (commit bd88d00d, `TERM_PARTS`), and compared with 0.9.0 by
`benches/learner/no_worse.py`. Cells are changes of top-1, in points. Single parts had one seed, and the last two columns three.
The 95% margins are 0.3 to 0.7, but about 1.2 on `thai` and 3 on `chinese-documents`.

| Data | Top-1 of 0.9.0 | Punctuation | Cuts at digits | Once a row | Those three | **And the ends** |
|---|---|---|---|---|---|---|
| `thai` | 72.6 | −0.40 | −0.67 | −0.27 | −0.90 | +0.09 |
| `chinese` | 74.6 | +1.04 | +0.34 | +0.17 | +0.54 | +0.90 |
| `german` | 74.2 | +0.51 | +0.07 | −0.09 | +0.62 | +1.06 |
| `sections` | 79.6 | +0.40 | +0.15 | +0.30 | +0.43 | +0.49 |
| `package-names` | 85.5 | −0.02 | −0.02 | −0.06 | +0.15 | +0.20 |
| `chinese-documents` | 78.8 | −0.48 | 0.00 | +0.24 | +1.11 | +1.67 |
| `wordnet` | 58.7 | +0.66 | +0.10 | +1.02 | +2.20 | +1.88 |
| `places` | 46.4 | 0.00 | 0.00 | +0.20 | +0.21 | +0.21 |
| Mean | | +0.21 | 0.00 | +0.19 | +0.55 | **+0.81** |
| Log-loss, geometric mean | | −1.3% | 0.0% | −0.7% | −1.5% | **−1.9%** |

Cuts at digits gain nothing on these sets, which have few numbers. They are kept for product titles, which have many, and which this
table does not measure.

The ends cost two more terms a row, so they were also tried with `--ngrams 2` alone, which is what large data gets. With one seed, they gained
0.2 to 1.2 points on six sets, lost 0.6 on `wordnet`, and changed nothing on the two million `short-rows`. All four parts gain 0.4 points there.

**Digits are cut only where there are pairs.** The first version cut them with `--ngrams 1` too. `k3 other7` was then the same text as
`k7 other3`, and a test whose texts give their labels away got wrong answers. With pairs, `k 3` is still a term.

**The ends are pairs only.** As words of their own, `<start>` and `<end>` would be in every row, so a text of unknown words would no longer
look empty.

**The rule is a recorded option,** `--terms`. A catalogue from before version 9, and a job's record from before version 9, are given `plain`
when they are read. The fingerprint covers the rule. A warm start inherits it, since its parent's weights belong to its parent's terms.

**What else had to change.**

- The choice of features goes by the number and the length of words. It still counts runs of letters and digits, so no choice has moved.
- A text can now have a word for each byte, and not for every second, so the bound on a long line's terms has doubled.
- Quotes that may or may not belong to a tab-separated text used to matter only with runs of characters. Now they always do, so that doubt
  is raised for large data too.

**The cost.** Three million made-up listings in 8,000 classes took 52.5, 53.2 and 53.1 processor seconds, against 50.6, 49.0 and 51.1 with
release 0.9.0, in turns on a busy machine. With `--terms plain` they took 48.1, 52.1 and 49.2. Top-1 was 90.1 in all three.

**Where it loses.** On 600 made-up titles of five noisy words, in which a class shows only by how often a run of characters recurs, top-1 fell
from 94 to 86 between release 0.9.0 and this recipe. In recipe 12, over four draws, it has 86.0, and 76.0 if the words have digits. `--terms plain` gives 94.2 for both, as 0.9.0 does.
With single words alone both releases have 89, so the loss is in the pairs or the runs of characters. Choosing the rule on held-out rows would cover such data, but a
[trial](trials.md) sees only rows that are cut already, so the rows would have to be read twice. Recipe 13 [does that](chosen-terms.md).
