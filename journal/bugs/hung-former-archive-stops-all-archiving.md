# A former archive that hung stopped all archiving

**How it showed.** The former archive's mount hung. Even after `--forget-archive`, a new job waited for 90 s to be written to the sound one.

**Found by:** a tester of the operator's tools.

**The cause.** Every job that had dropped its copies looked in the former archive, and a writer probed only the present one. Four such writers took every place for ten minutes.

**The fix.** A writer probes the former archive before it begins, and while it works.

**The test.** The script of this name.

**The cost.** A new model can wait for one probe, of 10 s.
