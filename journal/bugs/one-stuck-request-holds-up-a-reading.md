# One stuck request holds up a reading

**How it showed.** In a run of the brief's job on 64 machines, 255 nodes waited 5.3 s for one piece, whose node was waiting for the store. A request that is never answered cost 30 s.

**Who found it.** We did, in that run's log.

**Cause.** No late step was repeated while any step of its job waited for a file, and a piece that is late in a bucket always does.

**Fix.** Once the store is nearly idle, such a piece is repeated on another node (`leader/src/ingest/parsing/lull.rs`). The first reader stops waiting within a second of its release.

**Test.** `tests/bugs/cases/one-stuck-request-holds-up-a-reading.py`.

**Cost.** Up to an eighth of the last round of pieces may be fetched twice, by nodes that would be idle.
