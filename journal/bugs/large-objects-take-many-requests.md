# Large objects take many requests

**How it showed.** A run took 48 s to list and read files that `curl` fetched in 24. Each file of 39 MiB took 27 requests.

**Who found it.** We did, on 64 machines.

**Cause.** Nodes asked for 2 MiB at a time, and the start of every file was fetched by two listings. Each request costs MinIO about as much as 5 MB do.

**Fix.** A piece takes one request, and objects are cut by their names. [long-requests.md](../long-requests.md) has the measurements.

**Test.** `tests/bugs/cases/large-objects-take-many-requests.py`.

**Cost.** A later piece of JSON Lines or LIBSVM in a bucket also fetches its file's first 32 KiB.
