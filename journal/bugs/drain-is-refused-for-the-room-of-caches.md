# A drain was refused for the room of caches

**How it showed.** On disks that held only caches, draining one node of three was refused. After [the first
fix](caches-crowd-out-uploads-in-a-drain.md) it still was, in six runs of eight.

**Cause.** The archive's writer reads a model as any client does, and its read pin lasts for some seconds more. A pinned cache
counts as needed, so a request that came soon after the jobs found no room. The first guess, a gap between two drops, was wrong:
the refusal came before the drain began.

**Fix.** A request that lacks room while any cache is pinned is judged again for as long as a pin lasts. Only a cache that is
still read then counts against it.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** A true refusal comes that much later if a cache is being read.

**Found by:** a tester.
