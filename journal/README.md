# The journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and why one
was chosen. An entry describes the program as it was when the entry was written. For the present program, read
[the documents](../docs/README.md).

Many terms and crates have since been renamed. [vocabulary-and-layout.md](vocabulary-and-layout.md) translates the
former names, and the [glossary](../docs/glossary.md) defines the present ones. Words such as `small`, `many`, `full`
and `kernel` name the benchmarks' workloads, which [benches/cluster](../benches/cluster/README.md) lists. That folder
has replaced `benches/retrain`, `benches/fleet` and `benches/machines`. Entries marked "Earlier" describe a design that
has been replaced, as it was at commit 655cc66 or before.

| The learner | What it decides or measures |
|---|---|
| [screening.md](screening.md) | A class block scores only a sample of the rows, and keeps weights for only some features, so that time grows slowly with the number of classes. |
| [runaway-laps.md](runaway-laps.md) | One unlucky row made the rest of a long lap ten times as slow. A shorter memory did not help, and a limit on growth did. |
| [recipe.md](recipe.md) | How the default margin, step size and penalties were chosen, and how much accuracy each of them gains. |
| [recipe-5.md](recipe-5.md) | What tests against a known model found, how recipe 5 mends it, and what that changed on real text. |
| [split-laps.md](split-laps.md) | How the parts of a split lap are combined, so that rare classes are learnt. |
| [long-rows.md](long-rows.md) | Why `--exact` overshot on rows of uneven size, and the step that long rows get. |
| [many-numbers.md](many-numbers.md) | A table's number columns are weighed together, so that many which agree do not outweigh the text. |
| [column-spreads.md](column-spreads.md) | What a model records of its columns, for warm starts. |
| [calibration.md](calibration.md) | Dividing the scores by a temperature leaves sure answers too sure, so the best class's odds are compressed too. Both are found by a search. |
| [columns.md](columns.md) | A column that is much larger than the others is rescaled during training, and the model is converted back. |
| [tile-speed.md](tile-speed.md) | To make training faster with many classes, rows are scored in batches, and early epochs score fewer of them. |
| [millions-of-classes.md](millions-of-classes.md) | With three million classes, a tile is all fixed cost, and steps on one thread take a minute. What was cut, and what binds. |
| [indexing-costs.md](indexing-costs.md) | Indexing an example block takes 0.7 of its time, and weak rows are removed in place. The tile itself did not get faster. |
| [trials.md](trials.md) | Light rows are no longer lifted. Candidates are fitted on a bounded sample and judged on held-out rows, which chooses the power of the weights. |
| [solver.md](solver.md) | Small tables and small exact jobs are solved by L-BFGS in the step that makes the schedule, and a table's solution is kept only if it wins on held-out rows. |
| [recipe-11.md](recipe-11.md) | Recipe 11 against release 0.9.0 on over a hundred data sets, with every miss and what an independent check found. |
| [row-weights.md](row-weights.md) | A heavy row is learnt as its copies would be, uneven class weights get a smaller step, and the default `C` does not depend on the weights' unit. |
| [repeated-rows.md](repeated-rows.md) | How repeated rows are told from rows that are equal by chance, and why their copies count as one row. |
| [update-rule.md](update-rule.md) | Which gradient update loses least when the normalizers are an epoch old, and the step size of a warm start's new classes. |
| [kernel.md](kernel.md) | Earlier: the first inner loop, for dense weights, was limited by memory and not by arithmetic. |
| [grid.md](grid.md) | Earlier: weights are rounded to multiples of a unit at each update, so that they can be sent in fewer bytes. |
| [mass.md](mass.md) | Earlier: mass is added up as 32-bit fixed-point numbers, so that the order of the additions does not matter. |
| [normalizers.md](normalizers.md) | A normalizer is stored in two bytes, which makes merging, saving and exporting them cheaper. |
| [peers.md](peers.md) | How rotamax was compared with other learners, and where they are better. |
| [benchmarks.md](benchmarks.md) | Every benchmark run, with its commit, and the targets that were met and missed. |
| [epochs.md](epochs.md) | Large data gets fewer epochs, and what a short job needs to reach the same quality. |
| [cheaper-tiles.md](cheaper-tiles.md) | Faster lookups of weights, a smaller inverted index, and what an epoch still wastes. |
| [removed-guesses.md](removed-guesses.md) | Three guesses that could lose ten points have gone: variants by numbers, joined texts, and terms from texts that were cut short. |
| [rows-that-stand-for-a-query.md](rows-that-stand-for-a-query.md) | Nothing is fitted on a held-out row whose class lost its other rows, and a table's calibration suits its whole rows. |
| [missing-cells.md](missing-cells.md) | A table fits a doubt for each column, and a solved one a bias too, on held-out rows from which random columns are taken. |
| [added-rows.md](added-rows.md) | Why a warm start asks whether its rows replace the parent's, and how rows are added to a model. |
| [warm-starts.md](warm-starts.md) | A small step makes a warm start steady, and sketches of each class's rows show when it is safe. An outdated parent is dropped. |
| [ingest-speed.md](ingest-speed.md) | Chunks keep the order of the text. It gives the distance of each step of ingest from its limit. |
| [dense-columns.md](dense-columns.md) | Dense columns are whitened inside the sparse tiles, each by its own density. |
| [losses-since-0.9.md](losses-since-0.9.md) | Release 0.12.0 keeps the rule for losses on the benchmarks' sets, and the default terms cost `whole` 0.6 points if its classes are tiny. |
| [missing-parts.md](missing-parts.md) | A row that lacks its text gets back the intercepts' excess and a factor that the laps or a contest measure, and a rare text is learnt from its own rows. |
| [fitted-encoders.md](fitted-encoders.md) | No default can be safe for a vector whose encoder has learnt the training rows, so the user names rows that it has not seen. |
| [vector-columns.md](vector-columns.md) | How a vector gets from a file to an example block, and which length is the right one. |
| [vector-learner.md](vector-learner.md) | Vectors are trained apart in 8-bit tiles, screened by class, and blended with the other columns. |
| [vector-blend.md](vector-blend.md) | Each vector column gets a fitted weight, with any rows and epochs, and how whitening leaked the labels. |
| [vector-runaways.md](vector-runaways.md) | Small classes ran away in large jobs, and steps that fall with the rows of a class ended that. |

