# A late mount failed a job of local parts

**How it showed.** A node started 10 s before its disk was mounted, and the admitted job failed because a part was missing.

**Cause.** Each node's first answer was final.

**Fix.** While parts are missing and a node's nearest folder is empty, the nodes look again. A step that meets such a folder is tried again too.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A machine that never had parts may have an empty folder as well. A job whose parts are truly lost then fails only after `--forget-after`.

**Found by:** a tester.
