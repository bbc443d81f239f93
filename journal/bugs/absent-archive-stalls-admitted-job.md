# An admitted job stalled while the archive was away

**How it showed.** On disks that were two thirds full of caches, a job was admitted during an outage of the archive. It stalled
until that ended, and its status asked for more disk.

**Cause.** Admission took the caches' room to be free, but a cache can go only after a check of the archive. A later `keep` could
take that room back too.

**Fix.** A job that would be admitted is judged a second time, with the caches counted. Until it fits beside them they are
dropped, oldest first, and it is not admitted. If none can go, it waits and says why. It is not refused for their room.

**Test.** `a_job_is_not_admitted_into_the_room_of_caches_until_they_have_gone` in
`crates/sim/tests/regressions/archived_last_copies.rs`.

**Cost.** Such a job begins only after those checks, which used to run beside its ingest.

**Found by:** a tester.

The test's disks had an eighth to spare. After recipe 9 the job fitted beside the one cache that was left, and finished, so the test failed in its
set-up. They now have a thirty-second to spare. Nobody else has checked that change yet.
