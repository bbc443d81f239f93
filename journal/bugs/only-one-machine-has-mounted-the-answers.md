# Only one machine has mounted the folder of answers

**How it showed.** One of three machines had mounted the output volume of a `--local-parts` scoring job. The job ended with status 0, and
the other two machines' answers were under their mount points.

**Cause.** Each machine may have its own folder. The job learns that one is shared only when two machines see each other's marks.

**It is still open.** The command has two meanings here, and the nodes see the same in both: folders that nobody else sees. These ways
were weighed, and none was built:

- Comparing the kinds of file system would stall a machine whose own folder is on a network volume. It would also miss a file server, to
  which the shared volume is a local disk.
- Remembering that a root was once shared does nothing for the first job, and changes the records.
- An option that says which is meant would end it. That changes the protocol, and its safe default breaks the commands that rely on own folders.

**Test.** The case of this name in `tests/bugs`. The control of `unmounted-machine-keeps-its-answers` is the other meaning.

**Found by:** the fix of `unmounted-machine-keeps-its-answers`, which left it.
