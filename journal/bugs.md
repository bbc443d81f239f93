# Bugs that the simulator found

None gave a wrong answer or lost a committed epoch. One brought a deleted job back, and most were
jobs that waited for ever. A seed replays only at the commit that ran it, so each bug is kept as a
story in `crates/sim/tests/stories/`. Every story was seen to fail with its fix taken out.

| | Symptom | Seed | Cause | Fix | Story |
|---|---|---|---|---|---|
| 1 | A failed job kept old epochs' blocks for ever | 352 | They were held for a rebuild that a failed job never runs | bf21def | `a_job_that_fails_halfway_through_a_rebuild_frees_the_old_epochs` |
| 2 | One full disk hung a job, with no reason shown | 326 | A member was seated only once it had stored the data's stats. A full disk was not held against its node | 8e4ccae: it is, and a suspect reads them from a peer | `a_ring_can_seat_a_node_whose_disk_is_full` |
| 3 | Ingest tried one failing disk for ever | 1087 | Chunks are scattered where they were parsed | 8e4ccae: after a failure they are parsed again elsewhere | `a_piece_is_parsed_again_elsewhere_when_its_disk_stops_taking_writes` |
| 4 | An admitted job ran out of disk in ingest | 10 | Admission did not count the files streamed in | 280bf3a | `a_job_with_no_room_for_its_files_beside_its_rows_is_refused` |
| 5 | After an election, a job's uploads took disk for ten more minutes | 3171 | Each inventory pinned them afresh | 280bf3a: a job ends its upload's pin | `a_new_leader_frees_the_uploads_of_a_job_that_has_stored_its_data` |
| 6 | A job that fits could not commit once a node had been away | 812 | The other disks had filled, and room on one machine cannot take two copies | 280bf3a: crowded disks pass copies to roomy ones | `disks_that_filled_up_while_a_node_was_away_share_their_copies_with_it` |
| 7 | A job queued for disk took disk from the job that it waited for | – | It kept its parsed rows. Found by reading, while following 4 to 6 | 280bf3a: it parses again when it starts | `a_job_that_waits_for_disk_keeps_no_parsed_rows_on_it` |
| 8 | A job that only just fitted in memory was admitted, and waited for ever. On stored data, the same job was refused | 64 | Admission assumes even example blocks, and placement used their real sizes | 280bf3a: a slice may run a little into the memory beside its seat | `a_job_that_just_fits_in_memory_runs_though_its_example_blocks_are_uneven` |
| 9 | No ring was ever formed on unequal nodes | 837 | The count of nodes included some that placement leaves out as too small | 280bf3a | `nodes_too_small_for_the_largest_example_block_are_not_counted_on` |
| 10 | The same again | 955 | Nodes were counted smallest first and seated largest first, and uneven blocks fitted only the first way | 1a8cb95 | `a_job_is_given_enough_nodes_in_whatever_order_they_are_seated` |
| 11 | A job too large for the disks failed as "not found" instead of being refused | 23610 | A copy that had just been moved counted as the job's own fault | 5768d22 | None: the race could not be scripted. Every seed checks the kind of each failure |
| 12 | A deleted job came back under a new number | – | A client asks a second node when the first is slow. A paused node passed its copy on after the delete | 3f90675: the leader remembers deleted submissions | `a_submission_that_slept_in_a_paused_node_does_not_bring_its_deleted_job_back` |

Seeds are the first that showed the symptom. 4 to 6 were fixed together, so which of them stopped
a given seed was not established.

12 is a lesson about the checker. It went through tens of thousands of seeds without looking for one submission
that makes two jobs, because that was on nobody's list. It was found by comparing the list with
[tests/faults](../tests/faults/README.md).

## A last sweep

Seeds 200,000 to 219,999 at ee4cbb7 gave two hangs and no wrong answer.

- **213650, fixed.** A ring needed all five nodes, and one link stayed cut. Only the two suspects were
  reshuffled, while the rest kept their seats, so the two were neighbours every time. Now all are reseated.
  The same 20,000 seeds then left only the next one. The story is `a_ring_that_needs_every_node_parts_the_ends_of_a_cut_link`.
- **203636, fixed.** Both copies of an object were destroyed on two disks of 13 KB that only just fitted the job, and
  the rebuild waited for room for ever. It is 13 below.

## With tight disks

Found while [booking disk](room.md) for everything. The numbered seeds after the first are those of `--tight-disks`.

