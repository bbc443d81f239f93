# wrong-advertise-removes-a-healthy-member

**How it showed.** A replacement was started with a running member's `--advertise`. It removed that member, and etcd lost its quorum.

**Found by:** a tester.

**The cause.** A launcher took whichever member had its address for its own former self.

**The fix.** It first calls that address, and waits if a member of a quorum answers there.

**The test.** The case of this name in `tests/bugs`.

**The cost.** One more call when a member rejoins.
