# The move to a new archive gives up in seconds

**How it showed.** The former archive was away for 15 s when a new one was chosen. A dropped model was not copied afterwards, and its job
could expire.

**Cause.** Four misses end both the attempts and the protection from expiry.

**It is still open,** and no fix has been tried. An archive that is away looks like one that is lost for good, for which no `wait` may hang.
The attempts could go on rarely, and hold off expiry meanwhile.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
