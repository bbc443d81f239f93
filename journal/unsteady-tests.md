# Tests that failed now and then

A build was refused for two scripts of `tests/bugs` that had passed on the same code. The suites were then run again and again on a machine with a load
of 40 to 180 on 32 cores, and every script that starts a process was read for set-ups that race.

| Script | How often | Cause | Remedy |
|---|---|---|---|
| `full-memory-and-disk-save-no-lost-block` | 3 of 7 runs, and 2 of 19 runs of its control alone | The script killed two nodes after the sixth epoch. Those two train at 30 ms an epoch, while the third loads for half a second over its slow link. In each of the four failures whose logs were read, the third had not loaded, so the rows really were nowhere. | It waits until the leader has logged the load. 10 of 10 runs passed. |
| `one-expired-token-fails-an-admitted-job` | 1 of 21 runs | A node keeps what it has fetched for a job. Of 50 jobs that read again after their wait, the 2 that made no request were parsed by the same node both times. | The nodes are restarted while the job waits. 10 of 10 runs passed. |
| `unmount-makes-an-audit-call-a-model-damaged` | 1 of 1 run | [A race in the product.](bugs/unmount-makes-an-audit-call-a-model-damaged.md) | Fixed. |

`full-node-never-saves-lost-blocks-again` and `googles-expired-token-fails-an-admitted-job` had the same set-ups, and got the same remedies.

## What did not fail

Forty scripts that time a fault by polling or sleeping ran four times more, and the other scripts that start processes at least twice. No other script failed,
nor did one run each of `tests/known_issues`, `tests/upgrades` and the four `run` profiles of the promises. That cannot rule out a failure in a hundred runs.

Some scripts must still catch a job under way, by polling every few milliseconds: `first-node-back-keeps-the-answers`, `restart-sends-answers-to-a-mount-point`,
`restored-scoring-job-fails-beside-its-answers`, `chmod-and-a-new-leader-fail-a-scoring-job` and `run-that-replaced-its-parent-never-ends`. If scoring or publishing becomes
much faster, they will end with no case. A request that a mock store holds back would be a surer way to stop such a job.

## Wrong guesses

The first failure looked like a race between the verdict of loss and the rescue from memory, perhaps under a new leader. It was not. But reading that code
for it found [a real loss](bugs/broken-link-makes-a-block-in-memory-count-as-gone.md), which needs a broken link.
