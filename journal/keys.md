# What a repeated key gets

## The problem

`--key` returned its job whatever came with it. After an export was repaired, the weekly script got the model of the broken
export, with status 0. A failed job kept its key too, so a scheduler's retry could never succeed. Two things had to stay: a
repeat uploads nothing, because the quota may have no room for a second upload, and it does not need its parent's job.

## Options

These were weighed and not built, so they have no measurements.

| Option | Why not |
|---|---|
| Store a hash of the request | Release 0.3.0's keys have none, every new option would change it, and a refusal could not name the difference. |
| Put the data's hash into the key | Other data would silently train a second job. That suits the weekly script, which now does it itself, but not a key that was reused by mistake. |
| For files that the nodes read, compare sizes and times | An export that is run again with the same rows would be refused. |
| Compare sizes and a sample of the bytes | One corrected label in a large file would pass. |
| Run a failed job again under its own number | A job that has ended would no longer keep its state. |

## The choice

The client fetches the job's own submission and compares with that (`client/src/keys.rs`). Uploads are compared by the hashes
that the record already has. For files that the nodes read, the leader runs the first steps of ingest again
(`leader/src/job/comparison.rs`). It stops after the listing if no file has been touched, and otherwise compares the digest
of the rows.

A failed job gives up its key, except to a repeat that is certain to fail: the same upload after an error in its input, under
the same release, or the same data while admission would still refuse its size. Otherwise each retry would upload again and
leave one more failed job. An upload is now named by its nonce, because the failed job would have taken over, and so
unpinned, the upload of its retry.

## What it costs

A repeat reads and compresses its files once, and fails if they are gone. The rows' digest of another release cannot be
compared, so its keys for `--shared` data are refused. In a warm start whose parent has been deleted, an option that the
repeat leaves out is not noticed.

## A name whose job has been deleted

The first rule took any name for the recorded job once that job was gone, so `--data-of repaired` got the model of the deleted
`broken`. A tester found it. A deleted job's name is not kept, so a name now stands for that job only if it is the keyed job's own name,
as in a weekly chain, or if no job has it. A name that no job has cannot mean other data, but a misspelt one is not noticed.

## Exact rules of release 0.11.0

- A repeat uploads nothing, but needs its files, to compare them. A job's name after `--warm-start` or `--data-of` keeps the
  meaning that it had the first time.
- A key whose job has failed gets a new job, or that job's error if it is certain to recur.
