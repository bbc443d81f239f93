# The documented systemd unit undid a drain

**How it showed.** Two of six nodes got SIGTERM and ended as drained. `Restart=always` started them a second later, the finished model
moved back to them, and it went with their machines.

**Cause.** A drain ended with its process, and the unit restarted a process that had ended well.

**Fix.** The unit has `Restart=on-failure`, so only an operator starts a drained node, and it no longer kills a long drain.

Units that are installed already, and other supervisors, still restart it. So the node also marks its folder. A process that finds the
mark works as usual, but takes only the copies that no other machine can, and its copies are the first to be surplus. That lasts until
it has run for `--forget-after`, or until the operator has removed the mark and restarted it (`worker/src/departure.rs`).

To keep the node drained until some command undoes that was not built. `systemctl restart` sends SIGTERM too, so a rolling restart
would have left a cluster with no node that works. The first version missed that ingest chooses its second copies by itself.

**Tests.** `nodes_that_a_supervisor_starts_again_after_their_notice_take_no_copies`, which fails on 20 seeds of 20 without the fix,
`a_machine_that_has_long_outlived_its_notice_takes_copies_again` and
`a_cluster_works_after_each_node_in_turn_has_been_given_notice_and_started_again`.

**Cost.** In a quick rolling restart, copies gather on the nodes that have yet to restart, and are moved more often. That was not measured.
A node's hello has a new field. Earlier releases ignore the mark, so the folder's version is the same.

**Found by:** a tester.
