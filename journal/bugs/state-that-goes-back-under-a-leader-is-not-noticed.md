# A state that went back under its leader was not noticed

**How it showed.** The leader confirmed more jobs. After a restart nobody could lead, and `recover` failed with `the records lack
log/22`.

**Cause.** The append beyond the gap failed, but stayed, and the retry believed it. No reader could cross the gap.

**Fix.** The leader stops at once. A reader counts only what follows a gap, so the records fail their digest, and are mended or
recovered from the replicas. See [empty-states.md](../empty-states.md).

**Test.** `a_log_that_goes_back_stops_its_leader_and_can_be_read_beyond_the_gap`, and the case of this name.

**Cost.** A reader lists the log once more.

**Found by:** a tester of the operator's tools.
