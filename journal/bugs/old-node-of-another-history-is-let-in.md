# A node of another history was let in after 64 leaders

**How it showed.** Found by reading the code, and then shown by a test. etcd goes back while a node with later changes
is down, and runs on through 64 leaders. The node then joined with no alarm, so its objects counted as garbage.

**Cause.** The lineage listed 64 leaders, and took any older position for one of its own.

**Fix.** Nothing is assumed any more. The leaders that leave the lineage go to the record `rotamax/writers`, 32 at a
time, so a position is checked exactly for 7,000 leaders. No summary of a fixed size could do that, since each leader's
number is random. An older position raises the alarm, and `cluster recover --force` lets its node in. A recovery no
longer needs `--force` for a node that missed fewer leaders.

**Tests.** `a_node_of_another_history_raises_the_alarm_however_many_leaders_have_passed`,
`a_position_of_another_history_is_never_accounted_for_however_old_it_is` and
`a_node_that_has_missed_a_hundred_leaders_joins_and_needs_no_forced_recovery`.

**Cost.** One more record of under 256 KiB, which every 32nd leader writes. A node that has missed over 7,000 leaders
stops the cluster until an operator acts.

**More tests.** `a_recovery_keeps_every_earlier_leader_in_the_history`.

**Found by:** a reader of the code.
