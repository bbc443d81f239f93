# The Slurm script failed if a node went early

**How it showed.** The second of five hosts was down from the start, and the script failed after 145 s.

**Cause.** The first three hosts always got the members of etcd, and a new etcd waits for all its members.

**Fix.** The script takes the first three hosts that can run a command. If one of those is lost before the cluster has answered, it cleans up
and begins again. Letting two members found etcd would be unsafe, because the third may hold an earlier cluster's records.

**Tests.** The case of this name in `tests/bugs`, and `slurm-founder-is-lost-after-its-check`.

**Cost.** Three more steps of Slurm at the start.

**Found by:** a tester.