| | Symptom | Seed | Cause | Fix | Story |
|---|---|---|---|---|---|
| 13 | A rebuild waited for room for ever | 203636 | Admission booked none for it | 140b60d | `a_finished_job_is_rebuilt_though_later_jobs_have_taken_all_that_they_could` |
| 14 | Ingest stopped, with no reason shown | 7254 | The catalogue was lost while steps that assemble held every node. Nothing collected them until there was a catalogue | 140b60d | `a_catalogue_that_is_lost_while_every_node_assembles_is_made_again` |
| 15 | A job that fits was refused, by 92 bytes | 27477 | Another's booking grew once its example blocks were measured | 956fc32 | None. Every calm seed checks it |
| 16 | A job waited for data on six live nodes of sixteen | – | Only the leader was cut off from them, and it had a majority | 68c29b8: it steps down once it has run nothing for five silences | `a_braid_is_formed_again_round_a_member_that_is_cut_off_from_the_other_strands` |
| 17 | A query failed just after a blackout, with every node back | – | The client's idle connections to both holders were dead, and silent | 70ad5e6: a slow answer closes them | `a_commit_that_its_leader_never_hears_of_survives_a_blackout` |
| 18 | Ingest stopped, with no reason shown | 9107067 | Summaries were combined again while a node was away. It came back, so nothing collected that step, and two such held its cores for ever | 57fa8bd | `a_step_that_is_no_longer_needed_frees_its_thread` |
| 19 | A job that fits failed for a passing fault | 9320954 | The only node that was up had a failing disk, and gave the 40 faults that end a job before admission in six seconds | 566fb81: a disk gets a minute, and nodes that are down are waited for | `a_job_that_is_not_yet_admitted_outlasts_the_failing_disk_of_the_only_node_that_is_up` |

16 and 17 were older stories, which met them when ingest's timing changed.

c79b6f1 unseats a suspect whose merge fails, and its story passed without that. `a_suspect_whose_merge_fails_loses_its_seat` does not.

## When users were added

Registering the first admin adds a transaction, which changed the timing of every simulated run. Three existing stories
then failed, each on one of its twenty seeds. None of the causes had to do with users.

| Symptom | Cause | Fix | Story |
|---|---|---|---|
| A job failed for want of an object that had just been made again | The older copies on the same nodes were damaged, and nobody had read them yet. The leader removed the new copies as surplus | Of several copies on one node, the newest stays | `a_catalogue_that_is_lost_while_every_node_assembles_is_made_again`, seed 10 |
| A node ten times slower than the rest was not a straggler | It alone had worked for the 0.2 s that a measurement needs, so it was its own median | A node is also measured once it has done as much work as one that is | `a_straggler_is_still_one_without_its_seat`, seed 15 |
| A query failed just after a power loss, with every node back | Its last try used an idle connection from before the loss, which was silent | The first slow try is always followed by another, on new connections. Dropping only that peer's idle connections was not enough | `etcd_and_one_node_lose_their_disks_together`, seed 6 |

## Found by reading the new training

Neither was met by 5,000 seeds, nor by the tests on real processes. Each story was written from the code, and failed before its fix.

| Symptom | Cause | Fix | Story |
|---|---|---|---|
| A job with many repeated rows failed with "a tile out of order" after a change of leader | A node found example blocks in its memory by their digest. Two blocks can have the same bytes, but each is indexed for its own number | The number is part of the key | `example_blocks_with_the_same_bytes_are_told_apart_in_memory` |
| A job tried for ever to combine a part that no node had | Results were checked only when a copy was lost. This one's only copy was lost just before the leader heard of the result | They are also checked every few seconds | `a_result_whose_only_copy_is_gone_before_it_is_reported_is_made_again` |

## A cut link that only saves used cost 3 s in every epoch

A save that timed out fell back on another node and succeeded. So the leader heard of no failure, and sent the next epoch's saves over the same link.
A node now remembers for a minute that a write to a peer has timed out, and asks other nodes first. In the story that tests it, the job had 7 commits 20 s after the cut, and now has all 40.

## A replica kept its budget when the job's footprint changed

Simulator seed 1008135 hung, the only one of 40,000. A job that barely fits may have its example blocks taken to be of even size, which changes each replica's budget. The planner
then counted on one replica to combine split laps, but that replica kept its run, and so kept its old and smaller buffer. A changed budget now counts as a changed placement.

## One node of another version could take the cluster over

A node with another version of the protocol, but the same version of the records, could win an election. It then refused every other node, and led alone for ever. On real processes,
one kill of the leader was enough. A leader resigns when most nodes report that they cannot reach it, but a node that was refused made no such report. It now makes one at once.

## A job was failed while a copy of its data was on its way

In simulator seed 499 with tight disks, both disks of an example block were emptied within four seconds. The leader knew of no copy and every node was up, so it failed the job. But a copy
still existed, on a node whose messages were delayed. Four places each had their own version of this test. They now share `Cluster::is_gone_for_good`,
which also waits until no copy is being made and no node has missed its heartbeats.

## Two jobs waited for each other's large nodes

Simulator seed 40058307 hung, the only real hang in 200,000 seeds. One job needed two of the three large nodes. Another had lost a node and had no share, but still held two large ones.
A job gave up nodes only when the jobs together wanted more nodes than were up, and three small ones were free. A job that cannot hold its data on its own and the free nodes now
counts as short of nodes. If several jobs are in that state, all but the first give up what they hold. That second case was built as a test, and hung too before the fix.
