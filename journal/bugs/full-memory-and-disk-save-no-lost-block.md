# A node whose memory and disk were full saved no lost block

**How it showed.** Both disks lost some blocks of uploaded rows. A third node trained on from its memory and saved nothing, so its next restart
would have failed the job.

**Cause.** Only a block's stored bytes could replace it, and that node had no room for them. What it trains on has been clamped, scaled and
rounded, so the stored bytes were nowhere, and no change to the rescue could bring them back.

**Fix.** The node saves the block as it has it in memory, and the job records that object as the block's *stand-in*
(`leader/src/job/rescue.rs`). A node loads a stand-in without indexing it, so the job has the same bits. These ways lost without a trial:

- Reserving memory or disk for the stored bytes would refuse jobs that fit today, for the sake of a loss of two disks.
- Storing the rounded values in the first place would tie a data set to one job's schedule, and `--data-of` shares it.

**Test.** The case of this name in `tests/bugs`, which had asked for the stored bytes. It now asks for two copies in either form, and that the
job goes on after every node has been killed. `blocks_whose_stored_bytes_are_nowhere_get_stand_ins_that_outlast_a_power_cut` in the simulator
checks the bits.

**Cost.** A stand-in's disk is not reserved. It serves neither `--data-of` nor another release, whose memory may be laid out otherwise. A job
has at most 2,048.

**Found by:** the fix of `full-node-never-saves-lost-blocks-again`, which left it.
