# commit-to-a-delta-table-fails-a-run

**How it showed.** One append to a Delta table ended a run for good, after its job had read all that it needed.

**Found by:** a tester who followed up others' leads.

**The cause.** The table's newest version was listed again and compared with the pin.

**The fix.** The job reads the pinned version, and nothing is listed to compare.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
