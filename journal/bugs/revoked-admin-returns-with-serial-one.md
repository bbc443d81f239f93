# A revoked admin could sign their way back in

**How it showed.** A revoked admin signed a certificate with the serial number 1 and a new name, and became an admin.
With the name `a/b`, the record that was made stopped every later leader.

**Cause.** The first admin was recognised by the serial number alone. Registered users were recognised by their name,
serial number and expiry, which a holder of `client-ca.key` can copy too.

**Fix.** A certificate is identified by its hash. The hash of the first admin's is in the nodes' certificate, whose
authority's key no longer exists. Older credentials use `client.pem` instead. A name is checked wherever a user is
added.

**Test.** `a_certificate_that_only_copies_anothers_fields_is_refused` and
`a_node_knows_the_first_admin_from_its_own_certificate`.

**Cost.** A certificate has three more fields in the protocol and in the records, which add 65 bytes for each user to
the list that nodes are sent.

At first the new fields had no defaults, so no node could read an existing cluster's users. A record without a hash is
now matched as before, and gets the hash at its user's next request. Until then it can still be imitated, unless it is
the first admin's. `a_record_without_a_hash_gets_one_at_first_use_and_keeps_its_revocation` covers that.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
