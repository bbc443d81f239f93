# How much the leader may keep in etcd

The transaction that wins an election also reads every record, so a new leader's state cannot be stale.
But each epoch leaves a list of its class blocks, about 180 bytes each, until its job is deleted. We found
by reading, not by a failure, that nothing bounded the total, and that only a leader can delete a job. So
a cluster that worked could stop for good at its next election. There were two such cliffs.

- The etcd client refused a reply of over 64 MiB: 150 epochs of 2,500 class blocks. The limit protected
  nothing, and is gone.
- The lease was not renewed during the read. With 180 MB or more of records, nodes won and were rejected
  at their first transaction, one after another. Now a campaign that takes over a second renews its lease.

Three nodes and three members on one busy machine (load about 60), with forged records. The time is from
deleting the leader's key to a `status` being answered. One run each.

| Records | Before the renewal | With it | The new leader's peak memory |
|---|---|---|---|
| 90 MB | 4.4 s | – | 193 MiB |
| 134 MB | – | 4.2 s | 279 MiB |
| 269 MB | no answer in 20 s | 7.2 s | 534 MiB |

The first column is not clean: those records also made workers crash, which the second's did not.

A transaction still has only 6 s, so a cliff remains somewhere above. Admission therefore refuses a job
that would take the records past 128 MiB (`leader/archive.rs`). We did not build the alternatives. Reading
in pages would move the cliff to the leader's memory. Dropping the lists of epochs whose weights have been
collected would remove it for most jobs, but a rebuild needs them to check each lap that it runs again.

## The same mistake, in an answer

A model's view also listed every epoch's normalizers, one span for each node. At 100 epochs on 1,000 nodes
it came to 9.2 MB, more than a frame holds, so the model could be neither queried nor exported. An export
now asks for one epoch's at a time. The price is that it needs a leader throughout.

## Lists in messages

Admission refused ten billion rows or five million classes, because a list of their blocks took over 22 MiB. Two things were wrong with that sum.
No message lists more example blocks than one node can hold. And most of each entry was the names and addresses of its storage nodes, which are now
sent once. An entry takes at most 46 bytes on 1,000 nodes, so `plan` admits both sizes together on 1,000 nodes of 16 GiB. No such job was run.

A model's class blocks must still fit in one message. By arithmetic that allows 5.8 million classes, and about a third of that in a warm start.
