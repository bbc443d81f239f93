# A warm start killed the leader of many nodes

**How it showed.** On 250 nodes of 128 MiB, a warm start from 4,000 class blocks aborted five leaders in a row.

**Cause.** Each node got a step that makes first weights, and every step listed all the parent's blocks with their
copies.

**Fix.** The node that makes or reads the schedule tells the leader which parent's block each class block comes from,
and a step is sent only its own. Every step still needs both catalogues, so there are fewer steps if those have very
many parts. In the same case the leader's peak now rises from 32 to 41 MiB.

**Test.** The two tests in `crates/leader/src/ingest/inherit.rs`.

**Cost.** The messages `Scheduled`, `MakeSchedule` and `Inherit` have changed.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
