# Two nodes with one name evicted each other

**How it showed.** They opened 37 sessions in 10 s, and with the leader's name there was one election after another.

**Cause.** The leader always preferred the newcomer, and a node took any leader with its name for its own former process.

**Fix.** While a member is in session and not suspected, the leader refuses another process of that name from another
address. From the same address a restart still replaces the session at once, and then the replaced process is refused. No
process but the leader's own may have its name. A refused node logs both addresses, stays out of elections, and does not
report the leader as unreachable. A node ends a term of its own name only if that address refuses connections or, if the
address is its own, no leader answers there. Refusing only the replaced process was simpler, but the clone with the empty
disk would then win.

**Test.** `of_two_running_nodes_with_one_name_only_one_gets_sessions`,
`a_node_with_the_leaders_name_neither_ends_its_term_nor_complains_of_it` and `a_second_node_of_one_name_is_refused`.

**Cost.** A node that moves to another address after its machine was lost waits for three heartbeats, or for its lease if it
led. After an election, either twin may be the first to join.

## Two more cases

**A twin with an empty disk made a job fail.** It took the name while the first node was paused. Every member was then up
and none had the data, so it counted as gone. Now nothing is gone for good for ten failure timeouts after a process was
refused for its name, or after a member changed its address. If a member's address changes just after such a refusal, that
lasts for `--forget-after`, as for a node that is down. The job's `error` names the node. A job whose data is really gone
fails that much later. The test is `an_object_is_not_given_up_while_a_second_node_of_its_holders_name_may_have_it`.

**A twin with the same `--advertise` shut the first node out,** because it looked like a restart. Calls still reached the
first. A node now calls its own address once before it joins, and stays out while another node answers there. Taking back a
replaced process that calls again was considered, but the leader cannot tell which of the two has the address. The call
costs one round trip at the start, or one failure timeout if it gets no answer. `a_second_node_of_one_name_is_refused` has this case too.

At first an election forgot the twin, and the job then failed. So a process whose name is taken just after such a refusal is
now recorded as the absent node `NAME@ADDRESS` (`a_node_whose_name_a_running_clone_has_taken_is_absent_until_it_returns`).
The call to a node's own address also waited only for a heartbeat, which a short pause of the first node outlasted.

Two cases remained, and were fixed as [`clone-takes-a-name-at-an-election`](clone-takes-a-name-at-an-election.md). That
replaced the waits after a change of address, and the test of the last paragraph.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
