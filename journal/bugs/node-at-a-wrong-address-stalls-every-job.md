# A node whose address leads to another node stalls every job

**How it showed.** One of five machines advertised `localhost:7470`, so each peer that called it reached itself. `submit --shared` stayed
in `loading` for the 200 s that it was watched, where it takes about 4 s, and all five nodes counted as up.

**Cause.** All nodes have one certificate, and a call did not say which node it was for. The wrong node answered that it had no such copy,
which blames no link, and the leader's probe passed as soon as anything accepted a connection. The wrong node also took writes, so a task
could take two writes to one node for two copies. The leader was not misled by that, since it counts a copy on its holder's own report.

**Fix.** The handshake carries a hash of the callee's name, and any other node refuses the connection as unavailable, with its own name.
Every call to a `Peer`, by a node or a client, does this, and an idle connection is reused only for the same name. So a wrong address is
the same fault as a closed port, for which the rules exist. The probe now waits for the reply to a `Ping`.

A check in the probe alone would not do: no link fails, so no probe begins. Certificates for single nodes would need new credentials.

**Test.** `tests/bugs/cases/node-at-a-wrong-address-stalls-every-job.py`, and
`no_other_node_takes_a_copy_for_the_one_whose_address_leads_to_it`.

**Cost.** 33 bytes for each connection, and no round trip. Protocol 8 has one more request.

**Found by:** a tester.
