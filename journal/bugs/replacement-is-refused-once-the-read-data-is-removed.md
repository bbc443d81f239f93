# replacement-is-refused-once-the-read-data-is-removed

**How it showed.** A replacement exited with 2 because the data's folder, which had been read, was gone.

**Found by:** a tester of `run`.

**The cause.** Every machine checked the paths at its start, and a node needed its data roots to exist.

**The fix.** Only the machine that begins a run checks them. A run's node accepts data roots that are missing.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
