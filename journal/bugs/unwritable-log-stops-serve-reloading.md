# One panic stopped every later reload

**How it showed.** With an unwritable log, `serve` took up one new model and never another, while `/health` said 200.

**Cause.** The reload logged while it held a lock. The panic poisoned the lock, and a poisoned lock was taken for a busy
one.

**Fix.** The log no longer panics or blocks. A reload also catches a panic, recovers a poisoned lock, and logs after
releasing it. The loops that watch and probe go on after a panic.

**Test.** `a_server_whose_log_cannot_be_written_goes_on_reloading`.

**Cost.** None.

`a_reload_that_panics_does_not_stop_the_next` tests the panic apart from the log.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
