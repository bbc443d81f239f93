# An etcd member's third port answered clients

**How it showed.** Ordinary and revoked users had their probes answered, and the member read its whole log for each
connection.

**Cause.** The port used the nodes' TLS settings, which trust the clients' authority, and read the log before it had a
request.

**Fix.** A client's certificate now fails the handshake there. The log is read after the request, on a thread for
blocking work.

**Test.** `an_etcd_members_third_port_answers_members_and_no_client`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
