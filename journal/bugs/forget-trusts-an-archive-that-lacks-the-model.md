# `cluster forget` trusted an archive that lacked the model

**How it showed.** Without `--force`, it accepted the three nodes that had the last copies of a model which had been removed from
the archive.

**Cause.** It believed the recorded address.

**Fix.** It first judges the job as if there were no archive. If something is at stake, the command waits for two machines to open
the archived model, and refuses if they cannot. See [fresh-proof.md](../fresh-proof.md).

**Test.** `a_node_with_a_last_copy_is_forgotten_only_once_the_archive_has_been_checked` in
`crates/sim/tests/regressions/archived_last_copies.rs`.

**Cost.** Each model that is at stake is read twice.

**Found by:** a tester.
