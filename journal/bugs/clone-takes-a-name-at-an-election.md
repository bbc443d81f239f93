# A clone that took a node's name failed a running job

**How it showed.** A second node with another's `--name` and an empty disk joined while the first was down. Unless the same
leader had just seen both running, it took the clone for a replaced machine. A job whose data only the first had failed
after ten failure timeouts, or at the next election. A clone with the same `--advertise` also shut the first node out, if
that was silent when the clone started.

**Cause.** The leader needed evidence that the former process was alive before it would wait for its disk, and kept that
evidence in memory. Reading the code showed a third case. A node that had been forgotten was recorded by its name alone, so
any process of that name ended the wait for it.

**Fix.** The leader now needs evidence that the newcomer is the same machine. It must have the former node's address, and
say that its own call to that address has reached it. Otherwise the former node is recorded as absent, with its address,
before its own record is replaced. That lasts until it returns, nothing lacks a copy, or an admin forgets it. Each absent
node has a record of its own, so a large cluster whose addresses all change does not write one list again for each node.

A node whose call got no answer joins, because some networks do not let a machine call itself. But it keeps calling. If
another node answers, it leaves and stays out. If it reaches itself, it joins again and says so.

A `--local-parts` job that is loading lists its files again when a name changes machines. It would otherwise ask the clone
for the first node's part, and fail because there is no such file.

The record also says whether the name was taken. That was once guessed from an `@`, so a forgotten node that had one in its
own name was said to have a clone. A tester of the recent fixes found that.

An identity on each disk was considered, to tell a node that has only moved. A cloned disk would have it too.

The first version named the absent node only for a job's stored parts. A tester of the fix replaced two machines that had an
upload or held-out rows, and no status said what to forget. Both waits now name it, and such a validation can be cancelled
(`a_validation_whose_rows_only_a_displaced_node_may_have_names_it_and_can_be_cancelled`).

**Tests.** Those in `crates/leader/tests/clones`, and
`a_node_whose_address_was_silent_says_so_and_makes_way_if_another_answers_there` in `crates/worker/src/follower.rs`.

**Cost.** The records and the first message of a session have changed. A node that changes its address causes two more
writes to etcd. If a machine is replaced under another address and a job's data is really gone, the job stalls until an admin
runs the `cluster forget` that its status gives, where it used to fail. A `--local-parts` job that lacks a part waits
likewise. A process with a node's name and an empty disk, which calls to that node's address do reach, is still that node
with a new disk. Nothing tells the two apart.

**Found by:** a review of the fix for [two nodes with one name](twin-nodes-evict-each-other.md).
