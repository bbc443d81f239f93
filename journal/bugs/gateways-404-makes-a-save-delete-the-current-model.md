# A gateway's 404 makes a save delete the current model

**How it showed.** The pointer was written, but its reply was a 502, and reads then got 404. No model could be loaded afterwards, once with
status 0.

**Cause.** A pointer that seemed missing was taken for another writer's, so the writer removed the files that the pointer named.

**Fix.** Only a pointer that is seen shows another writer. A generation that was there from the start is no later writer's.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
