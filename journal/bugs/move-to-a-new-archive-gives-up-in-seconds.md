# The move to a new archive gives up in seconds

**How it showed.** The former archive was away for 15 s when a new one was chosen. A dropped model was not copied afterwards, and its job
could expire.

**Cause.** Four misses end both the attempts and the protection from expiry.

**Fix.** An archive that is away looks like one that is lost for good, so misses now end only a `wait`. The move stays owed, and holds off
expiry. The pause between its attempts doubles up to ten minutes, and a `wait` starts one at once. If the new archive has the former one's
address, there is nothing to copy from, and four misses still end the search.

**Test.** The case of this name in `tests/bugs`.

**Cost.** The jobs of an archive that is lost for good stay until someone deletes them, and each costs a short process every ten minutes.

**Found by:** a tester.
