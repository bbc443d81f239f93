# A deleted job left files in the bucket

**How it showed.** A job was deleted while its model was being written to the archive. The files that had been sent stayed there,
and were no model.

**Cause.** The deletion killed the writer, and no later writer had that address.

**Fix.** `delete` now [waits for the model to be archived](delete-loses-model-that-awaits-archive.md). A forced deletion lets a
writer that is running end by itself, which then either publishes its files or has sent none.

**Test.** `test_a_job_that_is_deleted_while_it_is_archived_leaves_no_part_of_a_model` in `python/tests/test_lost_replies.py`.

**Cost.** A node may finish writing a model that nobody wants.

**Found by:** a tester.
