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
