# Room on the disks

## The problem

Admission added up a job's largest moment, and nothing else. It left out a rebuild, the files of a
queued job, the catalogue on every node, the last batch's mass on every ring, and a piece being parsed on
one disk. Seed 203636 waited for ever for room to rebuild in. The simulator's tight disks had a floor that hid the
rest: without it, 6 of 7,000 such seeds failed.

## What was chosen (140b60d, 956fc32)

**A job books two amounts** (`plan/disk.rs`). *Resting* is what it keeps: its model and data, or its files and data if
that is more. *Working* is what it needs on top to get on: a second epoch and its mass, a rebuild, or ingest's
scratch, with a margin on each node. A job is admitted if every job's resting, plus the **largest** working, fits.
A finished job still books a rebuild, at its real size. So any one job can always finish, if the others rest.

**The leader makes them rest when it must** (`leader/room.rs`). If too few machines have had room for the next object for one
silence in all, the job at the front gets right of way until its next commit. The others drop all that they can make
again, and a job that is not yet admitted is refused if its files stand in promised room. If the disks stay full, the
job starts its step afresh, which sheds whatever faults have left behind, and a rebuild keeps one copy of
each old block. None of this runs while there is room.

**Scratch may go to any disk.** After a disk fails a step, chunks, summaries and runs spill to the roomiest nodes. If that
fails too before admission, the rows are only measured, so that the job gets its true verdict.

These were choices of argument. The others were not built:

| Option | Why not |
|---|---|
| Book a rebuild at full replication | Two more epochs of weights, for every job: `fleet` would ask for about twice the disk |
| Book every job's working room for good | Finished jobs would each hold an epoch of disk that they almost never use |
| Book the largest piece on every node | One large gzip file would be refused on a cluster with ample room in all |
| Grant every write its bytes beforehand | Nobody knows the size of a piece's rows before it is parsed |

**What it costs.** `fleet` on 50 machines books 146.9 GiB, where it was 142, and 156.8 GiB on 200. `small` books 9.9 GiB of the
96 that 24 default disks have. A job that could run after another, but not rest beside it, is now refused and not queued.

## The evidence

`rotamax-sim --tight-disks` gives every seed the least disk that admission accepts, with unequal disks, and jobs that
are mostly weights or mostly rows. Right of way was needed 32 times in 25,000 such seeds, so the stories in `full_disks.rs` aim at it.
Each of these was seen to fail with its part taken out:

| Taken out | Story |
|---|---|
| Other jobs' working room, at admission | `a_job_is_refused_if_its_files_would_wait_in_the_room_of_one_that_runs` |
| Giving way | `two_rebuilds_take_turns_in_the_room_for_one` |
| One copy in a rebuild | `a_finished_job_is_rebuilt_though_later_jobs_have_taken_all_that_they_could` |
| Spilling | `a_piece_is_parsed_though_the_only_disks_that_have_it_are_full` |
| Moving copies off crowded disks | `disks_that_filled_up_while_a_node_was_away_share_their_copies_with_it` |

The last had to change: with the margins, its old job fitted on two of its three disks. It now keeps 40 epochs, and also
demands that the job say what it lacks.

Those 25,000 seeds found three things. Two are bugs 14 and 15 in [bugs.md](bugs.md). The third, 25761, is reported as a hang and is not
one: three jobs of 33 s an epoch took turns, and were still committing when the checker's 300 s ran out. The limit was left as it is.

Then, on seeds that had never been run:

| Commit | Seeds | Result |
|---|---|---|
| 956fc32 | 1,000,000 to 1,099,999: 600 simulated hours | No wrong answer. 1085161 runs out of time as 25761 does, with 11 of its 12 epochs committed at 25 s each |
| edb414c | 2,000,000 to 2,014,999, `--tight-disks` | No violation |

There the checker was wrong. In 1085161 the one ring needs a slow node, and three jobs take turns on it for 336 s, with a commit every 22 to 40 s.
Jobs now get more than 300 s, up to twice the slowest node's visits, but only while they commit an epoch every minute. We first wrote that those
visits took 270 s, so that no scheduler could finish in 300. They average 180 s, and the node's one thread was busy for 207: the run is slow, not hung.

**A wrong guess.** We expected any rebuild to need two old epochs at once. One that ends at the last epoch frees each
block as its successor appears, and three attempts at a story passed without the fix. Only the lost normalizers
of an *older* epoch need both.

## Half the dense size

Weights that outnumber the non-zeros 75 times are booked at half their dense size, by [an argument](grid.md#what-admission-may-assume).
We tried to break it with 18 data sets near that ratio: private and random features, a feature in every row, and
heavy, wide rows whose scores other rows raise behind a stale normalizer. Each ran with seven settings, with steps from 0.01
to 100 and with no penalty (recipe 1). **The largest epoch of the 126 runs packed to 0.28 of its dense size.** Nearly all of that is the
byte that every weight takes. One of the densest kinds is now a test on a real cluster, on the least disk that `plan` accepts.

Reading it again did find a hole: a block's header and directory do not pack, and with a few dozen features they are most
of it. They are now counted in full.

It is still not a proof, since a stale normalizer can give every class a gradient of 1. Booking dense would be one, and would
double the disk for the sparse jobs that most need a cluster. So the leader checks the argument instead. A job is booked at
what it has really written, if that is more. If the disks then fill, *that* job fails with `NoRoom`, says by how much, and
keeps its last epoch. Its story needs the switch `underbooked`, as no real job is known to get there.

## Parquet

An upload was copied to a temporary file, outside `--disk`. It is now read where it lies, through the store's checksums. A
Parquet file that has been compressed whole is unpacked into leased memory.

A reader had 2 MiB, and accepted pages of eight times a chunk in each of four columns. Now the footer, each dictionary and each
page take a lease before they are unpacked, and long rows are decoded fewer at a time. So a node also reads larger pages than
it did, if it has the memory, and otherwise refuses the job and names `--memory`.

## What is left

- Nothing is booked for a node that is lost. A job on too few disks waits, and says how much they lack.
- A reader of an old epoch holds it for as long as it reads, and a job on full disks waits for that.
- A batch of Parquet rows is sized by its row group's mean, so a few huge rows among short ones are not counted.
- `plan` cannot know the size of a text catalogue or of the parsed rows. Admission measures them, and may ask for more.
