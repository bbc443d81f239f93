# A small node that was elected passed its memory

**How it showed.** With the three large nodes of a cluster down, a node of 64 MiB was elected, and peaked at up to 76 MiB.
Among equal nodes of 96 MiB, one that had led six times was 0.7% over.

**Cause.** Sampling the winner every 2 ms, with 75 kept epochs of 1,000 class blocks, showed a peak of 66 MiB within
0.2 s of the election:

| Part | MiB | Why it was too much |
|---|---|---|
| Code and constants | 20 to 22 | A node of this size allows 18 for those and its base together. |
| The node's base, and the list of its own copies | 17 | The check before an election left the list out. |
| Reading and parsing the records | 20 | etcd's one reply was held, decoded and copied, and the leader copied it again. |
| Starting to lead | 6 | Each replica of the records is sent pages of 1 MiB, through a buffer of its own. |

**Fix.** A transaction's reads come in pages of at most 1 MiB, all at its revision, and the leader parses them in place.
A page for a replica has 256 KiB. A node's list holds each copy once, and indexes it by the start of its hash. The check
before an election counts that list. A node within 48 MiB of its budget unmaps its code every ten seconds, after which
about 5 MiB of it stays out. The same case now peaks at 45 MiB. Admission's figures were left as they were, so the same
jobs are admitted, and what was saved is a margin.

The audit log was counted at a fixed size for each event, which left out most of a log of long names. Its texts now
count. Nobody can delete events, so the log stops growing before the leader would be overfull. The first limit looked at
the log alone, and a flood of events beside jobs that nearly filled the memory still stopped every query.

**Tests.** `a_leader_that_is_too_small_for_the_lists_keeps_to_its_memory_and_still_repairs` in
`crates/cli/tests/retrain/metadata.rs`, `a_read_of_many_pages_gives_each_key_once_as_it_was_at_the_transaction` in
`crates/cli/tests/etcd.rs`, and `a_flood_of_long_events_is_counted_and_never_leaves_a_small_leader_overfull` in
`crates/leader/tests/leader.rs`.

**Cost.** An election makes about one more request to etcd for each half MiB of records. A node near its budget has some
page faults every ten seconds, whose time was not measured.

The run of faults under load that had shown the 0.7% was repeated with its seed, and every node kept to its memory. Its
timing does not repeat, so that alone is weak evidence.

**Found by:** the check of the promises on real processes.
