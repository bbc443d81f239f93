# slurm-script-refuses-the-labels-names

**How it showed.** The Slurm script failed with `--label-names`.

**Found by:** a tester of `run`.

**The cause.** It guessed one data root from DATA, and had been mended once before for a table's partitions.

**The fix.** The nodes serve only this script, so they may read any file, and every bucket that the command or its job file names.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
