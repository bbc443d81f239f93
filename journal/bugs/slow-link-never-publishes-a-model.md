# A slow link never published a model

**How it showed.** At 2 Mbit/s each part of 8 MiB ran out of time and was sent again.

**Cause.** The library gives a whole request 30 s, and does not show how much of a body has been sent.

**Fix.** A write that runs out of time doubles the limit for later writes, until one as large is quick again (`read/s3/link.rs`).
A fixed limit by size was considered. It would have made a store that hangs cost minutes for each part, on any link.

**Test.** `tests/bugs/cases/slow-link-never-publishes-a-model.py`.

**Cost.** On such a link the first attempts are wasted. The retries still end, so a link too slow for two parts in a few minutes
fails.

**Found by:** a tester.
