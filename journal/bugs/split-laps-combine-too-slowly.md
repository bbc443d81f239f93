# Split laps were combined too slowly on a node with the least memory

**How it showed.** With `--split-laps --tight-disks`, the simulator reported hangs, such as seeds 82102014 and 92000127 at
e5a49b2c. Each job had 60 split laps, and a slow node that could run one task at a time. An epoch took up to four minutes.

**Cause.** Such a node waits for each trip to a disk or a thread in turn. A lap of two small parts took about 16. Each
object was read and then hashed on another thread, and a `Combine` read its three inputs one after another, and made four
more trips to add them up.

**Fix.** A small object is hashed where it was fetched, as it already was in a batch or a save. A `Combine` fetches its
inputs in batches, adds each batch in one trip, and finishes in the last. That leaves about 7 trips. A large block is a
batch by itself, so two are in memory at most, as before. The parts are added in the same order, so no bit changes.

Spreading the work would not have been enough: in the test only one node has any memory for slices. A wider limit in the
checker was [tried and taken back](tight-disks-stall-jobs.md#the-seeds-with---split-laps).

**Test.** `split_laps_are_combined_in_time_on_a_node_with_the_least_memory`. It used to require that the job take over 420 s,
so that the checker's limit of 165 s between commits applied. It now requires under 130 s of every epoch. The longest
in its 20 seeds took 115 s.

**Cost.** A `Combine` of small blocks holds two batches of them, which is at most 4 MiB. The long job in
`a_job_takes_the_only_node_that_is_large_enough_from_a_job_behind_it` now ended within that test's 20 s, so it has twice
the epochs. In `a_half_written_epoch_is_dropped_if_a_rebuild_needs_its_disk`, stages now outran the saves, so the epoch could
be committed and the disks never filled. It stops the writes sooner.

**Found by:** the simulator.
