# `delete` lost a model that was still to be archived

**How it showed.** While the archive was away, `delete` removed a done job's only copy with status 0, although its help says that
the archive keeps one.

**Cause.** The only guard was in the client, and was for a warm start's parent.

**Fix.** The leader deletes a done job only after two machines have opened its model in the archive. The command waits for that,
and fails after four failed attempts or at its deadline. `--force` loses the model, so that a user can still free their quota. `tune` and the
estimator force the deletion of their own temporary jobs. See [fresh-proof.md](../fresh-proof.md).

**Test.** `no_job_goes_while_the_archive_is_away_is_another_or_is_on_one_machine` in
`crates/sim/tests/regressions/archived_last_copies.rs`, and `test_only_force_deletes_a_model_that_cannot_be_archived` in
`python/tests/test_archive.py`.

**Cost.** A deletion reads the model twice, and needs the archive and two machines.

**Found by:** a tester.
