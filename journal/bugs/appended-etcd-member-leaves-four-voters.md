# appended-etcd-member-leaves-four-voters

**How it showed.** A replacement was first started with four members in `--etcd`. It joined, and the dead member kept its vote for good.

**Found by:** a tester.

**The cause.** The lists had to agree only before a member was replaced, and not before one was added.

**The fix.** A member that etcd does not list joins only if no launcher that answers has another list.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
