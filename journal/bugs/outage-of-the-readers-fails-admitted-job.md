# An outage of the only reader failed an admitted job

**How it showed.** The one machine that saw the files took 40 s to reboot, and a new leader failed the job as bad input.

**Cause.** A new leader's patience ran out even while members were down.

**Fix.** It does not while no node sees any file and a member is down. One function [tells an outage](late-file-server-fails-admitted-job.md) before and after the listing.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A job whose files are gone fails only once every member is back or forgotten.

**Found by:** a tester.
