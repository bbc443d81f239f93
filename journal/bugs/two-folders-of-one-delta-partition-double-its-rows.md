# Two folders of one Delta partition doubled its rows

**How it showed.** delta-rs writes an empty brand and a null to two folders. `predict table/brand=*` then gave 200 rows for 120,
with status 0. No release had this.

**Cause.** The fix of `named-partition-loses-rows-outside-its-folder` gave each folder all the files of its value. It expected one
folder for each value, and left out only the files of named folders that are no partition's.

**Fix.** A file that several paths stand for goes to the one that it lies under, or else to the first.

**Test.** `test_two_folders_of_one_partition_repeat_no_row`.

**Cost.** None.

**Found by:** a tester of the fixes.
