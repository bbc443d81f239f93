# Expiry deleted a model that the archive lacked

**How it showed.** The archive was replaced by an empty one at the same path. `wait` succeeded, the job expired, and its model was
nowhere.

**Cause.** Expiry and `wait` believed an address that had been recorded once.

**Fix.** Both now have two machines open the model, which is written again if need be. See [fresh-proof.md](../fresh-proof.md).

**Test.** `a_model_that_has_left_the_archive_is_written_again_for_a_wait_a_deletion_and_expiry` in
`crates/sim/tests/regressions/archived_last_copies.rs`, and `test_a_damaged_model_is_written_again_before_its_job_goes` in
`python/tests/test_archive.py`.

**Cost.** Each expiry reads the model twice. While the archive is away, no done job that is on the nodes expires, and a `wait` for
one does not end.

**Found by:** a tester.
