# Promises that were weakened between 0.3.0 and 0.6.0

A review of 0.6.0 listed each promise that the manual had weakened or dropped, and each limit that was written down in place of a fix. This
entry compares that list with the code and the manual during the work on 0.8.0. It rests on reading the code and its tests, except where it gives a figure of its own.

| Verdict | Meaning |
|---|---|
| Fixed | The code keeps the promise again. |
| Manual | Only the manual was wrong, and it has been mended. |
| Inherent | No program could do better, for the reason given. |
| Open | A fix is possible, however hard. A name in brackets is that of the README's known issue. |

## Weakened or dropped

| Item | Verdict | Why |
|---|---|---|
| SV2, JB8: an archived job's data is dropped, and `--data-of` then fails | Open | [Rows whose files have changed are now kept](bugs/dropped-cache-takes-rows-whose-files-changed.md). Unchanged files could be read again. |
| JB1: only the newest 2,000 dropped jobs are kept | Open | The manual now gives the number. Their models and names stay, but their numbers and figures go without a policy. Those could be archived too. |
| AD8: the archive's writer is outside `--memory` | Open only while tasks need all of a node's memory | [The node's caches make room for it](resident-code.md#the-archives-writer). |
| AD2: advice is "enough or only a bound" | Inherent for a refusal from a sample, and otherwise open | Rows that nobody has read can need any amount, and AD6 forbids reading them all first. Once they have been read, a second refusal is a bug, which is [fixed for Parquet](bugs/scoring-advice-is-refused-again-and-again.md). |
| AD1, AD7: refusal at submission, and `plan` within 2% | Manual | `submit` waits for the verdict. The scenario `just_over_and_just_under` checks both. |
| SC5: the gate passes a loss of up to 0.5 points | Open | `--tolerance 0` is the former gate. Two models cannot show whether a seed or the data made one worse, so some tolerance is needed. But it is a constant, and could be measured from further seeds. |
| SC2: large compact files estimate | Open | The page on scoring said that they do not, and now links to the limit. Labels and their order are exact. A compact file cannot be asked for exact probabilities. |
| JB3: a failed job gives up its key | Open, by choice | A key never has two jobs that run or are done. To return the failed job is easy, but a scheduler's retry could then never succeed. |
| AD6: "within seconds" | Manual | `a_sample_refuses_data_that_would_take_minutes_to_read` times it. |
| AD10: training never exceeds its reservation | Manual | `a_job_whose_weights_outgrow_their_reservation_fails_and_says_so`. |
| FA12: a slow node gets less work at once | Manual | Replicas ask the dealer for their batches, so a slow one takes fewer within the same epoch. |
| JB13: stalled after 6 seconds | Manual | `TIMEOUTS_BEFORE_STALLED` is 2. `a_job_that_cannot_move_is_shown_as_stalled_until_it_can`. |
| QU9: a reader may pause for four minutes | Manual | `LONGEST_READER_PAUSE` and `READ_PIN_TIME` have the former figures. |
| US2: an event shares its change's transaction | Manual | `a_change_and_its_event_share_a_transaction_and_then_every_node_is_told`. |
| SV9: nothing is rebuilt for a failed job, or for a parent whose job is gone | Fixed for the first, inherent for the second | [A failed job's last epoch is computed again](bugs/failed-job-is-not-rebuilt.md). A deleted parent's data has gone at its owner's request. |
| Rounding is no longer within a thousandth | Open | Text and tables are rounded to 127 steps of a row's largest value, and vectors to bytes. That was done for speed, and no bound has taken the old one's place. |
| `balanced` makes classes count only "about" equally | Open | The default recipe shifts scores, and only `--exact` weights the rows. `--help` now says what the manual does. |

## Limits that were added

| Item | Verdict | Why |
|---|---|---|
| A new leader adopts fenced-off work | Fixed | [The latest plan is recorded](bugs/fenced-work-is-adopted.md). |
| A job fails for a catalogue that it could make again | Fixed | A copy was left that the leader [did not know of](bugs/unremoved-copy-is-hidden.md). |
| A former leader runs out of memory | Fixed | [Two causes were in the heap](bugs/former-leader-passes-its-memory.md), and the third was [the program's own code](resident-code.md). |
| Chains of warm starts lose 2 points | Fixed | [Such a parent becomes outdated](bugs/chain-of-warm-starts-falls-behind.md). |
| Copies count towards `--min-count` | Open for uneven copies | [Popular rows need their terms](bugs/copies-count-towards-min-count.md). |
| Vectors of uneven length | Fixed | [They are scaled to one length](bugs/vectors-of-uneven-length.md). |
| Separable vectors beyond 2,048 classes | Fixed | [Large rivals score all of each other's rows](bugs/separable-vectors-among-many-classes.md). |
| `train` is slow with little memory | Fixed | [The sums stay in memory](bugs/short-memory-rewrites-all-rows-for-each-block.md). |
| Over 126 copies of each row | Fixed | [The histogram has no end](bugs/hundreds-of-copies.md). |
| A warm start misses rare corrections | Open beside very many new rows | [A sketch shows all others](bugs/rare-corrections-hide-in-large-data.md). |
| A short warm start learns new rows less well | Open | The loss no longer adds up along a chain, but each short job has it. |
| Disk to read the files again is not always reserved | Open | The job is warned, although [no stall could be shown](bugs/second-reading-has-no-room.md), and [no later job takes that room](bugs/lost-data-is-read-again-for-ever.md). |
| An upgrade fails a partly trained job, and old jobs' losses are not rebuilt | Open | A release could keep the former recipes. It keeps only one. |
| A new archive lacks the dropped models | Fixed | [They are copied from the former archive](bugs/new-archive-lacks-the-dropped-models.md). [Those of deleted jobs are not](bugs/new-archive-lacks-deleted-jobs-models.md). |
| AR7: an old parent that 0.7.0 uploaded is not archived | Cannot be fixed | [The nodes never had its files](bugs/old-uploaded-parent-is-not-archived.md). The manual says to keep that folder. |
| A node may end undrained after SIGTERM | Inherent if the others have no room, and otherwise open | The copies then have nowhere to go. But a node also gives up if it has no leader, and could wait for as long as its notice lasts. |
| A drain moves no etcd member | Open | Members are replaced by hand. |
| DA22: numbers that vary little hardly count | Open | Each could be scaled by itself, as number columns are. |
| DA22: sixteen zeros are a missing vector | Inherent without an option | Exports fill gaps with zeros, so the same bytes have two meanings. No option lets the user say which. |
| Small classes are exempt from the test for lost ones | Open | The exemption is for under a tenth of the mean class's rows. On a large test set, that can be far more than chance explains. |
| MO3: one writer, if a store has no conditional writes | Open | A lock from plain writes and listings is possible on a consistent store, though a crashed holder would need a time-out. |

## Known issues that left the page

| Item | Verdict | Why |
|---|---|---|
| `early-advice-is-not-enough` | As AD2 | [Rows that cannot be counted are now bounded](bugs/early-advice-is-not-enough.md). |
| `separable-vectors-are-underfitted` | Fixed | So is [the same fault among many classes](bugs/separable-vectors-among-many-classes.md). |
| `few-new-tiny-columns-are-learnt-slowly` | Fixed | We repeated the removed test. The log-losses of the warm and the cold start were 1.028 and 1.028 with 0.6.0, and 1.024 and 1.027 with 0.7.0. `tiny_columns_that_were_constant_for_the_parent_are_learnt` has the same bound. A parent of 0.3.0 lacks the record that the fix needs, and that case is open. |
| The two `unreleased-builds-*` | Inherent | Those builds wrote the same version numbers for different things, which nothing can change afterwards. They came before 0.3.0, the oldest release whose clusters open. |
| CV8: tasks that keep failing fail the job | Inherent | A task that fails on sound input on every node cannot finish. The only other outcome is to hang. |
| CV9: a refused allocation restarts a node | Open | Every allocation would have to be fallible or budgeted. |
| CV16: a node that loses only its link to the leader is down | Open | Other nodes could relay. |
| CV25: a renumbering can escape the check | Inherent | If two unnamed columns of one distribution swap places, the file is one that a real change in the data could also give. |
| US8: a flood can take the events of a user who has more | Inherent in a bounded log | Something must go, and [the events do not show who is flooding](bugs/flood-pushes-out-anothers-events.md). |

CV8, CV9, CV16, CV25 and the limit on US8 are back in the table of docs/known-issues.md.

## Where the manual promised less than the first design

| Item | Verdict | Why |
|---|---|---|
| One writer | Fixed | See the fenced-off work above. |
| A job is "not admitted yet", and refused later | Inherent | Whether it fits depends on whether an absent node returns, or on how large a running job's model becomes. `submit` waits, and still gives status 3. |
| A job fails under `--max-model-size` | Inherent | The user has declared a size that only training can check. Without that option it does not happen. |
| A damaged copy counts until it is read | Inherent | Only reading shows damage. The time between readings is a choice. |
| `cluster up` has one disk | Inherent | It has one machine. |
| A model may be only in the archive | Open, by choice | It is then as safe as that store, and nothing checks it after the nodes' copies have gone. `keep` prevents it. |
| The counter goes back after a roll-back, a forced recovery or a restore | Inherent | Every machine that is up is then in a state that the healthy cluster once had, from which it had to go on. |
| Same bits only within a recipe, and only the former release can audit | Open | [Exports can now be audited by that release](bugs/old-job-can-no-longer-be-audited.md). To keep the former recipes would fix the rest. |
| No job has run on 1,000 machines, and a slow node costs more than its target | Open | The benchmarks give 1.18 against 1.15. |

## Wrong results, losses and leaks under default settings

| Item | Verdict | Why |
|---|---|---|
| The known issues of accuracy and probabilities | Open, as far as they are listed | The README has them under "Poor models". |
| Copies of `--shared` files are compared by samples | Fixed | [Every byte is hashed](bugs/stale-copy-of-shared-file-gives-mixed-model.md). |
| A renumbering escapes the check | Inherent | As CV25. |
| A title and rows of separators are skipped | Open | A row of separators has nothing to learn from. A title is a guess, which could be refused or reported. |
| Values beyond a column's limits are clamped | Inherent without an option | Training data cannot show whether a far value is a sentinel. `train` warns, but only `--exact` turns it off. |
| Rare tiny columns need scaling by hand | Open | Columns are judged from a sample, and could be from all rows. |
| A warm start forgets features that its rows lack | Open | It could carry the parent's weights for them. |
| Small data is roughly calibrated | Inherent in part | Few rows bound a rate only loosely. But the smallest jobs use fixed numbers, where cross-validation would do better, and that is open. |
| A warm start fits no calibration | Open | Its new rows could be held out. |
| `audit` checks 4 blocks | Inherent in a sample | It says what it has not proved. `--blocks all` proves the rest, for the cost of training. |
| A compact file's rounding moved a probability by 0.14 | Open | Only [vectors' weights](bugs/compact-file-spoils-correlated-vectors.md) have gained bits. Nothing bounds the error, and `compact` does not measure it. |
| The weekly script served a model only once it had labelled the rows | Changed with the [store](model-store.md) | `promote` judges and serves in one step, so labelling now follows it. A week whose labelling fails ends with an error although its model, which has passed the gate, is live. |
| The gate passes an `unclear` change | Inherent on few rows | An equal model is `unclear` too, so to fail one is to fail both. It could still refuse rows whose interval allows a large loss, and that is open. |
| Answers that are written through a link can be seen half written | The manual mended | The link is followed, and its file is replaced in one step. Only a file onto which the user cannot rename is written in place. |
| Two lost disks destroy uploaded data | Inherent in two copies | `--replicas 3` survives them. |
| A recovery undoes changes from when under two machines could write | Fixed for revocations, and otherwise open | [`user revoke` fails then](bugs/revoke-returns-before-it-holds.md). Only deletions need to go on, so `keep`, a policy and a submission could fail too, in place of a warning. |
| A restored backup readmits revoked users | Fixed while any later copy of the credentials is left | [Revocations are noted among the credentials](bugs/restored-backup-readmits-revoked-users.md). Without any, nothing knows of them, and only suspending every user would help. |
| Deleting a job before it is archived loses its model | Fixed | [`delete` waits for the archive](bugs/delete-loses-model-that-awaits-archive.md). |
| The death of Ray's head deletes the cluster's files | Fixed | [The next `start` takes them over](bugs/death-of-rays-head-loses-the-cluster.md). |
| Every user can read every job, and any file under a data root | Open | There are no rights for each user. `--data-readers admins` closes the second. |
| A node that is cut off serves a revoked user for a minute | Fixed | [`user revoke` waits for that minute](bugs/revoke-returns-before-it-holds.md). |
| `cluster up` without roots lets admins read and write anywhere | Open | It could have no roots by default. |
| The page on loopback needs no certificate | Open | Any account on that machine can read it. A certificate, or a check of the caller's account, would break the documented `ssh -L` and local scrapers. On any other address, `--web` asks for one. |
| A caller's certificate can be overheard | Open | That shows the user's name, and not their key. |
| On Ray, the keys are as private as Ray's traffic | Open | Each machine could make its own key, and send only a request to sign it. |
