# Only one machine had mounted the folder of answers

**How it showed.** One of three machines had mounted the output volume of a `--local-parts` scoring job. The job ended with status 0, and
the other two machines' answers were under their mount points.

**Cause.** Each machine could have its own folder. The command had two meanings here, and the nodes saw the same in both.

**Fix.** The folder is shared unless `--local-answers` says otherwise. [The entry on checked answers](../checked-answers.md) has the design.

**Test.** The case of this name in `tests/bugs`. The end of `unmounted-machine-keeps-its-answers` has the other meaning.

**Found by:** the fix of `unmounted-machine-keeps-its-answers`, which left it.
