# Addresses, tables with logs, and S3's refusals

## An address is not a path

`--out s3://bucket/model` reported success and wrote a local folder called `s3:`.

A name is an address if its first part ends in a colon. Looking for `://` was the first idea, but Python's `Path` turns that into
`:/`, and Databricks writes `dbfs:/`. A check in the guard on outputs would come only after training, and would miss models and
clusters' folders. So the command checks every argument that is a path straight after parsing, unless it is listed as data. A
new option is then safe by default.

## Delta, Iceberg and Hudi

Listings skip `_delta_log` and `.hoodie` as bookkeeping, so a table was read with its deleted rows. A folder is now refused if
it, a folder under it or a real folder above it has a log. In S3 that costs three listings for each level above the folder.

- A folder called `metadata` is common, so for Iceberg it must hold a version, a snapshot or a manifest.
- Where permission to look above is lacking, the folder is read. To refuse would lock out every policy that allows one prefix.

At first a file that was named by itself was read, because that is how a user passes the present files of a table. But the
shell's `table/*.parquet` names the removed ones too, and gave a wrong model with status 0. The options were:

| Option | Why not, or why |
|---|---|
| Refuse every named file in a table | It takes away the one way to train on a table without exporting it |
| Use a Delta library | It brings Arrow's readers and their memory into every node, to answer one question about each file |
| **Read the JSON commits, newest first** | The newest commit that mentions a file decides, so the older ones need not exist. Memory grows only with the files named |

What those commits cannot show is refused: a file that only a checkpoint has, a gap or a damaged commit before the file is
decided, a checkpoint or a staged commit that is newer than the last commit, and a file that the log gives by an absolute
address. Iceberg's and Hudi's logs are not read, so their files are refused. All the paths of a command are checked together,
so each folder and each log is looked at once. In S3 a named object now costs the same three listings for each level above it.
Where listing is forbidden, the log's fixed names are asked for instead. The first version failed on a store that cannot list
at all, for which naming each object is our own advice, so such a store is treated in the same way, after the usual retries.

On tables that `deltalake` 1.8 wrote, with and without partitions, the present files gave the model of an export, and each removed
file was refused. That held after an append, an update, a delete with a compaction, a restore, a checkpoint, and the loss of
the older commits. Deletion vectors were tried only in logs that the tests write.

## S3

- **A busy store.** The library's ten retries took 2 to 4 seconds. Raising them would also make a wrong endpoint hang for minutes.
  So only 429 and the passing 5xx statuses get a second, slower round, of up to two minutes.
- **Reasons.** An answer to `HEAD` has no body, so a refused `HEAD` is followed by a `GET` of one byte.
- **Two slashes in a row.** The library fails a whole listing on such a key. Signing our own requests would have replaced most
  of it. Instead, the keys of a page are escaped before it parses them, and a path is built part by part. `.` and `..` cannot
  be sent in a URL, so such keys are refused by name.
- **Profiles.** AWS's own configuration crate knows roles and single sign-on, but brings a second HTTP client and much else. Keys,
  region, endpoint and certificates are read from the two files, and other kinds of credentials are refused with the command that
  exports them. Without `AWS_PROFILE` the files are not read, so a machine that uses its instance role goes on doing so.

## Partitions

A column in a folder's name is used only if the file lacks it, so no data that could be read before has changed its features. Any
folder on the path counts, not only those under the one that was named, so that one partition can be named by itself.

## Exact rules of release 0.11.0

- Machines may have their own copies of `--shared` files. Each then reads all of its copy first, and the job is refused if they
  differ, or if one machine refuses its own. A node that does not see the files, as when its volume is not mounted, reads none
  until it does. A new job waits while half of the nodes are on machines that are down, unless two machines see the very same
  files. An admitted job waits for files that no node sees, for as long as a machine is down or the nearest folder is empty, as a
  mount point is. With `--local-parts` it waits for a mount only until `--forget-after`.
