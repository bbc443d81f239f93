# A cut-off pair kept most machines from starting the run

**How it showed.** The first 2 of 7 machines could not be reached by the rest, and kept the lead.

**Cause.** A leader read the reports of those who cannot reach it only if half of the members that it knew of were away.

**Fix.** In a run it counts `--nodes` as known. It reads the reports only when another node has written, and not while nodes are
still joining.

**Test.** The case of this name.

**Cost.** None.

**Found by:** a tester of `run`.
