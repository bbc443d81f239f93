# second-account-cannot-use-the-archive

**How it showed.** A second Unix account could not archive into a shared folder. The fix of names caused this, and a tester of that fix found it.

**Found by:** a tester.

**The cause.** The first account made the list of clusters with its own umask.

**The fix.** The list takes the permissions of the archive's folder.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
