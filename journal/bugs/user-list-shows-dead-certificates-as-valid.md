# After new credentials, `user list` showed dead certificates as valid

**How it showed.** Every user must be added again after the credentials are replaced. But the list said "valid until" for those
who had not been, and whom no node would accept.

**Cause.** The list looked only at revocation and expiry.

**Fix.** The leader compares the authority of each certificate on record with that of the caller's, which a node has just
accepted. The list says "from former credentials" if they differ, and its JSON has `outdated`. A caller who has only the nodes'
key shows no such authority, and sees no such marks.

**Test.** `the_list_of_users_shows_whose_certificates_are_from_former_credentials` in `crates/leader/tests/accounts`.

**Cost.** One more field in the protocol.

**Found by:** a tester of the operator's tools.
