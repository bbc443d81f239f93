# A new year stopped the weekly script

**How it showed.** `week-01` was refused as late after `week-52`.

**Cause.** The first fix for late weeks went by the final number.

**Fix.** A week is late only if its name falls between two earlier ones, and the names have so far been in order. `renames/order`
can be edited.

**Test.** `tests/bugs/cases/new-year-stops-the-weekly-script.py`.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
