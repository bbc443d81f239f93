# revocation-is-not-noted-and-nobody-is-told

**How it showed.** The nodes had their credentials read-only. A second admin revoked a user with his own connection file, and got status 0 and no warning. After an
earlier backup was restored by the manual, the user was served again.

**Found by:** a tester.

**The cause.** A node wrote its note in the background, and only logged a failure. Nothing waited for any note, so even a writable folder could lack it when the command ended.

**The fix.** The command succeeds only once a note has been synced: among its own credentials, or else by a node, which it asks with `NoteWithdrawals`. The node notes what
its own list shows, so the request needs no rights, and a repeat of the command tries again. If no node can, the certificate stays refused, and the command fails with a node's reason.

A record remembers only the last certificate that was replaced. So a repeat of a failed `user add` would have forgotten the first one, which a restore then readmits. `user add` now
has the earlier withdrawals noted before it changes anything.

**Options that were dropped,** on paper. To have nodes report their notes to the leader needs state there, and a way to make them try again. To note it in a node's folder or in etcd
is of no use, since a restore replaces both.

**The test.** `a_withdrawal_is_confirmed_only_once_it_is_noted_among_the_credentials`, and the script of this name.

**The cost.** One more request in the protocol. If nobody can write to any copy of the credentials, a revocation ends with 1, and a user's second renewal is refused.
