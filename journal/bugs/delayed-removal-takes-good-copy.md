# A delayed removal could take a good copy

**How it showed.** It was found by reading, and a test then showed it. The leader decided to remove a copy, and the
command waited for etcd and for the replicas of the records. Meanwhile the same bytes were committed with other copies,
which nobody had verified, or the copies that were to stay were lost. The command was sent all the same.

**Cause.** A removal was judged once, and could then be held for any time.

**Fix.** The leader checks each copy again just before the command is sent (`leader/src/repair/removals.rs`). It spares
one whose object has been saved again or has lost a copy, or whose node is suspected and might obey late. The node then
[reports it again](returning-garbage-aborts-leaders.md), and a later review judges it anew, with verification if a job
wants it. An old copy of an object that a task or an upload is saving again is not garbage in the first place.

The first version spared a copy whenever its object had gained another. Two deferred copies of one object then kept each
other alive for ever, so only copies that have just been written count.

A command that has been sent cannot be called back, and a node may be paused just before it obeys. Making commits wait
for its answer would stall every epoch behind a paused node, and would end with its session anyway. But that delay takes
nothing: the leader has not counted the copy since the command was sent, and the removal was safe then. So the disks hold
at every moment at least what they would have if the node had obeyed at once.

**Tests.** `a_removal_that_was_held_spares_garbage_whose_bytes_have_been_committed_since` and
`a_removal_that_was_held_spares_a_copy_whose_object_has_lost_another`, in `crates/leader/tests/lists`.

**Cost.** The leader keeps each copy of a removal in memory until it is sent. A suspected node's garbage waits until the
node is back. So does that of an abandoned upload, for as long as the same bytes are being uploaded again.

**More tests.** `no_removal_is_sent_to_a_node_that_is_suspected`,
`an_old_copy_is_no_garbage_while_a_task_is_saving_its_object_again` and
`the_leader_is_asked_again_before_a_removal_that_was_held_is_sent`.

**Found by:** a reader of the code.
