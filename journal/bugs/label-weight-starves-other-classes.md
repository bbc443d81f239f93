# label-weight-starves-other-classes

**How it showed.** `--label-weight` 100 on one class took the others from 66% to 40%.

**Found by:** a tester.

**The cause.** That of [heavy-row-starves-the-others](heavy-row-starves-the-others.md).

**The fix.** The same. A label that is not named counts as one copy. The other classes now get 67%.

**The test.** `test_heavy_classes_do_not_starve_the_others`.

**The cost.** See that entry.
