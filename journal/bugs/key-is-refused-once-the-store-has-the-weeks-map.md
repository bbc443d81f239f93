# A key was refused once the store had the week's map

**How it showed.** The same `submit --key --earlier-label-map STORE` ended with 2.

**Cause.** The job was compared by the map that came out of the store.

**Fix.** A job records a hash of what it was given: the store's address, its other maps and its skipped labels. If that is the same, what came of it is not compared, unless one of the job's renames has been corrected since.

**Test.** `tests/bugs/cases/key-is-refused-once-the-store-has-the-weeks-map.py`.

**Found by:** a tester.
