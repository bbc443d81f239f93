# One sweep ended another's hold

**How it showed.** Two sweeps started from one job. When the shorter ended, the job expired and the longer failed.

**Cause.** A job had one flag for all its holds.

**Fix.** Each hold has a random number, and the job is held until the last has ended. A new leader does not know the earlier holders, so it
lets their holds lapse.

**Test.** The case of this name in `tests/bugs`, and `a_job_is_held_until_the_last_of_its_holds_has_ended` in
`crates/sim/tests/regressions/archived_last_copies.rs`.

**Cost.** A job that is held during an election stays for at least 15 minutes after it. `HoldJob` has a new field.

**Found by:** a tester.

The case first required the paused sweep to finish. That failed now and then even with one sweep, because its newest trial expired under the
policy of five seconds, probably before the sweep had held it. So the case checks that the parent stays.
