# Idle sockets kept every client out

**How it showed.** With 4,400 silent connections open to each node, the admin's commands timed out.

**Cause.** Every connection took one of 256 places for handshakes, and the node accepted only as fast as it aborted
those. So an honest caller waited too long in the kernel's queue.

**Fix.** The node always accepts. A connection waits in a cheap list until its whole TLS greeting has arrived, and
the newest of those that have spoken gets the next handshake. Handshakes are still aborted only when all have stalled,
or when more than 4,096 callers wait.

At first any whole record counted as speaking. Then 5,000 sockets for each node that each sent six bytes made the 256
places turn over faster than a round trip, and a client 100 ms away failed. Now a connection whose first record is not
a whole greeting is closed, and never gets a place.

A copy of a real greeting still did the same, which is
[replayed-greetings-keep-far-clients-out](replayed-greetings-keep-far-clients-out.md).

**Tests.** `idle_sockets_take_no_place_among_the_handshakes` and `only_a_whole_greeting_begins_a_handshake`. The crowd in
`garbage_and_a_crowd_of_silent_callers_keep_nobody_out` now sends real greetings, so that its handshakes still stall.

**Cost.** Strangers can hold more descriptors than before: about 4,900 for each port, and fewer if the process's limit
is low. A caller that splits its greeting over several records is refused, though TLS allows that. rotamax never does so.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
