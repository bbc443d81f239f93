# No step holds the whole vocabulary

## The problem

At ef6f374 every piece of the input listed its terms with their names, and those lists were merged up a
tree. The root held every distinct term, even the ones that `--min-count` then dropped, and one core turned
them into the catalogue. On five machines that step took 11 s of a 31 s job that one machine did in 12 s.
It also decided admission: 342 MB of titles were refused on 24 nodes of 256 MiB, and more nodes did not help.
400 million listings have about 160 million distinct words and pairs.

## Two designs

**Hash every term into a fixed range.** There is then no vocabulary to build. We measured its accuracy before
building anything, by rewriting each term as the number of its bucket; the table is in
[text-features.md](text-features.md#counting-against-hashing). We expected collisions to cost accuracy. From 2^20
buckets up they do not. But the weights are 9 to 23% larger, because terms that occur once are kept, and a weight
has no name. `--explain`, `compare` and the share of unseen terms in `predict` all need names. So hashing was
only emulated, and never built into the product.

**Count the terms in shards** (11e6f1b). This keeps the names, and it is what we built:

1. A *chunk* of parsed rows has a dictionary of its own terms, and its rows hold numbers into that dictionary.
   Its *term list* gives each term's 64-bit key and count, sorted into buckets by a hash of the key. Names stay in the chunk.
2. A *shard* is a range of buckets. It reads its sections of every term list, adds up the counts, drops the rare
   terms and ranks the rest. It answers each chunk with the rank of each term that the chunk listed.
3. One task merges the shards' histograms of counts. That is enough to apply `--max-features`, and to turn
   any shard's rank into a feature number. A histogram's size does not grow with the number of terms.
4. Scattering a chunk renumbers its rows from those answers. The first chunk that has a kept term also sends its name
   to the task that makes that *page* of the catalogue.

The catalogue is stored as a header and its pages, so no task of ingest or training reads all of it. A query still does.

## What had to change with it

- **Ties are broken by hash.** Equally common features used to be ordered by their key. The shards could agree
  on that only by exchanging the keys. Ordering them by the hash that chooses the shard needs no exchange, and still
  depends on the rows alone. It changed the bits once, with recipe 4.
- **The shards' results are saved twice.** Every scatter task needs every shard's result. With one copy, losing any node
  would have meant reading every term list again. That turned out to be cheap, and they now usually have one copy.
- **The leader's side was rewritten.** It was one struct whose methods were spread over nine files. It is now a few
  components with private state, and each step names the type of its output.

## What it costs and gains

On five machines of 8 cores, with 2.5 million made-up listings and `--ngrams 2` (6.2 million distinct terms,
1.9 million kept), parsing ends 0.3 s after submission, counting at 0.4 s, and the catalogue's header at 0.5 s. `train`
runs the same steps on its threads, and its whole ingest takes 1.3 s.

**Numbered features with a small vocabulary got slower.** They take the same path, although the old tree of summaries was nearly free for them. On `small`
(50,000 features, 24 nodes of 256 MiB) the time to the first tile rose from 3.1 to 4.2 s, and on `many` from 4.8 to 6.6 s; see
[fault-costs.md](fault-costs.md#measured-on-processes). In one further pair of runs of `small`, parsing took 0.2 s longer, counting 0.5 s and scattering 0.4 s, and the nodes
sent 400 MB more. A small node makes small chunks, and each of them lists many of the same features. Such data needs no shards, because its summary already has a count for every index.
Larger chunks later removed that cost, and the shards stayed: see [before-the-shuffle.md](before-the-shuffle.md).

The code did not shrink, although we had hoped that it would. These are lines, with unit tests:

| Part of ingest | ef6f374 | With sharded counting |
| --- | --- | --- |
| The steps and the catalogue, in `data` | 2,157 | 3,960 |
| The leader's side | 1,594 | 2,106 |
| The worker's side | 700 | 790 |

The second column also holds what was added at the same time: skipping bad rows, choosing text features, and
the readers of the two older forms of the catalogue.
