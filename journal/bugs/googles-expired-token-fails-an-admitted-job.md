# googles-expired-token-fails-an-admitted-job

**How it showed.** One second of Google's 401, or of a token service's 403 or 404, failed an admitted job for good. The same 404 made the guard on outputs find no marks, so that a live model was replaced.

**Found by:** a tester of Google's store.

**The cause.** A token service's status was sorted as if the store had given it.

**The fix.** Every failure to get credentials is marked where it arises, in all three clouds. Its refusal, and a store's 401, have the kind `Lapsed`, and never mean that an object is missing.

**The test.** The case of this name in `tests/bugs`.

**The cost.** A bucket's client is built twice, unless S3's keys are given.
