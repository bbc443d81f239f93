# A huge declared size killed every node

**How it showed.** `submit --classes 400000000` or `--rows 1000000000000`, with a tiny file, aborted the leader. The
client's retries then took the request to each new leader.

**Cause.** The leader laid the job out, with an entry for every block, before it checked any limit.

**Fix.** `check_messages` counts the blocks by arithmetic, and refuses a job whose lists would not fit in a message. It
runs first for a declared size, a client's sample, the rows read so far and the final size, and in `plan`. A parent's
blocks are no longer all cut up before the list is shortened. `train` checks its catalogue before it makes a layout.

**Test.** `an_absurd_declared_size_is_refused_and_harms_no_node`, in `crates/cli/tests/retrain/early_refusal.rs`.

**Cost.** None. `plan` now refuses the sizes that admission already did.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
