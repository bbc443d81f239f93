# A node that was down was drained with parts that a job was waiting for

**How it showed.** `cluster drain` of such a node ended with status 0, and the `--local-parts` job could never finish.

**Cause.** For a node that was down, only objects were counted. Two more holes were beside it. No drain waited for a job that was reading
its parts a second time. And a node that was drained while it was paused or cut off came back as an ordinary member.

**Fix.** Every drain waits while any job needs local parts, and fails once their reading has stood still for five failure timeouts.
The cluster's record lists the last 256 processes that were drained while they were down, and they join as leaving.

**Tests.** `a_node_that_is_down_is_not_drained_while_a_job_waits_for_its_local_parts` and
`a_node_that_was_drained_while_it_was_paused_wakes_as_drained`. Both fail on 20 seeds of 20 without the fix.

**Cost.** A new leader cannot know which files a machine that is down has, so the drain also waits for jobs that have none there.

**Found by:** a tester.
