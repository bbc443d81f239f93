# cut-off-node-serves-revoked-users

**How it showed.** The documents admitted it, as limit CV22. A node that was cut off from the leader served a revoked user
for ever, and without a leader uploads passed the quota.

**The cause.** A node trusted its last list of users however old that was, and stored a piece if no leader answered.

**The fix.** The list is trusted for a minute after the end of the session in which it came. After that the node ends
users' transfers and queries, and refuses new ones as unavailable. A session that brings no list does not renew the
minute. Requests for the leader, the web page and the nodes' own requests are served as before, so a cluster without a
leader can still be examined and recovered. A piece is stored without the leader's consent only if a list that is still
trusted shows that its owner has no quota. For that, the leader says whether there is a default quota.

**The tests.** `a_node_that_has_had_no_leader_for_a_minute_serves_no_data_until_it_has_one` and
`without_a_leader_only_those_who_have_no_quota_may_upload`.

**The cost.** If a cluster with credentials has no leader for over a minute, an export or a model that is already open
stops working until there is one. New ones always needed a leader. The upload of a user who has a quota pauses during an
election, and fails if there is no leader for 20 s. The protocol has one more command.

**What remains.** The minute itself. No node can know of a revocation that cannot reach it, and one that stopped at once
would break off every transfer at each election.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
