# A job failed for data on nodes that were forgotten while it was set aside

**How it showed.** In about one simulator seed of 50,000, a job failed with "every copy of it is gone", although two disks
had that upload. Their nodes had been down for longer than `--forget-after`, while one of the job's records was damaged.

**Cause.** A node that is forgotten counts as absent only if some wanted object lacks a copy. A job that is set aside can want
only the objects that a node has reported, so nothing seemed to be missing. Once the record was mended, no node could return.

**Fix.** While any job is set aside, forgotten nodes count as absent, and stay so.

**Test.** `a_job_waits_for_nodes_that_were_forgotten_while_it_was_set_aside`.

**Cost.** Until that job is mended or deleted, another job whose data is gone asks for `cluster forget` before it fails.

**Found by:** the simulator.
