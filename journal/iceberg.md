# Reading an Iceberg table

**Problem.** Iceberg tables were refused, so their users exported them before each retrain. [Delta's](delta.md) views of files already gave columns by
their ids and skipped deleted rows. What was left was to read the manifests, and to know which version is the table's.

## Which version

A commit writes a metadata file, and then asks a catalogue to point to it. A writer that loses or dies leaves its file behind, and a table that is
dropped and made again leaves all of them.

| Option | Verdict |
|---|---|
| Take the file with the highest number | Not built. It is an inference, and when it is wrong the model learns rows that were never committed, with status 0 |
| Ask the catalogue | Not built. There are a dozen kinds, each with its own credentials, on every node |
| **The user names the metadata file** | It is one attribute in every client, and it never changes, so the job's input is fixed. The refusal of a folder names the likely file |
| **A folder whose files are `v1`, `v2` and so on is read at the highest** | There the file's creation is the commit |

`--table-version` is the number in a metadata file's name, and not a snapshot's id. A column can be renamed without a new snapshot, so only the
file says which names a model was trained with.

## The rest

- The manifests are read with `apache-avro`, which adds 20 small crates. The crate `iceberg` would have added 82, and its own readers of files.
- Paths are taken relative to the table's `location`, so a copy of a table is read from the copy, and never from outside a node's data roots.
- Partitions only narrow down which delete files are opened, and the path in each of their rows decides. A partition's value whose type may have been widened counts as unknown.
- A delete file that serves a whole partition is read again for each data file, apart from the row groups that its statistics rule out.
- Equality deletes, files in ORC or Avro, encryption, files outside the folder, and a column's default in a file that lacks it are refused by name.
- A file may leave out a column that it is partitioned by. The first version refused that only in files without ids, and read nulls in six of DuckDB's test tables. Now it is always refused, even where the column is just newer than the file.
- A column that was widened from `float` to `double` keeps its shorter spelling in the older files. That matters only if it is a category or the label.

**Tests.** pyiceberg writes the tables, and reads the delete files that the tests add through its manifest writer.
