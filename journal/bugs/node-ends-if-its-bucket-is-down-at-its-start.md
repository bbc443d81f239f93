# A node ended if its bucket was down at its start

**How it showed.** It exited with 1, where it would have waited for etcd.

**Cause.** The first checks of the state were made once.

**Fix.** They are repeated for as long as the store is unavailable.

**Test.** The case of this name.

**Cost.** A node with a wrong endpoint now waits and warns, as one with a wrong `--etcd` does.

**Found by:** the checker of histories.
