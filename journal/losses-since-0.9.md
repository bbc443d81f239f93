# Release 0.12.0 against 0.9.0, by the rule for losses

**The rule.** Over three seeds, no data set may lose over 0.5 points of top-1 or gain over 2% of log-loss, beyond sampling error, and the means may not get worse. We ran [`no_worse.py`](../benches/learner/README.md) against release 0.9.0.
**None of its 105 sets that we ran is a miss.** There was no time for `many-classes`, `catalogue`, `dense`, `gaussian`, `long-rows`, `short-rows`. The machine was very busy, so we give no times.

The tables ran with the release's last learner. The other sets ran just before its last change, which concerns only data with a text and another column. Three of them were trained again, and had the same fingerprints.

**The 74 tables** gain 1.32 points of top-1 on average, and their log-loss falls by 16.0%. The worst are tiny: `ionosphere` has −4.4 ± 4.2 points, which only just passes, and `tae` −4.4 ± 7.2.

**Numbered features** have not moved: `digits`, `next-word`, `uneven`, `three-rows`, `lopsided`, `wordnet`, `uneven-scaled`, `overfit`, `places`.

**Raw text:**

| Data | Top-1: old, new | Change | Log-loss | Change, % | Calibration error |
|---|---|---|---|---|---|
| `thai.tsv` | 72.33, 74.91 | +2.58 ± 1.45 | 0.913, 0.869 | −4.8 ± 2.9 | 6.0, 4.3 |
| `three-rows.tsv` | 30.84, 53.82 | +22.98 ± 0.78 | 6.017, 3.394 | −43.6 ± 1.1 | 6.1, 10.0 |
| `unicode-names.tsv` | 70.22, 69.92 | −0.30 ± 0.77 | 1.112, 1.114 | +0.2 ± 1.2 | 5.0, 5.4 |
| `chinese-documents.tsv` | 78.76, 80.43 | +1.67 ± 2.90 | 0.899, 0.897 | −0.2 ± 11.5 | 2.4, 3.0 |
| `package-names.tsv` | 85.75, 85.75 | +0.00 ± 0.28 | 0.582, 0.581 | −0.1 ± 1.0 | 2.0, 1.3 |
| `chinese.tsv` | 74.57, 75.11 | +0.54 ± 0.61 | 1.036, 1.020 | −1.5 ± 1.2 | 2.9, 3.1 |
| `japanese.tsv` | 74.09, 75.42 | +1.34 ± 0.65 | 1.034, 0.986 | −4.7 ± 1.4 | 2.2, 1.4 |
| `german.tsv` | 73.53, 74.38 | +0.85 ± 0.56 | 1.024, 0.978 | −4.5 ± 1.2 | 2.7, 2.2 |
| `wordnet-words.tsv` | 31.11, 32.27 | +1.16 ± 0.49 | 4.357, 4.300 | −1.3 ± 0.4 | 6.4, 6.2 |
| `countries.tsv` | 61.91, 76.18 | +14.27 ± 0.57 | 1.720, 1.040 | −39.5 ± 1.3 | 2.5, 1.6 |
| `sections.tsv` | 79.78, 80.23 | +0.44 ± 0.44 | 0.810, 0.791 | −2.4 ± 1.0 | 1.2, 1.4 |
| `places.tsv` | 46.41, 74.05 | +27.64 ± 0.66 | 4.063, 1.579 | −61.1 ± 1.2 | 4.7, 5.7 |
| `maintainers.tsv` | 76.57, 76.83 | +0.26 ± 0.49 | 1.311, 1.294 | −1.3 ± 0.8 | 2.7, 2.4 |
| `wordnet-topics.tsv` | 79.76, 82.19 | +2.43 ± 0.44 | 0.703, 0.619 | −11.9 ± 1.3 | 1.8, 1.7 |
| `no-spaces.tsv` | 55.19, 56.70 | +1.52 ± 0.61 | 2.183, 2.153 | −1.4 ± 0.8 | 6.2, 6.9 |
| `wordnet.tsv` | 58.74, 62.28 | +3.54 ± 0.61 | 1.980, 1.816 | −8.3 ± 1.0 | 8.1, 8.4 |
| `function-names.tsv` | 84.82, 84.82 | −0.00 ± 0.14 | 0.849, 0.851 | +0.2 ± 0.8 | 2.2, 2.0 |
| `translations.tsv` | 25.20, 29.22 | +4.02 ± 0.25 | 6.010, 5.296 | −11.9 ± 0.3 | 9.5, 14.8 |
| `comments.tsv` | 66.11, 66.57 | +0.45 ± 0.26 | 1.774, 1.769 | −0.3 ± 0.5 | 2.8, 3.0 |
| `long-rows.tsv` | 81.84, 82.58 | +0.75 ± 0.64 | 0.884, 0.850 | −3.8 ± 2.7 | 2.5, 2.5 |
| `many-classes.tsv` | 54.66, 55.89 | +1.23 ± 0.24 | 3.061, 2.974 | −2.8 ± 0.4 | 6.0, 6.4 |
| `short-rows.tsv` | 73.40, 73.79 | +0.39 ± 0.19 | 1.452, 1.424 | −2.0 ± 0.4 | 2.8, 2.6 |

The rule does not cover the last column. It has risen by 4 and 5 points on `three-rows` and `translations`, and we did not look for the cause.

## `whole` with few rows in a class loses

A million rows of `whole` in 100,000 classes had a top-1 of 69.90 against 70.75, and a log-loss of 2.048 against 2.000, in one run each. We made the same shape a tenth as large, with the workload's options.

| Seed | 0.9.0 | 0.12.0 | With `--terms plain` | Before [the laps measured gaps](missing-parts.md#the-laps-measure-it-after-all) |
|---|---|---|---|---|
| 0 | 69.46, 1.763 | 71.27, 1.722 | 71.63, 1.683 | 71.24, 1.724 |
| 1 | 71.65, 1.685 | 71.40, 1.710 | 71.74, 1.682 | 71.23, 1.717 |
| 2 | 71.67, 1.693 | 70.96, 1.722 | 71.35, 1.703 | 70.95, 1.726 |
| 3 | 71.89, 1.677 | 70.69, 1.734 | 71.91, 1.684 | 71.10, 1.726 |

**The [default terms](default-terms.md) cost 0.6 points and 2% there,** which is at the rule's limit. `--ngrams 2` leaves no choice open, so no contest tries `plain`. With two billion rows the two releases [are level](runs-at-full-size.md).
We kept the default, since real text gains from it, and listed the loss. We did not find which of its rules costs this.

The blend's fit is as large a source of differences: in seed 0, release 0.9.0 gave the text too little weight, and lost 2 points.
