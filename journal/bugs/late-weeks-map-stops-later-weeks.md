# A late week's map stopped later weeks

**How it showed.** A chain of two renames was applied in the wrong order, and the next week failed.

**Cause.** The maps were in the order of the calls.

**Fix.** They are in the order of the weeks.

**Test.** `tests/bugs/cases/late-weeks-map-stops-later-weeks.py`.

**Cost.** None is known.

**Found by:** a tester.
