# Every machine of a run listed every other

**How it showed.** With 8, 32 and 128 machines, the listings of `keys/` returned 105, 1,777 and 25,974 names.

**Cause.** A node listed all the keys to check one.

**Fix.** The leader reads each newcomer's key, and tells the others through their sessions. A caller without the run's secret
causes no request. See [crowds.md](../crowds.md).

**Test.** The case of this name, and `a_connection_is_used_only_if_the_roster_lists_both_ends`.

**Cost.** The leader sends each node 32 bytes for each node.

**Found by:** a tester of the system's limits.
