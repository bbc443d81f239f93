# An election forgot a drained machine's many files

**How it showed.** A machine with 2,049 local parts was drained during ingest. The next leader waited for it, though its rows had
been handed on.

**Cause.** A listing of over 2,048 files got no receipt, because no memory was set aside for one.

**Fix.** Every listing has a receipt. It is kept in the compact form of a message, and counts in the node's memory with its list
of copies. The limit on a new job's listings already bounds their size.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** A node holds its listing until the ingest ends.

**Found by:** a tester.
