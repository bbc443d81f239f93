# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and why one was chosen.
Entries marked "earlier" describe the program as it was at 655cc66 or before, and use its vocabulary.
Many terms and crates have since been renamed. [vocabulary-and-layout.md](vocabulary-and-layout.md) translates the former names.
Some entries name `benches/retrain`, whose scenarios are now run by [benches/cluster](../benches/cluster/README.md).

| The learner | Decision |
|---|---|
| [screening.md](screening.md) | A tile scores only the rows that it draws, and a class block is sparse |
| [recipe.md](recipe.md) | The default margin, step and penalties, long rows, and what each rule is worth |
| [calibration.md](calibration.md) | Why a temperature is not enough, and how sure answers get the right probability |
| [columns.md](columns.md) | Columns that are out of scale are rescaled while they are learnt from |
| [tile-speed.md](tile-speed.md) | Rows are scored in batches, and a job scores fewer of them early |
| [row-weights.md](row-weights.md) | Heavy rows are learnt as copies, uneven class weights get a smaller step, and the default `C` ignores the weights' units |
| [update-rule.md](update-rule.md) | The update that both recipes use, and the step of a warm start's new classes |
| [kernel.md](kernel.md), [grid.md](grid.md), [mass.md](mass.md) | Earlier: the dense kernel, weights as multiples of a unit, and mass in fixed point |
| [normalizers.md](normalizers.md) | A normalizer takes two bytes, and how normalizers are merged, written and fetched |
| [peers.md](peers.md) | How other learners were measured |

| The cluster | Decision |
|---|---|
| [stage-cost.md](stage-cost.md) | A class block travels between stages as a snapshot, and tiles read less memory |
| [stages.md](stages.md) | The leader gives out one stage of a lap at a time, and a slice has several holders |
| [overlapping-slices.md](overlapping-slices.md) | Why nodes' slices overlap, and how laps are routed round slow and lost nodes |
| [fault-costs.md](fault-costs.md) | What slow, paused and lost nodes cost, and how stages and slices are chosen to keep that small |
| [full.md](full.md) | The full-size job, 1,008 processes, and a bad day on separate machines |
| [thousand-nodes.md](thousand-nodes.md) | What held back 1,000 small nodes: the leader's stages, TLS handshakes and broken links |
| [ingest-at-scale.md](ingest-at-scale.md) | What happens between submission and the first tile |
| [text-on-clusters.md](text-on-clusters.md) | How much faster a cluster is than one machine from raw text, and where the rest of the time goes |
| [vocabulary.md](vocabulary.md) | Terms are counted in shards, so that no step holds the whole vocabulary |
| [before-the-shuffle.md](before-the-shuffle.md) | Chunks grow to the free memory, no node holds every index, and what six jobs at once cost |
| [small-objects.md](small-objects.md) | Thousands of small class blocks are read and saved in batches, and share pack files through hard links |
| [first-tile.md](first-tile.md) | Rows take fewer bytes, example blocks are stored where they will be used, and the classes are ordered sooner |
| [memory-reuse.md](memory-reuse.md) | A node keeps a bounded amount of freed memory for reuse |
| [ingest.md](ingest.md), [uploads.md](uploads.md) | Ingest is a few pure steps, and data can be streamed in |
| [protocol.md](protocol.md), [records.md](records.md) | What is recorded in etcd, and how much of it |
| [etcd-members.md](etcd-members.md), [recovery.md](recovery.md) | Replacing an etcd member, and making etcd's records again from the nodes |
| [room.md](room.md) | How disk space is reserved |
| [admission.md](admission.md) | An admitted job must run: what admission counts, what bounds it uses, and what `plan` can know |
| [faulty-jobs.md](faulty-jobs.md) | A job that panics or crashes nodes fails alone |
| [transport.md](transport.md), [ray.md](ray.md), [process.md](process.md) | Nodes use their own TLS streams, and what a node's process costs |
| [typed-replies.md](typed-replies.md) | Each request names its reply type, and clients learn the nodes' timeouts |
| [retrain.md](retrain.md), [uneven-machines.md](uneven-machines.md), [scale.md](scale.md) | Earlier: rings and braids, slow machines, and runs on up to 200 machines |

| Models and users | Decision |
|---|---|
| [model-folder.md](model-folder.md) | A model is a few files that hold the blocks' own bytes |
| [scoring.md](scoring.md), [queries.md](queries.md) | Scores have the same bits however the classes are split, also on a cluster |
| [validation.md](validation.md) | Held-out rows are scored with one page of the catalogue in memory at a time |
| [predict.md](predict.md) | Threads take turns at one reader, and cut texts into terms side by side |
| [thresholds.md](thresholds.md), [taxonomies.md](taxonomies.md) | How the threshold for a precision is chosen, and how an unsure row's ancestor is found |
| [changed-data.md](changed-data.md) | A warning compares the unseen share with a leave-one-out estimate |
| [serving.md](serving.md) | The compact file is stored by feature |
| [compact-size.md](compact-size.md) | What halved the compact file, and what did not |
| [tables.md](tables.md), [tune.md](tune.md) | How tables become features, and how settings are tried |
| [table-scaling.md](table-scaling.md) | How long each column is in a row, why useless columns cost nothing, and how many bins a number gets |
| [text-features.md](text-features.md) | Which features a text gets by default, and why terms are counted rather than hashed |
| [explanations.md](explanations.md) | What `--explain` measures a feature against |
| [fingerprint.md](fingerprint.md) | What the fingerprint covers, and what it leaves out |
| [cells.md](cells.md) | A value has one standard spelling, whatever format it comes in |
| [bad-rows.md](bad-rows.md) | Every cluster skips the same bad rows, and names their true lines |
| [reading.md](reading.md) | How fast text and decimals are read, and how little of ingest that is |
| [python.md](python.md), [users.md](users.md) | The Python package ships the program, and each user has a certificate |

| Testing | Decision |
|---|---|
| [listings.md](listings.md) | Made-up listings whose vocabulary grows as that of real titles does |
| [simulator.md](simulator.md), [bugs.md](bugs.md) | The deterministic simulator, and the bugs that it found |
| [fault-checks.md](fault-checks.md) | Checking the promises on real processes, and every change to those checks |
| [test-time.md](test-time.md) | How long `make test` takes |
| [vocabulary-and-layout.md](vocabulary-and-layout.md) | Standard terms replace the invented ones, and each crate has one job |
