# On Ray, clients lost a cluster whose nodes had all moved

**How it showed.** Two nodes' machines restarted one after the other. The nodes moved and had a leader, but every client said
"the cluster does not answer". That exception ends the `with` block, which deletes the model.

**Cause.** The connection file had only the nodes' first addresses.

**Fix.** It also lists three ports on the machine that called `start`, without which the cluster ends anyway. The supervisor
passes their connections on to the present nodes, and TLS still runs from end to end. Rewriting the file was rejected: it
would not reach a running `wait`, an open model or a copy of the file.

**Test.** `test_clients_and_a_model_outlast_the_move_of_every_node`.

**Cost.** The median of 500 calls of `jobs()` was 9.0 ms through the relay and 8.8 ms without, on one overloaded machine.
Blocks do not pass through the relay. The file lists three nodes, where it had up to 64.

**Found by:** a tester.
