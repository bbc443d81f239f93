# A second reading may have no room beside the stored rows

**The suspicion.** A `--shared` job may be admitted without the disk for a second reading. That reading parses and shuffles all the rows to
get one lost example block, so it might never fit. This was known only from reading the code.

**It could not be shown.** On the least disk that admitted the job, the block was made again on two real nodes. So it was in the simulator,
on two and four nodes, with one and five lost blocks, and no write was refused. Probably admission's bounds leave that much slack. Only sparse
numbers were tried, in many plain files. The job's warning stays.

**Tried and dropped.** Runs that leave out the blocks which still have a copy, with the rows parsed again piece by piece. It passed the same
tests, and so measured no gain.

**Tests.** The case of this name in `tests/bugs`, and `lost_rows_are_read_again_although_no_disk_was_reserved_for_that` in the simulator.
