# run-ends-on-sigterm-before-its-epoch-is-copied

**How it showed.** Machines exited 16 s after SIGTERM although the copying moved, and new ones repeated every epoch.

**Found by:** a tester of `run`.

**The cause.** A drain waited a fixed time for the backups.

**The fix.** That time now runs only while nothing is being copied, or the last copy has failed.

**The test.** The case of this name in `tests/bugs`.

**The cost.** If the store hangs, the machines stay until a copy has timed out, or until they are killed.
