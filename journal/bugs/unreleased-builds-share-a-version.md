# Unreleased builds were not told apart

**Found by:** a tester of the operator's tools.

**How it showed.** A client of commit 6c4962e or e5a49b2c passed a present node's check of the version. It then called a sound model
damaged, or timed out, or showed one epoch of a job that had over 64. The nodes of 6c4962e also started in present folders. If that
cluster had no job, one of them rewrote the lineage, and the present build then refused the cluster.

**Cause.** All these builds call their formats version 3, because a version rises only once between two releases. Folders and
records had marks for the forms in between, but the handshake had none, and 6c4962e looks for no marks.

**The first fix.** Clusters of commit 5f82b141 are in use, and were to be upgraded one node at a time. So that build had to be told
from the earlier ones by what it already sends and stores.

- The handshake has a revision, after the bytes that earlier builds read. A node refuses any other. That of 5f82b141 counts as 1.
- A client of 5f82b141 says that its link may be slow, and an earlier one does not. A node of 5f82b141 does not either, but it
  only passes requests on to the leader. So a caller whose handshake has only the version is refused when it asks the leader
  something for itself, or sends what cannot be decoded (`is_of_earlier_build` in `worker/src/node.rs`).
- A message that passes its checksum and cannot be decoded is reported as probably of another build, with what to do.
- A leader writes the record `leader-memory` if it is missing. 5f82b141 knows that key, and 6c4962e does not lead if it finds it.

With the real programs, `status 1`, `wait`, `submit`, `evaluate` and `cluster status` of both earlier builds were refused. `cluster up` of
6c4962e failed on a cluster without jobs and left the names and sizes of its nodes' files as they were, and the present build then ran
it. Three nodes of 5f82b141 were replaced one at a time, and the clients of both builds trained the same model at each step.
5f82b141 then ran those folders again.

**Tests.** `another_build_is_refused` and
`a_cluster_without_jobs_has_a_key_that_the_earliest_build_of_its_version_refuses`.

**The second fix.** [Another fix](data-of-model-remembers-other-columns.md) then changed two messages between nodes, so 5f82b141 had
to be refused too, and to refuse. The revision is now in the thousands of the version's number, which every earlier build checks. A
node that greets with the bare version may neither join nor pass a request on.

**Cost.** A handshake is one or two bytes longer, and a cluster has one more record. The clients of 5f82b141 must be replaced.

**Left.** `test_unreleased_builds_share_a_version` is expected to fail, and shows the first of these.

- The hand-made clients with which earlier bugs were shown greet as e5a49b2c does, and ask for the list of jobs and the next job's
  number. The bytes are the same, so those two requests are still answered. The earlier clients failed to decode the list that we tried.
- 6c4962e takes every later folder, because it looks only at `format.3`, whose name is the version.

Raising the versions to 4 would mend both, but a version rises only once between two releases.
