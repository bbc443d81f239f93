# A first admin whom the records lacked could not be revoked

**How it showed.** Bob made new credentials after a backup. After the restore, `user revoke bob` said that there was no such user, and
Bob was let in as an admin.

**Cause.** The first admin needs no record, and only a user with a record could be revoked.

**Fix.** While the first admin of the caller's authority is not on record, revoking an unknown name stores a record that bars it. The
nodes' credentials have only a hash of that certificate, so the leader cannot tell the right name from a mistyped one. The command
therefore still fails, and says what it has done.

**Tests.** The case of this name.

**Cost.** In that state a mistyped name appears in `user list`, as revoked.

**Found by:** a tester.
