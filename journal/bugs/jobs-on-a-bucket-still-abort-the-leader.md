# Jobs on many files in a bucket still abort the leader

**How it showed.** Sixteen jobs on 15,000 objects aborted a leader of 64 MiB.

**Cause.** A job gave back its permit for a long list when the listing ended, though it held the pieces until they had been
read.

**Fix.** The job keeps the permit for as long as it has its pieces. A job that is queued or deferred drops its whole ingest, and the permit
with it, so it cannot block a job ahead of it.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.

**The same fix was once left out.** A job held its list's memory until ingest ended. In two runs the leader then peaked at 48 of 64 MiB
and did not abort, but the jobs did not end within the case's 225 seconds. A stall had not been ruled out.

It was no stall. We counted the store's requests this time: the jobs end two by two, and the case's mock store, which is one Python process, is busy
throughout. It served 266,000 requests, and all sixteen jobs had ended after 140 s. The leader of that debug build peaked at 59 of 64 MiB. Release 0.11.0 aborted.

**Why the case is slow.** The sixteen jobs must fetch 240,000 objects, and the mock spends about 0.55 ms of one core on each, which makes 130 s. The nodes make about a tenth more requests than
that, for the listings and for objects that they had not fetched ahead, so that is all that they could save. Jobs share no fetched bytes, because some gateways give every version of a file the same ETag.
With a load of 250 on 32 cores, one run did not end within the case's limit. Its leader peaked at 47 of 64 MiB.
