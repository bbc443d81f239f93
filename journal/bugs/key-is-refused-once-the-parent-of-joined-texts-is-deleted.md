# key-is-refused-once-the-parent-of-joined-texts-is-deleted

**How it showed.** The same `submit --data-of 3 --warm-start 3 --key KEY` got status 2 once job 3 was deleted, if that job had chosen to join its texts.

**Found by:** a tester who checked a record of requests.

**The cause.** By reading, the client inherits the options of the key's holder without its chosen terms, which the check of the key then demands.

**The fix.** Nothing was tried. Since [no job joins its texts unasked](small-classes-join-the-texts-of-the-large-ones.md), a new job cannot be such a parent, and the
repeat gets its job with the terms that are chosen now. A parent from release 0.12.0 may still meet it. That was not tested.

**The test.** None, because its set-up would need release 0.12.0's program.