| The cluster | What it decides or measures |
|---|---|
| [stage-cost.md](stage-cost.md) | A class block travels between nodes in a form that is quick to open, and tiles read less memory. |
| [stages.md](stages.md) | The leader gives out one stage of a lap at a time, and each slice has several replicas, so that a fault costs only the failed node's work. |
| [overlapping-slices.md](overlapping-slices.md) | Neighbouring nodes keep some of the same slices, so that laps can avoid a slow or lost node without any data being moved. |
| [fault-costs.md](fault-costs.md) | What slow, paused and lost nodes cost, and how the leader chooses stages and slices to keep that small. |
| [failed-links.md](failed-links.md) | Work is steered round links that have failed, a job that keeps failing is stalled, and clients learn new addresses. |
| [full.md](full.md) | Measurements of the full-size job, of 1,008 processes, and of a run with many faults on separate machines. |
| [thousand-nodes.md](thousand-nodes.md) | Three things held back 1,000 small nodes: too many stages for the leader, slow TLS handshakes, and broken links. It also has the full job on 500 machines. |
| [whole.md](whole.md) | Two billion whole listings train in 257 to 320 s, at first to a poor model. It also has `listings` on 64 machines. |
| [where-the-time-goes.md](where-the-time-goes.md) | What each machine does in each phase of the full job, against the limit, and why the last ones are last. |
| [final-timings.md](final-timings.md) | The final code against the first version and release 0.9.0, and each feature by the command, in Python and on a cluster. |
| [runs-at-full-size.md](runs-at-full-size.md) | `whole` and `matching` on separate machines, `run` from a store and back, and the loss of machines and of power. |
| [large-weights.md](large-weights.md) | A million classes and 43 GB of weights train on nodes of 4 GiB, but a scoring job is slow with them. |
| [leader-load.md](leader-load.md) | How many stages a leader can order on real machines, and how the planner's constants were fitted |
| [counting.md](counting.md) | Term lists and replies are packed, and the lists leave during parsing. Only the commonest terms are in a table on every node. |
| [ingest-at-scale.md](ingest-at-scale.md) | Where the time goes between a large job's submission and the start of its training. |
| [text-on-clusters.md](text-on-clusters.md) | How much faster a cluster is than one machine on raw text, and why it is not faster still. |
| [vocabulary.md](vocabulary.md) | Terms are counted in shards, so that no node has to hold the whole vocabulary. |
| [before-the-shuffle.md](before-the-shuffle.md) | Parsing uses chunks as large as the free memory allows, and no node holds every feature's index. It also measures six jobs at once. |
| [small-objects.md](small-objects.md) | Thousands of small class blocks are read and saved in batches, and share files through hard links. |
| [first-tile.md](first-tile.md) | Training starts sooner because rows take fewer bytes, example blocks are stored where they will be used, and the classes are ordered earlier. |
| [resident-code.md](resident-code.md) | The program's own code gets an allowance on a small node, and a node's caches make room for the archive's writer. |
| [memory-reuse.md](memory-reuse.md) | A node keeps a bounded amount of freed memory for reuse, so that it pays for fewer page faults. |
| [ingest.md](ingest.md) | Files become example blocks in a few pure steps, whose result does not depend on files, threads or memory. |
| [row-order.md](row-order.md) | A row's place in the shuffle follows from what it holds, and from its number among its copies. |
| [keys.md](keys.md) | What a repeated `--key` gets. |
| [last-copies.md](last-copies.md) | Data is saved again from memory, `cluster forget` guards last copies, and recoveries skip job numbers. |
| [upgrades.md](upgrades.md) | The winner of an election migrates the records, and what becomes of jobs of an earlier recipe. |
| [drains.md](drains.md) | Machines that give notice lose nothing, because a leaving node's copies stop counting as saved. |
| [reclaimed-machines.md](reclaimed-machines.md) | What reclaimed machines cost, how local parts outlast them, and why `wait` holds for a model that is out of reach. |
| [archive.md](archive.md) | Who writes finished models to the archive, and its layout. |
| [fresh-proof.md](fresh-proof.md) | A last copy goes only when two machines have just opened the model in the archive. |
| [costs-of-fixes.md](costs-of-fixes.md) | What the fixes of releases 0.7.0 and 0.8.0 cost together. |
| [weakened-tests.md](weakened-tests.md) | The tests that those fixes made weaker. |
| [weakened-promises.md](weakened-promises.md) | Each promise that was weakened before 0.7.0, and whether it holds again. |
| [copysets.md](copysets.md) | A finished model is gathered on a few machines, so that few sets of lost disks can harm it. |
| [small-jobs.md](small-jobs.md) | Small jobs train beside large ones, and go first in ingest. |
| [uploads.md](uploads.md) | An upload is compressed and saved on two machines, and admission counts the disk that it takes. |
| [protocol.md](protocol.md) | What the leader records in etcd, whose reports it believes, and what a failure costs. |
| [records.md](records.md) | The jobs' records in etcd are bounded, because every new leader must read all of them. |
| [records-in-a-store.md](records-in-a-store.md) | The records are a log of conditional creates in a bucket, and `rotamax run` needs no etcd and no authority. |
| [crowd-on-machines.md](crowd-on-machines.md) | The brief's job on 1,024 nodes, and why the leader limits the readers of a bucket. |
| [speed-of-a-run.md](speed-of-a-run.md) | Where the time of the main job goes, before and after the work on speed, and what stands in the way. |
| [crowds.md](crowds.md) | A thousand nodes spare their state: the leader calls them and tells them the keys, and stays while the state is slow for all. |
| [empty-states.md](empty-states.md) | An empty state elects nobody on one machine's word, and a gap in the log is damage like any other. |
| [kubernetes.md](kubernetes.md) | One Job runs a retrain. It is complete when any pod has succeeded, and a hung pod is found through a port of its own. |
| [etcd-members.md](etcd-members.md) | An etcd member with an old or empty disk rejoins as a new member, because its vote could otherwise lose writes. |
| [recovery.md](recovery.md) | The nodes keep replicas of etcd's records, so that etcd can be recovered from them. |
| [room.md](room.md) | How disk space is reserved, so that a job which has been admitted can finish. |
| [admission.md](admission.md) | What admission must count so that an admitted job can always run, and how much of that `plan` can know in advance. |
| [disk-reservations.md](disk-reservations.md) | Why jobs share their working space on disk, and why a job that lacks only reserved disk waits for its verdict. |
| [faulty-jobs.md](faulty-jobs.md) | A job that panics or crashes nodes fails by itself, and the other jobs carry on. |
| [transport.md](transport.md) | Nodes send plain frames over TLS streams, and do not use gRPC. |
| [ray.md](ray.md) | On Ray, class blocks still travel over rotamax's own connections, and not through Ray's object store. |
| [process.md](process.md) | How much memory a node's process takes before it does any work. It also says how `cluster up` reserves ports. |
| [typed-replies.md](typed-replies.md) | Each request names its reply type, and clients learn the nodes' timeouts. |
| [node-components.md](node-components.md) | A node is nine components with private state, and the simulator showed that cutting it so kept its behaviour. |
| [leader-components.md](leader-components.md) | The leader is cut into components with private state, and costs no more for it. |
| [retrain.md](retrain.md) | Earlier: measurements of a local cluster in which class blocks moved around fixed rings of nodes. |
| [slices-on-disk.md](slices-on-disk.md) | Going on from disk when the nodes that are left cannot hold the data. |
| [slow-nodes.md](slow-nodes.md) | Finding a slow node by its share of a processor, when to drop it, and why the full job must keep its second copy. |
| [uneven-machines.md](uneven-machines.md) | Earlier: machines of the same model differ in speed, and the rings had to allow for that. |
| [scale.md](scale.md) | Earlier: runs on 1,000 processes and on up to 200 machines. |
| [idle-nodes.md](idle-nodes.md) | A node that stalled for a moment was shunned for seconds. Polls, steeper prices, early merges and larger example blocks. |
| [snapshots.md](snapshots.md) | Class blocks travel sorted, and behind a slow link with Huffman codes. |
| [rotation.md](rotation.md) | Nodes hand class blocks on without the leader, and a new leader adopts the epoch. Prices share the work between uneven machines. |
| [shuffle.md](shuffle.md) | Every node takes part in the shuffle, and example blocks are stored where they are trained on. |
| [two-billion-rows.md](two-billion-rows.md) | Ingest reserves only the disk that it has alive at once, each holder assembles its own copy of a block, and slow machines are spared. |
| [compact-shuffle.md](compact-shuffle.md) | Rows of text cross the network as their words, and a block's home relays them to its second holder. |
| [late-steps.md](late-steps.md) | Idle nodes repeat the late steps of ingest, and parse pieces of a slow machine's files. |
| [overlapping-the-shuffle.md](overlapping-the-shuffle.md) | Runs are fetched during scattering, freed pages are reused, and a slow machine ships its pieces early. |
| [straight-to-the-homes.md](straight-to-the-homes.md) | On 256 nodes, term lists and runs go straight to their homes while others are being made, in one call each, and not through the grid. |
| [adopting-ingest.md](adopting-ingest.md) | Nodes keep receipts for their steps, so that a new leader need not begin an ingest again. |
| [indexing-ahead.md](indexing-ahead.md) | Example blocks are indexed while others are assembled, and the classes are ordered on several nodes. |
| [cutting-at-home.md](cutting-at-home.md) | The first cut keeps the bounds of ingest's homes if a few are absent, and a new leader uses the nodes that replace lost ones. |
| [costs-on-one-machine.md](costs-on-one-machine.md) | `train`, a local cluster and scoring against releases 0.12.0 and 0.9.0. Only `promote` has lost. |
| [lanes.md](lanes.md) | Every hop of the main job took a link. The nodes now lie in two lanes, and what else shortened its epochs. |

