# An encoder that was fitted to the training rows

**The problem.** Such a vector looks far better than the text on every training row, held out or not, and takes the whole blend. The model is then worse than the text alone, and too sure.

**No data can show it.** The drawn test of this bug has exactly the training rows that a very good encoder would give. So any default that is safe for one costs the other.

Each real case has 6,000 rows of 50 classes, and one run. The fitted encoders are the hidden layer of a small network, and the cosines to the classes' means. An honest vector is drawn.
Cells have top-1, the mean stated probability and the log-loss on new rows.

| | The text alone | 0.11.0 | The least vector, within 2% | Within 10% |
|---|---|---|---|---|
| Drawn, fitted | 73, 70, 1.03 | 65, 79, 1.40 | 87, 85, 0.47 | 85, 81, 0.55 |
| `wordnet`, a network | 74, 77, 0.87 | 72, 86, 1.23 | 72, 86, 1.23 | 75, 89, 1.16 |
| `sections`, a network | 68, 70, 1.40 | 63, 91, 2.79 | 65, 96, 7.44 | 67, 88, 2.13 |
| `sections`, the means | 68, 70, 1.40 | 65, 75, 1.80 | 65, 75, 1.80 | 65, 75, 1.80 |
| `sections`, honest | 68, 70, 1.40 | 96, 97, 0.13 | 95, 94, 0.16 | 92, 90, 0.28 |

**What failed.** The last two columns keep the text's own weight, and add the least of the vector that brings the held-out loss within that share of the text's loss of the best
("Try the least vector that is nearly as good as the best blend"). That passes the drawn test, mends no real case, and costs honest vectors up to 4 points. It was reverted.

**The choice: ask.** `--calibration-group` names rows that the encoder has not seen, such as those on which it was validated. Only they are held out, so they alone fit the blend and the calibration. Here the encoders
were fitted to 5,400 of the rows.

| | The text alone | No option | `--calibration-group` |
|---|---|---|---|
| `wordnet`, a network | 74.4, 77, .872 | 72.7, 82, 1.004 | 74.8, 80, .858 |
| `sections`, a network | 67.8, 70, 1.400 | 63.2, 79, 1.736 | 67.4, 68, 1.395 |
| `maintainers`, a network | 69.9, 72, 1.264 | 68.5, 81, 1.475 | 70.8, 73, 1.222 |
| `maintainers`, the means | 69.9, 72, 1.264 | 67.9, 75, 1.536 | 70.0, 72, 1.272 |
| `sections`, honest | 67.8, 70, 1.400 | 87.7, 89, .439 | 87.6, 88, .437 |

**The signs.** A fitted encoder of a text *displaces* it: the text says much alone, and gets next to no weight. A trial on up to 8,192 rows looks for that, and the job warns. It did so for 8 of 10 fitted encoders, and for
none of 6 honest vectors. It does not refuse, because an honest encoder that knows all that the text says gives the same signs. So `encoder-of-the-training-rows-takes-the-blend` stays open for a job without the option.

**Why the signs still do not refuse.** We meant to refuse on them until `--calibration-group` is given, and first tried an honest encoder of the kind that users have: all-MiniLM-L6-v2 beside the text itself.
It gave the signs in 2 of 17 jobs on four real sets of 600 to 8,000 rows. In those two, the vector raised top-1 from 65 to 79 and from 96 to 98. So a refusal would stop sound jobs, and could stop a weekly one in any week,
until its rows had been written again with a group column. The signs also miss a fifth of the fitted encoders.
