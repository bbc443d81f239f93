# A newcomer follows the manual

## The problem

The manual had been checked only by those who wrote the code, and by the tests that run its examples one page at a time. So a
reader who had seen none of the source followed it with release 0.5.0, in one shell and a fresh clone: the README, `tune`, the weekly
retrain and then the epoch of ARCHITECTURE.md. That reader was a model. The build was skipped.

Every example gave the result that its page promises: a top-1 of 54.5%, `thrush` at 0.74, the same bits on four nodes, and a
gate that stops the third week.

## What tripped the reader

| Where | What happened | What changed |
|---|---|---|
| The README | It never wrote answers to a file, though that is what a model is for. | It runs `predict --out`. |
| `tune`, after the README | It failed with `the cluster does not answer`. The README had left `ROTAMAX_CLUSTER` naming a cluster that it had stopped, and `tune` uses a cluster if one is named. No test could see that, because each page gets a shell of its own. | The README unsets the variable. |
| The epoch's log | It has a step `ProfileClasses` that the map lacked, and numbers such as `2.22` that nothing explained. A sound job ends with `fenced node-0`, which reads like a fault. The diagram's hand-off never happens, since the job gets one slice. | ARCHITECTURE.md says all four. |
| The reader in `docs/model-format.md` | It took a block's vector weights for sparse rows. The table of versions lacked version 4. | It reads them, and the table has the row. |

## What plain use found

The same reader then used the new features as a data scientist would, on real device names and on MiniLM's embeddings of WordNet. Figures are top-1, from one run.

| Use | Release 0.5.0 | After the mends |
|---|---|---|
| A model of 51.6 is asked with its vectors as 16-bit floats. Three of MiniLM's dimensions are dead, and had been scaled up. | 48.5 | No loss |
| A warm start on such vectors, or on those of a slightly changed encoder | Under 1, with status 0 | 49.6 to 51.3 |
| Vectors of zeros stand for 30% of the photographs | 28.2, like the text alone | 43.4 |
| A warm start adds a vector column. A cold start gives about 53.5. | 45.2 | 53.3 |
| The week after a label map is run without it | The gate passed, with 57% of the answers changed | The map still applies |
| A Delta table has an added column | Refused | Read |
| A warm start drops the vector column. A cold start gives 28.1. | 26.8 | **26.8** |
| A warm start after the vectors were filled in, on made-up listings. A cold start gives about 80. | 76.7 | **69.6** |
| Each row of text occurs three times. Without copies the log-loss on new rows is 5.5. | A log-loss of 7.6 | **7.5** |
| `--class-weight balanced` on the device names. Without it top-1 is 79.2, and macro recall 50.7. | 54.8, and a macro recall of 50.4 | Not tried again |

The first two needed a real encoder's vectors to show. Nothing was wrong in 17 other uses of Delta tables. Files, the server, a cluster, its export and its
scoring jobs agreed on a table with every kind of column. The faster scorer changed no first answer, and no probability by over 2e-6.

## What was cut

The README and `docs/` went from 29,059 words to under 27,000. Most of that came from the guide for operators, which recited the
rules by which a node shares itself among callers, accounts for metadata, and ranks etcd's disks. An operator can act on none of
those, so the guide now says what happens and what to do, and the rules are in [users.md](users.md#how-a-node-is-shared-among-callers),
[admission.md](admission.md#the-rules-for-metadata) and [etcd-members.md](etcd-members.md#the-rules-at-a-start). Five terms that only
the code uses moved to its own glossary.

We kept the two pages of stored formats, which have 4,000 words. Few will read them, but they are the only way to use a model or
inspect a cluster without rotamax.
