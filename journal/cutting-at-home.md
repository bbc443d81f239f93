# The first cut after nodes have gone

[The runs at full size](runs-at-full-size.md) showed two faults of placement. Both were reproduced by counting, in the planner and in the simulator. **Neither fix has run on 128 machines.**

## A spared node shifted every slice

On 128 machines, ingest spared two or three nodes, and loading then cost 32 to 35 s more. The median node received 3 GB in place of 0.8.

The planner confirms the cause. These are the example blocks that a node must fetch, of the 525 in its run, for the shape of `whole` on 127 homes. A block is about 25 MB on the wire.
With no home absent, a node fetches at most one.

| Absent homes | A cut among the others: median, most | A cut as if all were there: most | The planner's epoch for each, s |
|---|---|---|---|
| The 61st | 68, 137 | 1 | 31.5, 37.8 |
| The 11th | 113, 243 | 1 | 31.5, 37.8 |
| Two | 70, 179 | 1 | 31.6, 37.9 |
| Three | 85, 231 | 1 | 31.8, 38.0 |
| Eight | 90, 252 | 1 | 32.9, 38.3 |

**Ingest now tells training its homes.** The planner lays the runs out as if all of them were there. A node that has joined since takes an absent home's run, and any other such run stays vacant, like a lost replica's.
Its two neighbours hold its slices alone, until its quarantine ends or a new node comes. That node then loads while the others work.

**It is a trade.** While a run is vacant, an epoch should take a fifth longer, by both the planner and [the model of the router](idle-nodes.md). That is about 4 s an epoch for `whole`, against the 32 s.

| Option | Why not |
|---|---|
| Compare the two cuts by the whole job's time | It was our first version, and chose the shifted cut in every row above. It takes the home to stay away for good, and expects about half of the loading that was measured |
| **Compare them by the end of the first epoch** | Chosen. If the home stays away, the data can still be cut again, so one slower epoch is all that is risked |
| Count the vacant run as a lost replica | That allows a new cut after the first epoch, on speeds that were measured during loading. So it waits like any cut for speed |
| Find the homes from the copies on the disks | Helpers and late steps break the runs up, most of all on a node that was spared |
| Give the spared node its run at once | Its link has failed twice. If it fails in training, the laps that it counted are run again |
| Spread its share over a few neighbours | Not built. The nearest would still fetch most of a slice, and `whole` leaves them no memory for more |

The shifted cut remains if two neighbouring homes are absent, if memory holds the data less than twice, or if the leader has changed since the shuffle. No record names the homes.
If the nodes are just the homes, as in any calm run, nothing is compared. Nor is it for data of under 32 MiB a node.

In the simulator, 12 nodes lose one during the shuffle. The data used to be cut into 11 slices, and now keeps its 12. When the node returns, it gets its run and no other node moves.

## Replacements were left idle

After 12 of 32 machines were replaced, the leader among them, the next cut had only 17 and 20 nodes. We first suspected the measured speeds of the links, and were wrong.

A new leader adopts the survivors' runs. If they cover the data, it asks the planner at once, and free nodes join. If they leave gaps, it gave each gap to one node, and stopped there.
Further nodes are taken in only if they come *while* the job runs. These had come during the second reading of the files, so they idled until the epoch ended.

**The gaps are now filled first,** and the placement is then treated like any that was adopted. In the simulator, 12 nodes lose their leader and every holder of one example block, and four new ones come:

| | Nodes used, of those up | From the second numbering to the commit, in simulated seconds on eight seeds |
|---|---|---|
| Before | 9 of 12, or 10 of 13 | 6.5, 5.5, 6.3, 7.3, 6.9, 6.5, 6.2, 6.5 |
| After | All | 4.8, 3.2, 4.3, 5.2, 4.8, 5.1, 4.0, 4.3 |

Our first test lost only a slice's replicas, and showed the fault on one of the seven seeds that we read. Without a second reading, the new leader is usually running before it first counts its nodes.

Neither change touches a model's bits. The simulator compares every commit with the reference's.
