# split-laps-strengthen-the-penalty

**How it showed.** With `-C 1 --part-rows 200`, the top-1 on 3,000 rows of 100 dense columns and 10 classes was 44.4. Without
`--part-rows` it was 57.8. Commit e5a49b2c gives the same figures, and no parent is needed.

**Found by:** a fuzzer of warm starts with split laps. It looked for a reported loss of five points against e5a49b2c with constant
week numbers. In 578 random cases of that kind, the top-1 was never more than two points under that commit's.

**The cause.** `Combiner::finish` gave a common feature the mean of the parts' changes, and then applied the penalty of the whole lap.
Each of 15 parts has a 15th of the rows, so the penalty is 15 times as strong beside the data. Whole laps with `-C 0.067` gave 45.1.

**The fix.** If the options give `C`, each weight gets the same share of the lap's penalty as it gets of the sum of the parts' changes.
That is one part's penalty for a common feature, and `max|Δ| / Σ|Δ|` of the whole for any other. The block's unit takes only one
part's penalty, so that no stored weight has to grow. The default `C` was tuned with the old rule, and keeps it: on the case above, its
top-1 is 58.40 with split laps and 58.73 with whole ones. A flag at the end of the schedule says which rule applies. So a job that
is under way on a cluster keeps its rule, and `audit` checks an earlier model by the old one.

**A failed attempt.** The first change gave only the common features one part's penalty. It cured the dense case, but little of the loss
on text, where most features are in several parts without being common. And on `wordnet-topics` with `-C 10`, it lowered the top-1 for each of
eight seeds, from a mean of 79.76 to 79.52. With the fix that mean is 79.73, and the largest fall is 0.13.

**The measurements.** Each cell has the top-1 and the log-loss of one run. Before is commit 5f82b141. The tables have a million rows that were
drawn from a softmax model, as in `known_truth.rs`. "Linux" is 473,102 lines of its C code, and the class is the top folder.

| Data | Options | Before | Common features only | The fix | Whole laps |
|---|---|---|---|---|---|
| The case above | `-C 0.1 --part-rows 200` | 17.63, 2.247 | 50.03, 1.697 | 50.03, 1.697 | 49.50, 1.707 |
| The case above | `-C 1 --part-rows 200` | 44.50, 1.903 | 57.70, 1.170 | 57.70, 1.170 | 57.80, 1.176 |
| Codes, 2 classes | `-C 0.001` | 61.93, 0.661 | 64.11, 0.633 | 64.11, 0.633 | 64.10, 0.634 |
| Codes, 2 classes | `-C 1` | 64.09, 0.633 | 64.04, 0.634 | 64.04, 0.634 |  |
| Codes, 10 classes | `-C 0.001` | 30.05, 2.122 | 43.34, 1.625 | 44.67, 1.589 | 45.49, 1.569 |
| Codes, 10 classes | `-C 1` | 49.58, 1.441 | 49.59, 1.440 | 49.54, 1.440 |  |
| Dense, 2 classes | `-C 0.001` | 67.37, 0.610 | 67.36, 0.599 | 67.36, 0.599 |  |
| Dense, 2 classes | `-C 1` | 67.38, 0.602 | 67.37, 0.602 | 67.37, 0.602 |  |
| `wordnet-topics` | `-C 1` | 74.18, 0.941 | 75.41, 0.881 | 77.28, 0.804 | 77.46, 0.797 |
| `wordnet-topics` | `-C 10` | 79.85, 0.707 | 79.54, 0.711 | 79.76, 0.703 | 79.70, 0.708 |
| `wordnet-topics` | `-C 10 --part-rows 5000` | 79.16, 0.748 | 78.92, 0.751 | 79.54, 0.725 | 79.70, 0.708 |
| `wordnet-topics` | `-C 100` | 79.89, 0.703 | 79.95, 0.703 | 79.92, 0.703 |  |
| `wordnet-topics` | `-C 100 --part-rows 5000` | 79.56, 0.725 | 79.57, 0.726 | 79.60, 0.723 |  |
| `countries` | `-C 1` | 50.43, 2.267 | 50.77, 2.249 | 51.67, 2.203 |  |
| `countries` | `-C 10` | 61.62, 1.722 | 61.54, 1.722 | 61.62, 1.720 |  |
| `countries` | `-C 100` | 61.82, 1.730 | 61.92, 1.730 | 61.77, 1.729 |  |
| Linux | `-C 1` | 79.66, 0.676 | 81.46, 0.614 | 86.76, 0.445 | 87.35, 0.423 |
| Linux | `-C 10` | 88.24, 0.394 | 88.30, 0.392 | 88.61, 0.382 |  |
| Linux | `-C 100` | 88.69, 0.378 | 88.73, 0.377 | 88.77, 0.377 |  |

With the default `C`, each of these sets has the same fingerprint before and after.

**The tests.** `test_split_laps_do_not_strengthen_the_penalty` is the case above. `split_laps_keep_a_given_c_for_common_features` and
`split_laps_keep_a_given_c_for_rarer_features` compare split laps with whole ones.
`split_laps_pass_with_a_summed_penalty_and_with_an_averaged_one` audits a model of each rule.

**The cost.** Jobs with both a given `C` and split laps give other bits, and their `C` is in effect larger than it was. An earlier build cannot
audit their models. On Linux with `-C 10`, the weights took 1,540 KiB and not 1,388, and `train` took 24.3 processor seconds and not
22.0, in one run each on a busy machine.
