# A store of models

**Problem.** The weekly script kept the model in use, the way back and the label maps in its working folder, in 88 lines of bash. From a fresh
folder, as under a scheduler, it skipped the gate and ended with 0.

**Choice.** A folder or a bucket with copies that are never rewritten, and a log of numbered entries, each made by a conditional create. A writer decides
from the whole log, so winning the next number is a compare-and-swap on all of the state. Each entry repeats the live model, so a reader needs one listing and one entry.

These were decided by reasoning, and the alternatives were not built:

| Question | Choice | Why not otherwise |
|---|---|---|
| A pointer that is replaced, or a log | A log | A folder has no conditional replacement, and after a lost reply a pointer cannot show whether it ever was ours. |
| A promotion that loses the race | It fails, with status 1 | Judging it again at once would let both of two rivals win, in an order that nobody chose. |
| `--first` on a store that has a model | Refused, unless it is a repeat | Otherwise a scheduler would keep it, and a lost volume would skip the gate again. |
| Two roll-backs in a row | The second is a repeat | A retry after a lost reply would go back two weeks. `--to` and `--from` say exactly what is meant. |
| The copy's name | The fingerprint and a random number | Two schedulers would write one folder at once. The price is a stray copy after a kill. |
| Where a store is resolved | Where a folder fails to open as a model | Every reader gets it, keeps the copy's own path, and a plain model costs no further request. |
| A week's label map | `rename` records it before training | If only `promote` did, a week that failed in training would lose its renames. |
| Compact files | Refused | Warm starts, audits and the nodes need the folder. |

The order of weeks is still the script's rule: first come, unless the names show a missed week.

**Tests.** `test_the_history_tells_the_truth_under_kills_lost_replies_and_rivals` draws rounds of rival commands on real processes. In a folder they are killed at a
drawn system call. In a bucket a drawn request is cut off, loses its reply or kills its sender.

**Not done.** The archive's names do not use the log yet. `history/log.rs` knows nothing about models, so that they can. Nothing removes old copies.
