# Not waiting for the slowest machine

**The problem.** With `whole` on 128 machines, every phase of ingest waited for a few machines whose hosts had taken three or four of their eight cores. They were other machines in each phase.

| Seconds from the phase's start until | half of the machines had ended | nine in ten had | the last had |
|---|---|---|---|
| Parsing | 28 | 41 | 71 |
| Counting | 27 | 39 | 44 |
| Scattering | 17 | 23 | 32 |
| Assembling | 78 | 92 | 119 |

## Running a late step twice

The steps are pure, so an idle node may run one again, and the first result is used. This is done once, in `StepScheduler::collect`: a late step's slot looks idle, so each phase starts it again as it would after a failure.
If the second run fails, that is ignored. It covers pieces of shared files, counting, regrouping, profiling, assembling and mirrors.

**The first rule was wrong.** It called a step late after 1.5 times the usual time, as Spark does. But an exchange's usual time, which was 19 s, is that of nine steps that share a link, and an idle node needs a fraction of it.
Applied to the log of the 128 machines, that rule would have acted only after 35 s. So such a step is late after half the usual time, once half of the nodes have been idle for a quarter of it.
A piece is bound by one core, and keeps the factor 1.5.

**Merges of summaries were repeated too, and that did harm.** A merge runs beside its inputs, so the second run read from the slow node. In the simulator that overloaded a link of 60 kB/s, until no read ended within its timeout.
Merges are no longer repeated, and nothing is while steps are failing.

A node that is overtaken while it parses counts as having taken that long, and a cluster may now have a laggard from six nodes on, where it needed twelve.
That showed an older fault: steps preferred a copy behind a slow link to a laggard's copy.

## Shipping a slow machine's files

We had thought that no scheduling could spare a slow machine its own files. But reading a piece and sending it costs far less than parsing it, and the links carried 1 MB/s during parsing.
So a machine that has more than one round of pieces still waiting sends its last ones to nodes that have finished theirs. Those then also scatter the rows and serve them, which shortens the later tails.

The machine parses a piece itself if it gets to it first. It stops shipping after any failure, and once a shipment takes longer than parsing would have. An error in a shipped piece is found again at home, where its line can be named.
A piece of over twice a chunk's memory, such as a large compressed file, is not shipped.

## Measurements

26 million listings as the local parts of six machines of three threads, rehearsed with processes. One machine was left a third of its time. The script that slows it took effect in only three of six runs, which are these:

| Seconds until the end of | Before (2c504cf1), one run | After (abb3a11f), two runs with four shipments each |
|---|---|---|
| Parsing, which takes about 3 when calm | 9.9 | 6.5, 6.2 |
| Loading | 21.4 | 16.3, 13.7 |

That is weak evidence, and the second build also has [the coded rows](compact-shuffle.md). A job with shipments and a repeated step stored the same data set as its calm twin.
The gain of second runs has not been timed by itself. In the simulator, eight nodes of which one computes a hundred times as slowly parse in under a second.

## What is left

- Scattering is never repeated, because its chunks are on the slow node.
- A block that a helper has built is not on its home's disk, so that node later fetches it in its stored form.
- If the only copy of a source is behind a link so slow that its readers together get no 128 KiB within the failure timeout, they fail and start again together for ever.
  A test of shipping found that, in a phase in which nothing had been shipped or repeated. Such steps should take turns.
