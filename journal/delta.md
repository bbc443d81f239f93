# Reading a Delta table

Teams keep their catalogues in Delta tables, and had to export one before each retrain. All that we need from a table is the list of
its present files, because our own reader is the one that keeps within a node's memory.

| Option | What we found |
|---|---|
| `delta_kernel` with its default engine | It adds about 50 crates, among them all of Arrow and a second cryptographic library, in C. An empty program with it took 1,000 processor seconds to build on a busy machine, counting the crates that we have already. By its source, the engine fetches a presigned address by itself, past the store that we would give it, and so past `--data-root` |
| `delta_kernel` with an engine of our own | The same crates. The helpers that such an engine needs are behind its feature `internal-api` |
| **Replay the log with `serde_json` and `parquet`** | About 300 lines, in place of 180 that checked named files. Every read goes through the node's rules |

We chose the last. It is safe only because the protocol makes a table list every feature that a reader must understand, so all but a short
list can be refused by name. If deletion vectors or column mapping are wanted, look at the library again: both reach into the reading of rows.

The files come from the log, and not from a listing that the log then filters. So a commit during the listing cannot leave files out,
and a file that was vacuumed too early is an error.

The tests compare the model of a table with that of `deltalake`'s own export of it, after appends, an update, a delete, a compaction, a
checkpoint and a restore, with and without partitions. They cut a checkpoint into parts themselves, and write the logs of the refused
features themselves. No table that Spark wrote has been tried.

## What a model records

The manifest's `sources` has each table's address and version, as the listing found them. At first it had every file's absolute path too.
The history checker then found that `export` no longer wrote `train`'s bytes, in 73 of 157 cases, because the nodes had read another copy
of the same files. So plain local files are recorded by name and size only. A compact file records no sources, for the same reason.

## Logs that the reader cannot see

Three ways still led to a table's stale files.

| Way | Now |
|---|---|
| A node's data root is a partition's folder | The node checks whether a log exists above it, although it may not read that, and refuses |
| A folder of links to a table's files | Each link is checked as a named file is |
| S3 credentials that allow only a partition, or only some objects | Refused, if a Parquet file has a UUID in its name |

The last is a guess, because no answer of the store can tell. To refuse every hidden log would lock out all policies that allow one prefix.
Only the folder above the partitions' folders can be the table, so only its log must be visible. Spark's plain Parquet has such names too, and
is refused under such a policy. Files that were copied or hard-linked out of a table, and hidden Iceberg or Hudi logs, still pass.

Since then, Iceberg's and Hudi's files are known without their logs. Asking for a visible log above every folder called `data` would have refused Spark's
plain Parquet there. Hudi's readers depend on its files' names, and Iceberg requires ids for the columns, so the files themselves tell. A table that `pyiceberg`
wrote was refused without its `metadata`. Hudi's names were tested only on made-up files, and plain files that were added to a table in place still pass.

## Columns that older files lack

Taking any absent column for nulls would hide a misspelt name. A list of all the table's columns in each piece would not fit a submission's
record. The log's statistics name only a file's first 32 columns, and reading every footer would take minutes in S3. So the listing reads one
footer, the oldest file's, and a piece carries only the columns that the table has gained since. A newer file that leaves out an old column is
still an error. `delta_kernel` would delete none of this, since our own reader must still be told the columns.

## Versions, and partitions that contradict their files

A file's own column used to come before its partition's value. deltalake, Polars, DuckDB and Arrow do the opposite, and a commit may move a
file to another partition without rewriting it. The log now comes first. So does a Hive folder, but only one inside the folder that the user
has named, as in Spark and Arrow. If any folder on the path counted, an export kept under `category=all/` would lose its labels.

An audit first lists the table at the version in the model's manifest, and keeps that listing if its number of files and its bytes are the
recorded ones. That also finds a table that has been moved. Pinning the version outright would refuse a new table with the same rows, which
passed before. A suffix such as `table@v3` was the other way to name a version, but every guard on paths would have had to know it.

## Exact rules of release 0.11.0

- `audit` reads the version that the model was trained on. A file that you name there must be in that version.
- A column that a file lacks is missing in its rows. Partitions' values come from the log, whatever the files have.
- A stream's folder is refused if another writer has added files, as shown by their names or by a `_SUCCESS`.

## Deletion vectors and column mapping

Both mean that a file's bytes no longer say which rows it has. A piece now carries a *view* of its file, and the Parquet reader applies it.

| Question | Choice | Why not otherwise |
|---|---|---|
| A library | `roaring` and `z85` | `delta_kernel` would only give us the same descriptors, since our own reader must still skip the rows and rename the columns |
| Where a vector is read | By whoever opens the data file. A piece that is sent to another machine has the bitmap after its bytes | A submission has 1 MiB and a listing 8 MiB, and one vector may take 100 kB |
| How a new vector is noticed | A hash of the view is mixed into the file's version | The survey of copies, keys, scoring plans and `run`'s pins all compare versions. Each would otherwise have needed a case, and a missed one trains on deleted rows |
| Where the columns' names go | Every piece has them all, and a list serializes them once for each table | 150 columns take 18 kB, so a submission would have held 50 files. A listing does not know which columns a model will read |
| How columns are renamed | The reader builds a second schema with the table's names, and chooses its columns in that | A dropped column then cannot be found under its old name, and no footer is read to see what a file lacks |

The tests write vectors and sidecars themselves, and compare with what deltalake then reads. Spark's own library needs a jar that we
could not install. So the tables that Spark wrote for `delta-kernel-rs`'s tests were read once, outside the project: all 43 that have rows and
need reader version 2 or 3 and that deltalake reads gave deltalake's rows, in every column of text, numbers or dates. They include 16 with deletion vectors enabled, 11 with
mapped columns and 12 with v2 checkpoints. Variant columns were left out.

A vector in a bucket costs two requests when its piece is opened, and is not fetched ahead. Vectors at absolute addresses are refused, as such data files are.

**An empty `.parquet` file** was reported to fail only `predict`. It failed `train` too, and both skipped it in a bucket. Both now skip it everywhere,
unless a table's log lists it.
