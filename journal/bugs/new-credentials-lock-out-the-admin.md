# New credentials locked the first admin out

**How it showed.** After the documented replacement of the credentials, the first admin was told that their certificate
had been replaced by a newer one.

**Cause.** The record of the former first admin had the same name, and did not say which authority it was from.

**Fix.** A record names its authority. The first admin's certificate replaces a record from another authority, and never
one from its own, so a first admin who was revoked or replaced stays out.

**Test.** `a_replaced_first_admin_stays_out_until_the_credentials_are_new`.

**Cost.** One more field in the protocol and in the records.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
