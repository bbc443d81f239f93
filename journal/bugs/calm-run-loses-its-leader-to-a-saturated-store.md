# A calm run loses its leader to a saturated store

**Open.** It showed in one of three calm runs of 256 nodes in [the timings](../speed-of-a-run.md), and in neither of the two with other numbers of nodes.

- **How it showed.** 15 s into the run, while all nodes were reading, the leader's renewal of its lease had no answer within 5 s. A follower's write was answered, so the leader resigned.
  The next leader adopted the ingest 4 s later, and the model was right.
- **Cause.** It is not known. Each machine called one of MinIO's eight servers, and those were unevenly loaded, so the state may truly have been slow for that machine alone.
  The leader's machine was also fetching pieces, which are now whole in one request.
- **Fix.** None was tried. A leader whose renewals are slow could narrow its window of readers, as it does when their own requests are late.
- **Test.** There is none, as it has shown only on separate machines.
