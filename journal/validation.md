# Validation without the whole vocabulary, and what else was merged

No step of ingest holds every term, but the node that scored a job's `--validation` rows read the whole catalogue, at up to 90 bytes a feature.
For the default limit of 16 million terms that is 1.4 GB on one node.

There were three ways to avoid it:

- **Have the client number the rows.** A validation must finish with no client there, and the catalogue does not exist at submission.
- **Send the rows through the shards that number the training rows.** It would read the catalogue once, but adds several steps to the leader.
- **Pass the catalogue's pages by each batch of rows,** as the class blocks already are. The node keeps a table of the batch's own keys, and fills it
  in from one page at a time (`data/src/catalogue/paged.rs`). This was built (68da39a).

Each batch now fetches the pages as well as the weights. To pay for that, a batch may take a sixteenth of the node's memory beside its fixed 3 MiB,
if the step's other needs leave that much.

| | Before | After |
|---|---|---|
| 400,000 long terms, on nodes of 80 MiB | Refused, with advice of 96 MiB | Scored, with `train`'s figures |
| 30,000 rows on a model of 2.5M listings with 2 million features, on nodes of 700 MiB (one run each, on a busy machine) | 25 s | 16 s |
| `train --validation` with 100,000 such rows and one epoch, in CPU seconds | 36.1 and 38.6 | 36.7 and 35.3 |

`train`, `tune` and the node had each their own loop over held-out rows. They now share `model/src/validation.rs`.

## `train --memory 256MiB`

It refused 2.5M listings with pairs of words, and we took the names of the terms for the cause. But 40 of the 60 bytes that it reserved for each feature were for
the table in which a query's keys are looked up, and training never builds that. Without them the job runs, and peaks at 184 MiB. `train` still holds every kept name.

## Merges that were not made

| Candidate | Why not |
|---|---|
| The node's web page on `axum` and `prometheus-client` | It was built (1c679f8), and went from 274 to 296 lines. The page has five routes and keeps no state between requests for metrics, and the library does not escape labels |
| Converting models of format 1 when they are opened | Their weights are 32-bit floats and a class block's are 16-bit integers, so one fingerprint would get two sets of answers. The `Weights` trait would stay in any case, because queries on a cluster use it |
| One driver for `tune` | The two share the grid, the held-out rows and the results already. What is left is how trials run side by side: threads that take the next trial, or jobs that are submitted ahead and awaited in order. It was not built |
| One type for all that `train` spills | Ingest writes a value once, and training replaces its values in place. They now share the budget and the scratch file (408551a), and each keeps its own few lines above that |
