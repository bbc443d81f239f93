# One node's short copy of a folder decided a job's files

**How it showed.** One of three machines lacked two of six files. Whenever it did the listing, the job trained on 4,000 of
6,000 rows, with status 0.

**Cause.** One node listed for all, and nothing was compared with its list.

**Fix.** Every node that is up now sends a `Survey`, which is three hashes of what it sees. `leader/src/ingest/agreement.rs`
refuses a new job if those differ, since a missing file and a stray one look alike. The nodes look at different times, so
they are asked twice, and a folder that has changed in between is listed once and fixed by that listing. A node that is down,
that finds nothing or that hangs has no say.

**Other options.** Sending every node's whole list would take up to 8 MiB of the leader for each node. Taking the union of
the lists would train on a file that had been removed from all machines but one.

**Tests.** `test_copies_of_shared_files_must_have_the_same_names_and_bytes` in `tests/known_issues/test_fixed_input.py`.

**Cost.** A new step. Each node lists the files once, where one node did, unless they are all in S3.
On three nodes, listing 10,000 files took 1.9 s against 0.9 s, and twelve took 18 ms against 10. These are medians of five on a
busy machine, of a debug build against release 0.6.0.

**Found by:** a tester.
