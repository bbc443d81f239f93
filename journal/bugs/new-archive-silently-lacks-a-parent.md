# A new archive silently lacks a job's parent

**How it showed.** The former archive answered 403 just after the child had been copied. The job got its new address, and its parent was
never copied.

**Cause.** Any error of the former archive counted as "it has no such parent", which is forgiven.

**Fix.** Only an archive that has been read, or has gone, can lack a parent. Any error makes the nodes try again.

**Cost.** A damaged parent in the former archive now holds up its child's move.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
