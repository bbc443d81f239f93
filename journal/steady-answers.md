# Steady answers

**Problem.** A retrain changes many answers that are near ties, although it is no better on them, and each change costs the people downstream.

**Measurements.** The old model had 99% of the rows, and the new one all of them and another seed. Each cell has the share of 20,000 test rows that
changed, and the top-1, in one run.

| `--switch-odds` | WordNet | Debian's maintainers | Place names |
|---|---|---|---|
| 1, which is the new model's best | 12.9%, 53.36% | 7.8%, 71.23% | 21.0%, 29.84% |
| 1.5 | 7.7%, 53.51% | 4.4%, 71.36% | 13.3%, 29.98% |
| 3 | 2.6%, 53.56% | 1.5%, 71.48% | 5.2%, 29.95% |
| 10 | 0.2%, 53.35% | 0.2%, 71.39% | 1.1%, 29.81% |

**Choice.** The default is 3. Top-1 even rises a little, as two models now have a say. At 10 hardly anything changes, so a better model would gain nothing either.

A label under `--min-probability` never stays, since that option promises that no label under it is given. So with a threshold of 0.5 or more,
`--previous-column` only adds the column `changed`.
