# With a node down, `--local-parts` trained on the wrong files

**How it showed.** One node had a part and a left-over file, and another had the second part. With both up,
`--local-parts 2` was refused. With the second down, the job trained on the first part and the left-over file, and gave no
warning.

**Cause.** The listing ended as soon as it had the expected number of files. It looked for nodes that had not answered only
if it had too few.

**Fix.** A job that is not yet admitted waits until every machine has answered, and its status names the node. That includes
a node that is forgotten by time alone while the job waits. It does not wait for a node if another on the same machine has
listed the files, or if another process has answered under its name. An admitted job does not wait for a machine that it
does not need, because its files have all been counted once.

A warning was the other option. But the model would still have been the wrong one.

**Tests.** `local_parts_are_not_read_until_every_machine_has_said_which_it_has` and
`local_parts_are_read_without_a_node_that_is_gone_or_whose_machine_has_answered`, in `crates/leader/tests/outages`.

**Cost.** Availability. A new `--local-parts` job waits for a machine that is down even if that has no files, until it
returns or an admin runs `cluster forget`.

**Found by:** a tester of the core.
