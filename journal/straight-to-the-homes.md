# From the last piece to the schedule, on 256 nodes

**The problem.** The brief's job ran by `run` on 256 nodes of one core, four to each of 64 machines. From the end of parsing until its data was stored took 20.3 s, for about 12 s of processor time.

**The wrong guess.** We expected serial steps, fsyncs and the leader. But numbering took 0.5 s, and the order and the schedule were hidden behind assembling. The waits came from two mechanisms that worked against each other.

- **No term list was fetched during parsing,** although the links and the cores were idle. A node's lists were fetched only once it had 256 KiB for each other node, and it had 150 KB in the end. So all went through the grid afterwards, in two hops.
- **The runs were fetched during scattering, and then thrown away,** because they went through the grid too, whose steps cannot use what a home has fetched. Each row crossed the network nearly three times before it was assembled.
- **A fetch took one of a node's two places,** so from its first wave on, a node scattered one piece at a time.
- A node fetched from two peers at once, and made two calls to each, one after the other: for the index, and for 30 KB.

## What was changed

1. **Fetching begins if the whole exchange is expected to have 96 KiB for each pair of nodes,** which pays for the connection. A wave then needs only a sixth of that. Once it has begun, the exchange has no grid.
2. **Sections of up to 128 KiB come with their indexes,** in one call (`ReadSections`). They may take half of the step's permit before their total is known. A node of one thread has 20 such calls under way for its steps, and 12 for fetching ahead.
3. **A fetch takes no place,** and a shard starts on its home although merges of summaries are running there.
4. **Small fetched parts are joined into ones of 512 KiB.** Thousands of them would have left holes in the heap, which count against the memory cap. That is by reading, and was not seen.
5. **The term table and the numbering are kept in spare memory between a node's steps.** Each was fetched, hashed and built about three times, because a node's two steps often ended together.
6. **A suspicion closes only the connections to the suspect.** Before, a node closed all that were idle. The run on 1,024 nodes had over 900 suspicions while it assembled, which were announced in several waves.
7. **The pause between waves grows** from 1 to 4 ms for each node, as a phase goes on. With a steady one, 30 s of parsing had 29,000 tasks that fetch.

## What they gained

These are single runs on the same 64 machines, and both gave the same data set. The second has changes 1 to 4, which were not timed apart, and changes to the reading.

| Seconds | Before | After | Why |
|---|---|---|---|
| Counting | 3.2 | 1.6 | A step found its lists at hand, and took 0.03 s to gather them |
| Numbering, with the grid for the ranks | 0.8 | 0.7 | |
| Scattering | 5.5 | 3.4 | Mostly luck: the first run had a machine with half of its time stolen, which took 2.7 s longer than nine in ten |
| The grid for the runs | 2.7 | 0 | |
| Assembling and indexing | 8.0 | 7.2 | |
| **In all** | **20.2** | **13.0** | |
| MB that a machine sent during assembling | 581 | 343 | |

With one node of four threads on each machine, the same part took 11.2 s.
Each step now logs what it has fetched, gathered, saved and computed, under `tasks=debug`.

## What binds now

Assembling keeps the cores busy for 94% of its time. A node spends 1.8 s on expanding coded rows, of which half is for the second copy, about 1 s on clearing fresh pages, and about 2 s on indexing its two shares.
Expanding has no line with over a tenth of its time. Scattering keeps the cores busy for 71%, and its links carry 98 MB/s.

| Not built, or not kept | Why not |
|---|---|
| Nodes of few threads send the built block, and relay only rows that coding halves ("Send the built block where a relay would save little") | It saves 0.9 s of expanding, and costs a node 40 MB more on its link and in its page cache. On a busy machine the job took 67 and 58 processor seconds against 66 and 62, and it did not run on separate machines |
| Idle nodes scatter a slow machine's pieces | A parsed piece has 14 MB and its run 9. The slow machine's link would take nearly as long as its cores do |
| Short rows travel uncoded | With 6 million listings on four local nodes, in a busy machine's debug build, a job took 55 and 54 processor seconds against 66 and 62. But a node's runs grew from 77 to 131 MB, and its second copies from 77 to 117. On these links that costs about what it saves, by arithmetic |
| Touch pages during parsing | Two steps that scatter reserve most of the node, which would give those pages back |
| Make the grid's first hop within each machine | It would save about 2 s on 1,024 nodes, by arithmetic, and nothing on fewer |

**`whole` gained nothing in this part.** With 200 million rows on 16 machines of 8 cores it took 44.7 s before and 43.8 after, in one run each. Such a cluster has no grid, and its sections are large.
Its cores are busy for 88% of assembling, and for 58% of counting. `matching` was not run.

**On 1,024 nodes of 448 MiB, this part takes 32 s.** They still use the grid, and fetch nothing ahead. Sixteen nodes share a machine, and each gets and builds its own numbering and term table.
While they assemble, Linux and the tunnels take as much processor time as our code. Changes 5 to 7 came after all these runs, and **their gains were not measured.**

## The simulator's two bounds

Both had been expected failures.

- **Fetching saved 17% of the bytes of counting, where 25% is asked.** A fetch from a slow node's disk waited twice, for the index and for the sections, and held up its home's next wave. And a shard left its home, with all that had been fetched for it,
  if two merges were running there. Changes 2 and 3 mend that.
- **One slow node's piece was repeated after 1.6 s.** The node had reported that it was waiting for its file, and any such report stopped all repeats. One node may only have a slow link or mount, so it now takes reports from two.

The shifted seeds then showed a third fault. A slow machine ships its first piece before it has parsed any, so that shipment's deadline followed from a lower bound on its pace. Missing it ended all of the machine's shipping, in six seeds of twenty.
The deadline is now set once a piece has been parsed. Nor is a shipment given up if its step's end is reported before its bytes are.
