# unused-first-admin-outlasts-a-revocation

**How it showed.** The operator made new credentials and added another admin, who revoked `admin`. The first admin's new connection file had
not been used so far. It then worked, and was registered as an admin again.

**Found by:** a tester of the operator's tools.

**The cause.** The revocation marked a record that still had the former authority's certificate. The first admin of any other authority is
let in without a record, so that new credentials always give a way in.

**The fix.** A revocation also bars the first admin of the authority that signed the revoker's certificate. One that was made before the
credentials were new still locks nobody out of them.

**The test.** `a_revocation_bars_the_first_admin_of_new_credentials_who_has_not_connected_yet`.

**The cost.** None.
