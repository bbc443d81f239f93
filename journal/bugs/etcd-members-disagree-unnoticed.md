# etcd's members kept different records, and nothing noticed

**How it showed.** After etcd had lost writes, the member that still had them resumed. It served other records than the
rest, or never became ready.

**Cause.** Raft never compares entries that are committed, and the launcher assumed that a sealed log is a prefix of the
others'.

**Fix.** The launchers exchange the term and a checksum of their latest 16,384 entries, at each start and every 5 s. Two
logs contradict each other if they differ where both are committed, or within one term. A member that a majority
contradicts counts its disk as empty, and rejoins as a learner. A member that is further behind gets a whole snapshot
from etcd anyway.

etcd's `HashKV` was not used. It answers only once the member already votes, and never for one that does not become
ready.

**Tests.** `a_member_whose_writes_the_others_have_lost_takes_on_their_history`, for a member that was stopped and one
that was paused. The roll-back that used to lose the writes is now noticed, so the test forces it with `resume-anyway`.
`logs_contradict_each_other_only_where_raft_could_not_have_made_them_differ` has the rule.

**Cost.** The launchers' protocol is at version 3, and each member asks the others for their summaries every 5 s. A
member that was only paused can run for that long before it is stopped.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
