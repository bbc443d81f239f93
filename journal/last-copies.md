# Last copies: in memory, and on nodes that are down

## Data that is only in memory

Both disks of an uploaded example block were lost, and four nodes trained on from memory. The job failed as soon as two empty
nodes joined, because "every copy is gone".

The first idea was to write the block back from what training holds. That cannot be done: its values are rounded to 12 bits,
clamped, and in one job's units, so neither the recorded hash nor `--data-of` would be served.

| Option | For | Against |
|---|---|---|
| Always keep the stored bytes too | Complete | Every job needs more memory, for a double fault |
| Store the training form in the block's place | Needs no memory | A new stored format that follows the kernel's layout, and serves one job |
| **Keep the stored bytes in memory that nothing else needs** | The same hash, no copy, no change to admission | A node that its slice fills keeps few |

Only the last was built. The bytes are evicted before any block of the present job. Where no node has them, the job trains on
from memory with a warning, and fails only once no node has the block in either form. The second option would close that gap.

At first a block was saved after the repair delay of 3 s. A test of a partition of 8 s showed that this broke the rule that
nothing is rebuilt while nodes will probably return. It now waits a minute, or until every member is up.

## `cluster forget`

No record says where copies are, so the leader cannot know what a node that is down has. It refuses to forget one while any
job lacks something that cannot be made again. That alone would refuse every node during any such outage, so a leader
remembers four bytes of each hash that a node had when it went down. Files that were read with `--shared` may have changed
since, so they excuse a lost example block only if the job has ended and its model is whole.

## Job numbers after two forced recoveries

A recovery skipped one job number for each change that some node had seen, but counted as one change itself. Giving each
recovery a range of numbers, as terms have, would have made them unwieldy. So a recovery now raises the count of changes to the
number of job numbers used. A recovery that release 0.3.0 made did not do that.

## Exact rules of release 0.11.0

- If a copy has been bad for ten `--failure-timeout`s, and its disk is too full for a replacement, it is removed only if copies on
  two machines have been verified. A copy that its disk refuses to remove counts again, until the leader has judged it anew.
- A process that later takes a node's name at another address may be a clone. So no job fails for data that only the former node
  may have, until that node returns or you run `rotamax cluster forget NAME@ADDRESS`.
- A parent's weights can be computed again only while the parent's own job exists.
- If no such node had spare memory or disk for the stored bytes, one saves the rounded form that it trains on. That gives its own
  job the same model, but only in this release, and is of no use to `--data-of`.
