# A notice during a short outage lost an upload

**How it showed.** Three of five nodes got SIGTERM while etcd was away for 25 s. They ended within 1 s of a notice of 60 s, and took uploaded rows with them.

**Found by:** a tester of the faults that the journal admitted.

**The cause.** A node gave up its drain once it had had no leader for as long as an election takes. It cannot know how long its notice is, so that was a guess.

**The fix.** The guess is gone. A node that has copies waits for a leader until it is killed or gets a second signal. One that has none ends at once.

**The test.** `nodes_that_are_given_notice_in_an_outage_hand_on_their_copies_after_it` in the simulator. `a_node_that_has_no_leader_stops_soon` asked for the old
behaviour, and now asks for it only of a node without copies.

**The cost.** A cluster whose etcd is stopped before its nodes takes the supervisor's whole grace period to stop.
