# A slow spell left a large run without a leader for good

**How it showed.** After 15 slow seconds, 112 machines kept 2,400 listings in the store, and had no leader 15 minutes later. With
1,024 nodes it took no spell.

**Cause.** A request that had timed out lived on for minutes, with two layers of retries. The leader resigned, and then every node
listed the log again and again.

**Fix.** A time-out cancels its request, retries happen in one place, the leader stays while the state is slow for all, and
members share ten looks a second. The 112 machines now ended 2 s after the spell. See [crowds.md](../crowds.md).

**Test.** `a_crowd_that_loses_its_leader_in_a_slow_spell_does_not_bury_its_store` and
`a_thousand_nodes_replace_a_silent_leader_with_few_requests`.

**Cost.** A machine that starts while a large run has no leader may look only after as long again as it has waited.

**Found by:** a tester of the system's limits.