| Models and users | What it decides or measures |
|---|---|
| [model-folder.md](model-folder.md) | A model is a few large files, which hold the class blocks in the same bytes that training stores. |
| [scoring.md](scoring.md) | Probabilities have the same bits however the classes are divided among threads or nodes. |
| [queries.md](queries.md) | A client sends its rows to the nodes that store the weights, and asks a second node if one is slow. The nodes relay large batches. |
| [validation.md](validation.md) | A node scores held-out rows with only one page of the vocabulary in memory at a time. |
| [predict.md](predict.md) | In `predict`, threads take turns at reading the input, and cut the texts into terms in parallel. |
| [thresholds.md](thresholds.md) | How `evaluate` chooses the threshold for a precision, so that it also holds on new rows. |
| [taxonomies.md](taxonomies.md) | How a broader category is found for a row that the model is unsure of. |
| [changed-data.md](changed-data.md) | The warning about changed data compares the share of unseen values with the share that the training rows predict. |
| [serving.md](serving.md) | The compact file stores the weights by feature, so that scoring a row reads only its own features' weights. |
| [compact-size.md](compact-size.md) | Which changes halved the size of the compact file, and which did not help. |
| [tables.md](tables.md) | How a table's columns become features, and three kinds of input that used to give a wrong model without any error. |
| [tune.md](tune.md) | The trials of `tune` are ordinary jobs that share one reading of the data. |
| [table-scaling.md](table-scaling.md) | Each column is weighted by what it says about the label, so that useless columns do no harm. It also explains how many bins a number gets. |
| [text-features.md](text-features.md) | Which features a text gets by default, and why terms are counted and not hashed. |
| [chosen-terms.md](chosen-terms.md) | A Latin spelling, early words, joined texts and counted repeats are tried on a sample, by contests of 32 classes. |
| [default-terms.md](default-terms.md) | Punctuation, digits and a text's ends make terms, and a term counts once. What each part gains. |
| [explanations.md](explanations.md) | `--explain` measures a feature against the average class, and a table's column against its average value. |
| [fingerprint.md](fingerprint.md) | The fingerprint covers the labels and the vocabulary as well as the weights. |
| [cells.md](cells.md) | A value has one standard spelling, whatever format it comes in. |
| [cell-types.md](cell-types.md) | A cell is read by its own type, a model's record of types can only refuse a query, and text has one Unicode spelling. |
| [dialects.md](dialects.md) | A file's dialect is decided by exact tests, and so are the marks of missing labels. |
| [what-the-writer-reads-back.md](what-the-writer-reads-back.md) | Four suspected faults in reading JSON Lines, dictionaries and streams, and why they stay. |
| [addresses-and-stores.md](addresses-and-stores.md) | Addresses that are not paths, tables with logs, S3's refusals, and partitions. |
| [weekly-gate.md](weekly-gate.md) | The gate's tolerance for the luck of training, new classes, and the proof that a pass needs. |
| [moved-labels.md](moved-labels.md) | How the gate measures that labels were numbered afresh. |
| [segments.md](segments.md) | How the gate stops a lost segment, and passes a new seed among thousands. |
| [steady-answers.md](steady-answers.md) | Keeping last week's label, and its default odds. |
| [row-filters.md](row-filters.md) | Skipped labels, test splits, and answers within a branch. |
| [model-store.md](model-store.md) | The store that knows the live model, and its log. |
| [repeats-and-label-maps.md](repeats-and-label-maps.md) | How a store knows a repeated week, and what a renamed label means to the options that name it. |
| [buckets.md](buckets.md) | Objects are fetched ahead into spare memory, and listings, models and answers move in parallel. |
| [long-requests.md](long-requests.md) | A node fetches a piece with one request, objects are cut by their names, and a stuck reading is repeated. |
| [backups.md](backups.md) | A run copies its committed epochs to its state, and new machines go on from there. |
| [models-in-buckets.md](models-in-buckets.md) | How a model is replaced atomically in a bucket. |
| [who-decides-a-run.md](who-decides-a-run.md) | Only the job's verdict ends a run, followers write its model, and they hear of it through their sessions. |
| [writing-the-model.md](writing-the-model.md) | A large model has many small files, which all of a run's nodes write, partly while the job trains. |
| [shared-publishing.md](shared-publishing.md) | A run's nodes each write some of the model's files, and a failed share drops the whole draft. |
| [bad-rows.md](bad-rows.md) | Every cluster skips the same unreadable rows, and reports their true lines. |
| [reading.md](reading.md) | How fast text and decimal numbers are read, and how small a part of ingest that is. |
| [second-paths.md](second-paths.md) | Which second paths in the kernel and the readers were merged, and what the others save. |
| [python.md](python.md) | The Python package ships the real program, because nodes that ran inside Python took more memory. |
| [users.md](users.md) | Each user has a certificate that can be revoked, and rotamax can be installed without a compiler. |
| [scoring-speed.md](scoring-speed.md) | One scorer for every kind of model, and its limit. |
| [estimated-scoring.md](estimated-scoring.md) | A compact file of many classes is scored in 16 bits, and only its likely classes exactly. It also has what failed for exact scoring, and the threads of `compact`. |
| [scoring-jobs.md](scoring-jobs.md) | The model moves to the rows, and each row is answered exactly once. |
| [checked-answers.md](checked-answers.md) | A second machine checks each part of the answers, and a folder on each machine needs an option. |
| [answer-folders.md](answer-folders.md) | Which nodes may write a scoring job's answers, and what their failures mean. |
| [label-map.md](label-map.md) | A map of renamed labels applies to rows and models alike. |
| [cell-values.md](cell-values.md) | One function says what a split's value, a group, a segment or a branch means. |
| [one-version-of-a-table.md](one-version-of-a-table.md) | A command reads each table's log once, and passes on its parts or its version. |
| [delta.md](delta.md) | A Delta table's log is replayed without a library, and a model records the version. |
| [iceberg.md](iceberg.md) | An Iceberg table is named by its metadata file, and its position deletes are left out. |

