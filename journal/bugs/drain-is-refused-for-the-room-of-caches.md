# drain-is-refused-for-the-room-of-caches

**How it showed.** On disks that held only caches, draining one node of three was refused.

**Found by:** a tester.

**The cause and the fix** are those of [caches-crowd-out-uploads-in-a-drain](caches-crowd-out-uploads-in-a-drain.md).

**The test.** The case of this name in `tests/bugs`.

**It is still open.** The case passed three times after that fix, and then showed the refusal once. The cause of that is not known.
