# A warm start from before 0.7.0 was archived without its parent

**How it showed.** Its parent had been cancelled. Both jobs expired after the upgrade, and the child could not be audited.

**Cause.** The old record of a parent lacks what a manifest says of its training, and such a parent was skipped.

**Fix.** A new leader completes the record from the parent's own job. If that has gone, the parent is written with a manifest of no
epochs and no data, since its fingerprint and the child's audit depend on neither. Only a parent from which no folder can be written is
still left out.

**Tests.** `test_an_old_warm_start_takes_its_parent_into_the_archive` in `tests/upgrades/test_cluster.py`.

**Cost.** A parent with such a manifest cannot itself be audited.

**Found by:** a tester.
