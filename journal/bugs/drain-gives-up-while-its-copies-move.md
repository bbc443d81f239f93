# drain-gives-up-while-its-copies-move

**How it showed.** Two nodes with the only copies of a job got SIGTERM, and ended undrained after 19 s although they were copying at their links' rate. The rows and the model were lost.

**Found by:** a tester of the operator's tools.

**The cause.** Progress was a fall in the number of objects that lack a copy. All first copies are made before any second, so the whole first pass looked like a stall.

**The fix.** It counts missing copies. A drain also goes on while transfers run and none of its own has failed, since one object may be large, or others may go first.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
