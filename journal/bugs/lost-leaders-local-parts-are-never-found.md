# A lost leader's local parts were never found elsewhere

**How it showed.** The files of a lost leader were copied to another machine, but the job stalled, and failed once that leader was forgotten.

**Cause.** The search for copies ran only once the files had been listed, and a new leader asked each node once.

**Fix.** An admitted job's listing asks again every two failure timeouts, for as long as it waits for parts.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Those listings.

**Found by:** a tester.
