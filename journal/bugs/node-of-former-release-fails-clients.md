# node-of-former-release-fails-clients

**How it showed.** One machine came back with the former program after an upgrade, and about one command in five ended with status 2.

**Found by:** a tester.

**The cause.** A node's refusal of the protocol was taken for the cluster's answer.

**The fix.** Such a node counts as unavailable. Its refusal, with its address, is the answer only when every node of the connection file has been tried, or the time is up, and none has answered as this release.

**The test.** `a_refusal_is_final_only_if_no_node_has_this_release`.

**The cost.** A client of the wrong release tries every node before it gives up.
