# A new cluster's first leader never resigns if nobody can call it

**How it showed.** The first of five nodes advertised `localhost:7470`. After 120 s it still led alone.

**Cause.** A leader reads the reports of nodes that cannot reach it only if half its members are down, or a job is stalled. A node
becomes a member by joining, so this leader had one member, which was up.

**Fix.** A leader that no other node has ever called reads them too. As ever, it resigns if more nodes report than are in session.

The first attempt did so for any leader that was alone. Nodes that it had refused for having another cluster's disks then deposed it, and
`a_cluster_can_be_recovered_after_a_job_was_submitted_to_the_emptied_etcd` failed.

**Test.** `tests/bugs/cases/first-leader-that-nobody-can-call-never-resigns.py`.

**Cost.** A cluster of one node reads etcd once more in each failure timeout. A single report still deposes no leader, because
nothing shows which of the two nodes is at fault.

**Found by:** a variant of the test of [a wrong address](node-at-a-wrong-address-stalls-every-job.md).
