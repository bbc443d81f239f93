# A late week replaced a later one

**How it showed.** A first run of `week-2` after `week-3` replaced the later model, and `week-3` could not be run again.

**Cause.** The script ordered weeks by their first calls.

**Fix.** A week whose name falls between those of two earlier weeks is put between them.
A [first attempt](new-year-stops-the-weekly-script.md) went by the final number. Sorting all names was considered, but dates with the day first
would then have stopped the script for good.

**Test.** `tests/bugs/cases/late-week-replaces-a-later-one.py`.

**Cost.** None is known.

**Found by:** a tester.
