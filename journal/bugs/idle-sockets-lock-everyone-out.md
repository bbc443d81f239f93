# Idle sockets kept every client out

**How it showed.** With 4,400 silent connections open to each node, the admin's commands timed out.

**Cause.** Every connection took one of 256 places for handshakes, and the node accepted only as fast as it aborted
those. So an honest caller waited too long in the kernel's queue.

**Fix.** The node always accepts. A connection waits in a cheap list until its whole first TLS record has arrived, and
the newest of those that have spoken gets the next handshake. Handshakes are still aborted only when all have stalled,
or when more than 4,096 callers wait.

**Test.** `idle_sockets_take_no_place_among_the_handshakes`.

**Cost.** Strangers can hold more descriptors than before: about 4,900 for each port, and fewer if the process's limit
is low.
