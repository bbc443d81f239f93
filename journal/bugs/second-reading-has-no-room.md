# A second reading had no room beside the stored rows

**How it showed.** A `--shared` job that was admitted without the disk for a second reading could not make a lost example block again.

**Cause.** The reading parsed and shuffled all the rows, and assembled every block, to get one. That takes about as much disk as the first
reading, beside the stored data.

**Fix.** The runs of a second reading leave out the blocks that still have a copy (`leader/src/ingest/remains.rs`), so they fit where the lost
ones were. If one of those is lost meanwhile, the reading starts again. A job without the reservation also keeps no parsed rows until its
features are numbered. It then parses each piece again, and its rows go as soon as they are scattered.

Cutting the other blocks down to one copy meanwhile was rejected without a trial, because the files may have changed.

**Tests.** The case of this name in `tests/bugs`, and `lost_rows_are_read_again_although_no_disk_was_reserved_for_that` in the simulator.

**Cost.** Such a job parses its files twice in a second reading. `Scatter` has one more field. The term lists and the pieces that are being
parsed must still fit, and a compressed file is one piece. So the job's warning stays.

**Found by:** reading the code.
