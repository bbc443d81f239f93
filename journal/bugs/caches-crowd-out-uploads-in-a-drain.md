# Caches took the room that an upload needed in a drain

**How it showed.** Ten of twelve nodes got SIGTERM. They filled the other two disks with caches, gave up after 4 s, and an uploaded data
set went with them. And `cluster drain` was refused on disks that held nothing but caches.

**Cause.** Repair did not know what an object was worth. Caches were dropped one at a time, and a drain waited only one repair delay for that.

**Fix.** Each job says which of its objects are irreplaceable, rebuildable or a cache (`leader/src/job/worth.rs`), and last copies move
in that order. No cache moves while anything else has yet to, and none fills a disk beyond three quarters. The leader begins to drop as
many caches as the drain lacks room, each after the usual proof of the archive, and the drain waits for that. An admin's request counts
the room of caches as free.

**Tests.** `crates/sim/tests/regressions/drains_and_caches.rs`. Without the fix, the upload is lost while the archive hangs, and the
admin's drain is refused.

**Cost.** A drain that fails late may have dropped caches. Room that caches already have on the staying disks still comes back only as
fast as the archive can be read.

**Found by:** a tester.
