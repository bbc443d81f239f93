# A forgotten drain outranks a spot machine's notice

**How it showed.** Three of five nodes were drained for maintenance, and their notices never ended. The other two got SIGTERM,
were restarted, and took the models with them when they went.

**Cause.** Every node was under notice, and [a drain ranks after
SIGTERM](restart-of-the-staying-nodes-sends-copies-to-drained-ones.md).

**Fix.** None yet: this bug is open. Ranking by time alone was tried, and loses the opposite case. What is left to try is to keep
a copy on each kind of node while too few are free of notices.

**Test.** `tests/bugs/cases/forgotten-drain-outranks-a-spot-notice.py`.

**Cost.** None.

**Found by:** reading that fix.
