# Later jobs took the room for reading lost data again

**How it showed.** A `--shared` job was admitted on disks that just held it, and retrains filled the rest. After two disks were
replaced, the nodes parsed its files for ever, and no model could be exported.

**Cause.** Such a job is admitted without the working space for a second reading. The ledger then offered what little there was to
later jobs.

**Fix.** The `Ledger` charges every job that is not yet admitted with the largest such space that an earlier job lacks. It goes by
the data's stored size. Jobs that are admitted already are judged as before, so none can be left waiting.

Refusing the first job was rejected: two copies of its data and weights fit, and `plan` says so.

The first version also kept uploads from waiting in that space. The simulator then refused a job that could have waited for its verdict.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** The first job needs no more disk than before. On the least disk that admits it, no second job is admitted until it is
archived or deleted, or disk is added. In the case, the first job is admitted on 154.8 MiB,
and a retrain is told to add 42.2 MiB. The first job's own second reading is still not reserved, and its warning says so.
It fitted in each run of the case.

**Found by:** a tester.
