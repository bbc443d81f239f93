# The final check

The checker wrote none of the product's code. The program is that of f065ef2a. [One later commit](#after-the-last-fix) changes the Rust. It shared one machine of 32 cores with the test suite and the
reproductions of earlier bugs, at a load of 100 to 350, so this page gives no times.

**No run gave a wrong answer, or lost anything that could not be made again.** But three of the history checker's 32 profiles failed, and the simulator ran only 115,000 seeds on that program. The other 85,000 ran after the last fix.

## The list of promises

The brief and the manual were read beside [the list](../tests/faults/PROMISES.md). The brief's four promises had rows and checks. Seventeen others had no row, and now have one, among them the job that fits on
no node (AD14), the ingest's fixed files and its slow machines (JB21, FA19), a moved archive (AR10), Kubernetes (RN14) and the metrics (SE15).

`run` had its own profiles. The store of models, and all the options of release 0.12.0, had never met random faults on real processes. The profiles `lakes`, `run-delta` and `run-iceberg`
[now have them](../tests/faults/README.md#the-promises-under-mixed-load), with six new checks that each notice a falsified record. The other profiles' loads are as they were.

The history checker still does not meet Iceberg's delete files, a store of models in a bucket, a `promote` that is itself killed, `serve`, `tune`, or added rows. Other tests have those.

## The history checker, on the final program

| Seed | Profiles | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|
| 9401 | All 32 | 661 | 1,842 | 11,111 | 8,751 | 29 pass, and **3 fail** |
| 9402 | Eleven short ones, begun in case the first seed ran out of time | 103 | 139 | 842 | 582 | They pass |
| 9402 | The four failpoints, in the debug build | | | | | Each is caught |

| Failure, all on seed 9401 | What the record shows |
|---|---|
| `run-rough-bucket` did not end | After its last fault it had 180 s for about 100 epochs. It was still committing, at about 4 s each, and had reached 74 of 130. All of those were the reference's |
| `run-delta` did not end | It had 180 s after the loss of every machine. It made its lost block again in about 70. Six nodes then took 100 s to write 80 small files to the mock bucket. The leader called the last share overdue 4 s before it was done, and began again on two nodes. So **a slow bucket can cost a whole attempt** |
| `cancels`: one `export` was ended by SIGKILL, and left `.model.partial` | No fault was under way, and the kernel logged no kill. **The sender was not found.** Other tests on the machine kill by saved process ids, and it has only 32,768 of those |

To see whether the load was the cause, those three ran once more, on seed 9403 and at a load of about 150. They passed. That makes the load likely for the first two, and explains nothing about the third.

## The simulator, on the final program

The seeds are from 716000000 and 717000000 on, and make 1,017 simulated hours. **Two fail.** The time ran out because the simulator got only a few cores for its first 25 minutes.

| Seeds | Options |
|---|---|
| 32,000 | None |
| 27,300 | `--data`, with each of its eight kinds |
| 22,400 | `--tight-disks`, alone and with three nodes, text, tables, vectors, split laps, `--exact` or backups |
| 16,100 | `--recipe` or `--split-laps`, also with tables or vectors |
| 14,000 | `--records-in-store`, also with `--backups` and text |
| 3,200 | Two nodes, or 24 |

| Seed | What it says | Cause |
|---|---|---|
| 716001336 | An object of job 1 is on no machine | **An open bug,** which d2c1b55b has too. An archived `--shared` job dropped its model and kept its rows, and then both disks of the cluster were emptied. `review_cache` does nothing once anything has been dropped, so the leader neither reads the files again nor gives the rows up. The archive has the model |
| 717006721, with `--data table --tight-disks` | The job is not a valid one | The simulator drew a child that shares no label with its parent, which the reference rightly refuses. No cluster had started. It is not mended |

## Before the last changes

| Program | Run | Result |
|---|---|---|
| d2c1b55b | `all` (9301), the three new profiles, `short` and `run-folder`, and 14 others (9307) | They pass |
| d2c1b55b | `expiry` (9301) | **Fails** eight times, for [two bugs](bugs/parent-expires-while-a-pipe-is-read.md) that are now mended |
| d2c1b55b | `records` (9307) | **Fails.** A node took 96.7 MiB of its 96. That was [mended](resident-code.md) meanwhile |
| 90b31725, 5952a5c4 | `expiry` and `archive` (9308), `records` (9309) | They pass |
| 35d09378 | Both `run-publish` profiles (9310 to 9312) | Both **fail** on 9310, by the harness's fault. It asked the former model about one row, whose label that model lacks. It now asks about 150 |
| d2c1b55b | 18,000 seeds | Two fail, with `--data table --tight-disks`. 713016618 drew an invalid job. 713016843 gave a job 1% too little disk, because the simulator's estimate left out the sample of texts. Its replay also showed that printing the log could crash the simulator. All three are mended |
| 5952a5c4 | 4,000 seeds | 715003347 drew the same invalid child as above |

The new profiles failed four times while they were being written, all by the checker's own mistakes. The worst looked like 70 wrong epochs: the harness had changed the file of names before it trained the reference.
One of those runs showed that `--features-from` takes no job's number, which the manual does not promise either.

## The check of names

An older checker complained of AR6 in its profile `expiry`. It wants the caller's newest archived model, even if that one's job was deleted, where [the manual](../docs/cluster.md#naming-a-model) puts an expired job before a deleted one.
That was found by reading, since one new run of it had no complaint.

`names_mean_the_last_finished_model` has the manual's order, and demands the exact job, so it was not changed. On seed 9301, 26 of 258 answers were of just that case, and all were right. Another reader agreed that it is as strict.

## After the last fix

24176833 mends [the long queue](final-trials.md#a-long-queue-deposes-the-leader-again), and changes no bits. The history checker's full set of profiles was not repeated on it.

| Check | Result |
|---|---|
| The long queue, side by side | The leader kept its term with 295 jobs in both runs. That of f065ef2a stopped answering at 178. `make test` has no test of this |
| `make test`, in a new clone | It passes, in 32.6 minutes with its builds, which misses the 30 that were wanted |
| 85,000 seeds from 718000000 on, with 22 sets of options | 718026912 and 718066127 draw the same invalid child as above, with `--data table --tight-disks`. No other fails |
| The three older reproductions that had not been shown | All are right, on a quieter machine |
| `make demo` | **It failed.** Numbering its features needs 96.4 MiB, and its nodes of 128 MiB have 96. It passes with 144, where the data and the weights still fit on no node. We did not find which change raised that need. `make test` does not run it |
