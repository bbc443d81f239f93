# Slices on disk

## The problem

A job whose data just fitted in memory stopped for good when a zone was lost, though every example block was still on a disk.

On two thirds of the nodes an epoch takes at least 1.5 times as long. The wait for the nodes and one more load come on top.

## The design

Every lap passes every example block, and a node runs about eight batches for each thread of the whole cluster. So a node that read its blocks for each batch would read them hundreds of times in an epoch.

A replica keeps the first part of its run in memory, and cuts the rest into **windows**, of which one is in memory at a time. A window keeps its turn while any batch wants it, and then
the next one that is wanted is read. A node that is held up by its disk gathers a queue, and the whole queue shares each read. So the reading needs no tuning.

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who pages? | The node, by windows | Mapping a file. The page cache would hide the cost on a large machine, and thrash under a real limit |
| What is read? | The indexed blocks, which the node has spooled as scratch objects. Its task's token pins them, so the leader counts their space and removes them | Always indexing the stored blocks again, at 8 ns a byte by the planner's constant. That remains the fallback for a damaged spool, or a disk that is half full |
| How does the planner know? | It does not. The job gets a footprint in which the blocks are smaller | A cost of paging in the model. There is no choice to make, because every node is needed |
| When? | Once the nodes have been down for a failure timeout, and only if every block has a stored copy | At once. A restart would then cost two cuts |

A spool is not reserved, so its replica is placed again without one if the disk fills. The job goes back into memory between two epochs, once it fits.

The first version kept room for four more example blocks, to index one again. Where a node held seven, that left too little, and the job waited as before. It now keeps two.
A node also kept at least an eighth of its run. Where it held only two blocks that was too much, so it may now keep just its window of one. With three of six nodes of 96 MiB killed, a job of 65 MiB then finished with `train`'s bits, where it had waited.

Neighbours on the hash ring share slices, so the ring now takes the zones in turn.

## Measured

`local.py lose-a-zone`, with 3M listings on nine nodes of 224 MiB, on a machine with a load of 75 to 90: 30.6 and 28.8 s, against calm runs of 10.7 and 10.8. That is 2.7 to 2.9 times, and **misses** the target of 2.5.
Both had `train`'s bits, and no node passed 174 MiB. The wait for the lost nodes is 3 s of it. A node there has room for only about four example blocks, so a window has one, and a lap has many more stages.

## What is left

- Admission does not count on this. A new job that does not fit in memory is still refused, and a slow node is not dropped if the others would have to page.
- Every row's normalizers and partial sums stay in memory.
- A new leader does not adopt a paged replica's epoch.
- The next window is not read while the present one is in use.
