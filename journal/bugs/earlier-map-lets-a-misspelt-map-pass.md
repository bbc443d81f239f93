# An earlier map let a misspelt one pass

**How it showed.** `k2,K3` for the label `K2` was refused alone, but ignored after an earlier map.

**Cause.** The spelling was checked only if no row had been renamed, and the earlier map had renamed some.

**Fix.** Only the renames of the job's own map count.

**Test.** `tests/bugs/cases/earlier-map-lets-a-misspelt-map-pass.py`.

**Cost.** None is known.

**Found by:** a tester.
