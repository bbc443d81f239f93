# A drain dropped rows whose files left with the machine

**How it showed.** A drain needed the caches' room, and dropped a `--local-parts` job's rows. Their only file was on the drained machine.

**Cause.** The check of the files counted a machine that was leaving.

**Fix.** A file counts only if a node of its machine is staying.

**Test.** The case of this name.

**Cost.** Those rows stay until their job goes, and the drain needs room for them.

**Found by:** a tester.
