# The death of Ray's head lost the cluster's jobs

**How it showed.** When the machine of Ray's head or of the program died, every model went, though two other machines had it.

**Cause.** The [sweepers](killed-ray-program-leaves-its-files.md) took any end of the program to mean that its files were unwanted. And nothing could use the files that did stay.

**Fix.** A sweeper deletes only if the program's machine still runs a task. Otherwise the next `start` takes the nodes' folders over, as if they were
a backup: it makes new keys and a new etcd, and recovers that (`python/rotamax/_orphans.py`). So the new head may have another address. It does so only
if at most one node is missing. If it fails, the files stay.

**Test.** `test_a_model_outlasts_the_machine_of_rays_head`.

**Cost.** The files stay until some `start` takes them over. That may be another program of the same account, which then sees those jobs, and
deletes them when it ends.

**Found by:** a review of the manual, which admitted it.
