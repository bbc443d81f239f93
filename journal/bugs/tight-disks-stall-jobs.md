# Admitted jobs stalled on tight disks

**How it showed.** A job that had to read its file again repeated a step for ever, because its summary of 4 MiB fitted
on none of 24 disks of 3 MiB. In the simulator, seed 82203347 (`--tight-disks --data text`) repeated `NumberFeatures`
with "no node has room on its disk".

**Causes.** A summary was one object. And the size of the summary stood in for that of the step's small results, so in
that seed every disk was ruled out before anything had been tried.

**Fix.** Summaries are saved in parts of at most 1/32 of the mean disk. An estimate only orders the candidates for a
save, and rules none out. An admitted job whose steps keep failing for lack of disk also measures its files once without
saving, and so notices if they have grown.

**Tests.** `a_summary_that_is_larger_than_any_disk_is_saved_in_parts`, and
`a_task_may_try_to_save_though_the_estimate_of_its_output_fits_nowhere`.

**Cost.** The messages that name a summary list its parts.

## The seeds with `--split-laps`

Seeds 81401699, 82102014, 82102629, 82102792, 82104846, 82110455 and 82114381 were reported as hangs, and so was 92000127
after the fix above. None stands still, and the disks play no part: `--tight-disks` only draws jobs of 60 class blocks. Each
has 60 split laps in an epoch. They were combined one after another, in six of the eight on a single node, because
the nodes have the least memory that admits the job. A result was accepted at least every 22 s, and in five of the seven
old seeds every 5 s.

The checker allows a `Combine` of two parts four pieces of work. Where a piece took 250 ms, a `Combine` took 9 to 11 of
them on the nodes that ran most, because it also reads the class block and its parts and saves the result.

**A failed attempt.** The estimate was raised to 9, and a quarter was added when an epoch of 242 s failed where 240 s
were allowed. That took one case's limit between two commits from 165 s to 285 s. A second reader found that a scheduler
that is slow at combining would then pass, so the limit was put back. What stays is one more condition on extra time:
some result must have been accepted in the last minute.

That part was then fixed in the nodes, as [`split-laps-combine-too-slowly`](split-laps-combine-too-slowly.md).

Seed 93001547 then showed work that was repeated with no fault. A part's only copy had gone to another node's disk, the
writer's report overtook that node's, and the leader took the part for lost. A result now gets one heartbeat for its
copy to be reported (`a_class_block_keeps_its_first_writer_until_that_result_is_lost`).

**Found by:** the review of commit 6c4962e that made the list of known bugs.
