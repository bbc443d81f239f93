# A short outage dropped a kept job's data

**How it showed.** Two of four nodes were away for a minute, and returned whole. By then the leader had dropped the stored rows of
an archived `--shared` job that was marked with `keep`, and whose files had since been replaced.

**Cause.** A cache counted as broken after the delay that starts a rebuild, which is only a guess that nodes will not return.
Dropping a broken cache ignored `keep`.

**Fix.** A cache is broken only if every member is up, no other disk can return, and an object has no good copy. A long outage
only has the archive checked once, so that a model which it lacks is rebuilt. A kept job never relies on the archive, and rebuilds
what it loses.

**Test.** `nodes_that_are_away_cost_an_archived_job_nothing` and `a_kept_job_rebuilds_what_it_loses_although_it_is_archived` in
`crates/sim/tests/regressions/archived_last_copies.rs`.

**Cost.** What is left of such a cache stays until its room is needed, the nodes return or they are forgotten. Until then its
objects count as unavailable.

**Found by:** a tester.
