# One version of a table for a command

A table's log was read once for each path and for each reader. A commit between two of those doubled or lost rows, paired the rows
of two versions in `compare`, and let `--validation` measure another version than the training read.

| Where rows are read twice | What they share now |
|---|---|
| Several paths of one listing | The `Search` keeps each table's `Snapshot`. |
| The two models of `compare`, and the held-out rows of `tune` | The listed parts, so a plain folder is listed once too. |
| A training and its `--validation`, and the trainings of `tune` | The tables' versions, in `ReadOptions::table_versions`. They travel with a job, so the nodes use them for `--shared`. |

Only the nodes may see the data of `--shared`. So the versions are those of the held-out rows' tables, and the data is looked at only if one of
those may have to be read at `--table-version`. The first fix always listed the data, which a client without access to it could not.

A training gets versions and not parts, because the nodes list its files themselves. A cache for the whole process was not tried: Python
and the nodes live through many commands, and must see later commits.

## What a version is kept under

It is kept under the table's folder, or under the metadata file by which an Iceberg table was named. Under the folder alone, training on
one metadata file and validating on a later one would have read the first twice. Only `audit` gives a named file another version.

Machines with `--local-parts` have different tables at one address. A node's name would not do as their key, since a lost machine's files
may be copied to another. The name of one of the table's files does.

## What a model records

It records the address and the version of each table, and not Iceberg's metadata file. The present file leads back to the committed one
of any earlier version, as long as that has not been deleted. So no format changed, and the models of earlier releases gain too.
