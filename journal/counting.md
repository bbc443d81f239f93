# Counting terms with fewer bytes, and sooner

**The problem.** With `whole` on 128 machines, parsing took 71 s and counting 44. A machine sent 4.5 GB while it counted, and 1 GB of replies afterwards. Its link had been idle
during parsing. The chunks' dictionaries took 29% of parsing's processor time.

## The design that was planned, and why it was not built

The plan was to combine each node's counts, to give every node one table of all the kept terms, and to have no dictionaries and no replies. A trial had done that for 4 million rows on 4 nodes.
These objections are by arithmetic, and the plan itself was not timed in rotamax.

- **The table costs each node the same, however few rows it has.** Ten million terms of 10 bytes are 6 bytes a row in the full job, but 800 for 4 million rows on 32 nodes. Nodes of 448 MiB cannot hold it.
  Replies cost in proportion to a node's own rows, and need only a chunk's memory.
- **A node can combine its counts only once it has parsed its files,** so they could not leave meanwhile. Most of a large chunk's terms are rare pairs, which combine poorly.
- Without replies, something else must say which chunk supplies a feature's name.

So the dictionaries and the replies stayed, and each became cheaper.

## What was built

1. **A dictionary finds a term in one cache line,** and prefetches 24 terms ahead. Its check used to be in a second array, and it prefetched a whole row at once.
2. **A listed term takes about 9.5 bytes, not 15.** The list is sorted by the top 16 bits of the hashes, which are stored once, and one byte has the usual size, group and count.
3. **A reply takes one bit if its term cannot be kept,** and otherwise also the bits of its rank. It took four bytes. A shard gives no rank to a term that `--max-features` is sure to drop:
   one that has 1.25 times the shard's share of that limit before it, and 1,024 more. Data whose hashes were chosen to defeat that gets an error.
4. **The lists leave during parsing.** Each node fetches one band of the buckets into spare memory, and later counts that band. That is only a cache, so there is no new fault to mend.
   A wave is made of each node's lists as they come, because a threshold on all nodes' lists would have left a slow node's last ones behind. Clusters of over 256 nodes do not fetch.
5. **A shard asks for memory as it goes.** It starts with 23 bytes for an entry, and not the worst case of 56, which in the full job is about half of a node.
6. **A table of only the commonest terms** lets rows [travel as their words](compact-shuffle.md). A term is in it if it has twice as many rows as there are nodes, as far as a chunk's memory allows.
   Rarer pairs travel as numbers, so one coding serves nodes of any size.
7. **Numbering sorts its runs of ranks once,** and not four times.

## What each gained

The machine was overloaded, so trust bytes, and times that were taken in turns. These runs had 2 million `whole` rows, on 4 local nodes with two threads and links of 200 Mbit/s. They were before the rows were coded.

| For a row | 0.10.0 | Now | Mostly by change |
|---|---|---|---|
| Parsing, ns outside Linux | 11,075, 11,820, 11,835 | 7,130, 8,100, 7,765 | 1 |
| Bytes sent during parsing | 12, 12, 14 | 81, 85, 81 | 4 |
| Bytes sent from then until the features are numbered | 179, 178, 176 | 83, 68, 68 | 2 and 4 |
| That time, in seconds for all rows | 5.8, 4.8, 4.6 | 3.5, 3.1, 3.1 | 2 and 4 |
| Bytes sent while scattering | 45, 47, 43 | 20, 23 | 3 |

Such slow links were still busy when parsing ended, and the reads that were then under way were wasted. No run had change 2 or 4 alone, and change 5 was not timed.

These are functions' shares of profiles of ingest on one machine, in ns for a row of 83 terms.

| Finding terms in the dictionary | |
|---|---|
| 0.10.0 | 3,530 |
| With the check in the slot | 3,060 |
| And with steady prefetching | 1,600, 1,450, 1,450 |
| And with AVX2 in place of SSE2 | 1,370, 1,210 |
| And with four bursts of prefetches between a row's other steps. This was dropped | 1,340, 1,210 |

For change 7 we made up the histograms of 896 shards, which gave 4.1 million runs of ranks. Choosing, finishing and storing took 1.8 to 2.6 s before, and 0.7 to 1.5 after.
Finding a rank in those tables took 59 to 69 ns alone, and 36 to 44 in batches.

## The targets were missed

These are ratios to release 0.9.0 with the same terms, in three turns on the overloaded machine. They include all other changes since, such as coded rows.

| | Target | Measured |
|---|---|---|
| 2 million `whole` rows on 4 local nodes: processor time until the first tile | 0.55 | 0.81, 1.09, 0.90 |
| The same: bytes sent | 0.45 | 0.72, 0.68, 0.64 |
| Processor time of `train`, with those rows and three epochs | 0.75 | 0.89, 0.88, 0.87 |
| The same with 4 million listings | 0.75 | 1.08, 1.08, 1.09 |

Ingest is under half of `train` with listings, and their titles have few terms to find. Against release 0.10.0 that job took 0.97, 0.97 and 1.04.
On the nodes, expanding and writing a coded row takes about 1,400 ns on each of its two holders, which is most of what the dictionaries have gained.

## The limit, and wrong guesses

- **We blamed the second array.** It was the prefetches: two thirds of the loop's time was spent waiting for lines that had been asked for a whole row earlier. The processor seems to ignore much of a long burst.
- A prefetched line of a table of 32 MiB cost 12.5 ns on this machine, and one that was not 180. A row has 83 terms, so the dictionary is within about twice what its cache misses must cost.
- The rest of parsing is flat. Cutting words and making their keys takes about 1,000 ns, Parquet 700, and listing a chunk 700. Fresh pages take 1,000 to 3,000.
- An entry cannot have much under 8.5 bytes, while terms are told apart by 80 bits and the catalogue counts the distinct ones exactly. Fewer bytes need fewer entries, and so larger chunks.
