# Backups filled the state and stopped the run

**How it showed.** They took 800 of 1,024 KiB, so no record could be written and nobody could lead.

**Cause.** Nothing left the log any room.

**Fix.** Whoever finds no room for a record removes the largest backups. A leader keeps no backups once one has found the state
full.

**Test.** The case of this name.

**Cost.** Such a run repeats its epochs if all its machines go.

**Found by:** a tester of `run`.
