# The folder of a scoring job

Ten bugs had one cause: the first node that failed at the folder of answers was believed, and its failure was called bad input. A node cannot
tell a wrong `--out` from its own lost mount, a brief denial, or a volume that is full for a moment.

## What was considered

These were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Call such failures disk errors, so that the usual retries apply | They quarantine a healthy node. Worse, a node with an empty mount point has no failure at all: it makes the folder there, and a small job ends well with answers that nobody can see. |
| Have the other nodes look for the staging folder, and remove it if few see it | A leader that dies in between leaves a staging folder under the mount point, and that node then seems to see the real one. |
| A new mark for each attempt, which most nodes must see | Chosen. A stale folder lacks the mark, so nothing has to be taken back. |

## What follows from it

- A node whose step fails rests for one failure timeout and looks again. The others go on.
- If the mark or a staged file is gone, the job starts again, as it would under a new leader.
- A new job is refused once most nodes, or twelve, have failed to make a folder that the others see. So a wrong `--out` still fails within seconds.
- Of two nodes, one with an empty mount point, neither can be believed, and the job waits.
- With `--local-parts`, each machine's nodes are counted alone. One node on its own machine is believed the first time, since it may have a folder of its own.
- The first version made the folder again whenever it was missing. A tester lost answers to that in two ways, so the job now records that it has one.

## Exact rules of release 0.11.0

- Only the nodes that see it write to it, so a job waits for a machine that has `--local-parts` and lacks the mount.
- Without the right to delete from a bucket, it leaves a hidden `_staging-*` beside its answers.
