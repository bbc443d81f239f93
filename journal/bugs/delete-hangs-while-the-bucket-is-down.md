# `delete` hung while the archive's bucket was down

**How it showed.** With a bucket that answered 503, `delete` had printed nothing and had not ended after 700 s.

**Cause.** The client repeated its request until four checks had failed, and each of those waited out the store's retries.

**Fix.** `Client::remove` has a deadline, for `delete`, `cluster forget` and Python alike. It is the usual 20 s, plus a second for each 10
MB that the leader says are to be checked. With a fixed limit, no large model could be deleted without `--force`.

**Test.** The case of this name in `tests/bugs`, and `a_deletion_gives_up_in_time_while_the_archive_hangs` in
`crates/sim/tests/regressions/archived_last_copies.rs`.

**Cost.** A deletion fails if a working archive is slower than that. For a model of over 100 MB, it can take more than 30 s to give up. The
reply `NotYet` has a new field.

**Found by:** a tester.
