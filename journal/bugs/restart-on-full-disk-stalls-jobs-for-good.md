# A node kept the budget of the full disk on which it started

**How it showed.** Two nodes without `--disk` restarted while another program had filled their file systems. After that was freed,
the job stayed stalled and new ones were refused.

**Cause.** The default budget was measured once, at the start.

**Fix.** The node measures its file system every second (`server/src/disk_budget.rs`), raises the store's budget, and reports that
to the leader, which records it. Its own files count as free space does, so that its writes do not raise the budget. The budget
never falls, because jobs were admitted to it.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** A new report in the protocol, and a write to etcd for each rise of at least 1/256.

**Found by:** a tester.
