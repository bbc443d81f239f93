# A mount that hung in the middle of a write stalled `wait`

**How it showed.** A writer had read the archive's mark, and then hung. No other node had been asked after two minutes.

**Cause.** Only [the first read](hung-archive-mount-stalls-a-wait.md) had a short time limit.

**Fix.** While the writer works, another thread reads the mark and makes a nameless file there every five seconds. The writer gives up if
that takes ten. The limit doubles with each failed attempt, so that a mount which is only very busy gets the model in the end.

**Test.** The case of this name.

**Cost.** A mount that answers those probes, and hangs on one file alone, still takes the ten minutes.

**Found by:** reading the code.
