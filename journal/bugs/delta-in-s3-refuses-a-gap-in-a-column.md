# In S3, a Delta table was refused if only its middle files lacked a column

**How it showed.** A table whose second of three appends left a column out trained from a disk, and ended with status 2 from S3.

**Cause.** To save requests, [the oldest and the newest file answered for all](newer-delta-file-lacks-a-column.md).

**Fix.** No file answers for another. A file's own columns come first when it is read, so it is always right to say that it may lack any
column of the table. That is done where the names take little room. Otherwise each footer is read, as on a disk.

**Not chosen.** Naming all columns always would make the listing of a wide table of many files too large for a small node. Letting a file
lack any name at all would answer a misspelt column as null.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Listing a table in S3 that is both wide and of many files reads every footer, and a node reads them one after the other. That was
not timed. Narrow or small tables now need no footer.

**Found by:** a tester.