| Testing | What it decides or measures |
|---|---|
| [listings.md](listings.md) | The made-up listings have a vocabulary that grows as that of real product titles does. |
| [simulator.md](simulator.md) | How the deterministic simulator works, and what it checks. |
| [names.md](names.md) | How a name keeps its meaning through expiry, deletion and a move to another cluster. |
| [bugs.md](bugs.md) | The bugs that the simulator found, and the test that keeps each from coming back. |
| [bugs/](bugs/) | One file for each later bug: how it showed, its cause, the fix, its test and its cost. |
| [fault-checks.md](fault-checks.md) | How the promises are checked on real processes, with every change that was made to those checks. |
| [checks-of-0.10.md](checks-of-0.10.md) | An independent check of `run`, the store of models and the other new parts of the cluster, and what it found. |
| [checks-of-0.11.md](checks-of-0.11.md) | An independent check of the new ingest, buckets, slow nodes and the learner, and how the history checker drives `run`. |
| [checks-of-0.12.md](checks-of-0.12.md) | An independent check of the new table formats, filters and terms, three drawn years of weeks, and all the earlier bugs. |
| [final-check.md](final-check.md) | The last check of every promise, with every failure and miss. |
| [final-trials.md](final-trials.md) | A user's trials of the final code: programs for 0.9.0, tables from Spark and others, the last fixes, and the older reproductions. |
| [tests-without-their-fixes.md](tests-without-their-fixes.md) | Each recent fix was taken out, part by part, to see which test fails. Tests were added where none did. |
| [unsteady-tests.md](unsteady-tests.md) | Why some tests failed now and then, and which of those failures were the product's. |
| [changed-tests-0.13.md](changed-tests-0.13.md) | An independent reading of every test that 0.13.0 changed. |
| [test-time.md](test-time.md) | Where the time of `make test` goes. |
| [newcomer.md](newcomer.md) | What tripped a reader who followed the manual from a clone, and what was cut from it. |
| [vocabulary-and-layout.md](vocabulary-and-layout.md) | Standard terms replaced the invented ones, and each crate was given one job. |
