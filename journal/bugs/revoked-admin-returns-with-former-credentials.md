# A revoked first admin returned with the former credentials

**How it showed.** The first admin was revoked. The operator tried new credentials, and then put the old ones back. The
revoked certificate was an admin's again.

**Cause.** The first admin of another authority replaces the record of that name, and the revocation went with it.

**Fix.** A user's record keeps its last 16 former authorities, and whether each one's first admin may return. None may after
a revocation, nor one whose certificate was replaced.

**Test.** `former_credentials_bring_back_only_a_first_admin_who_was_never_revoked_or_replaced`.

**Cost.** A user's record grows with each change of the credentials.

**Found by:** a tester of the recent fixes.
