# A compaction failed a job of local parts

**How it showed.** One machine's Delta table was compacted, and a new leader found a part missing, although all the files were there.

**Cause.** Each machine has its own version of the table, so none was recorded, and the newest hid the admitted files.

**Fix.** The oldest version of any machine is recorded. A node lists every file that its table has had since, and keeps those that the job names.
A version for each machine would make the record grow with the cluster, and would not follow a table that is copied to another.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A node replays its log from that version.

**Found by:** a tester.
