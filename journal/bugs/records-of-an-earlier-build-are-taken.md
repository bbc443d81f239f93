# The records of an earlier build were taken for this one's

**How it showed.** Nodes in empty folders were started on the etcd of a stopped cluster of e5a49b2c. They failed its running
job for good, or wrote keys that the earlier program cannot read. So the operator could not go back.

**Cause.** The records had changed within the unreleased version 3. The node folder's marker had been raised for that, but
the lineage still had the keys by which the present form was recognised.

**Fix.** Those two keys have new names, `state_digest` and `histories_given_up`. So each of the two builds refuses the
other's records, and changes nothing. A number in the lineage would have done that only one way round.

**Test.** `records_of_the_form_before_absent_nodes_had_keys_of_their_own_are_refused`.

**Cost.** The records' format has changed. The node folders of such a cluster were refused already.

**Found by:** a tester of the operator's tools.
