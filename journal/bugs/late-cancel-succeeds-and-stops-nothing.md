# A late cancel succeeded and stopped nothing

**How it showed.** `cancel` ended with 0 while the parts were appearing, and then all of them appeared.

**Cause.** The leader ignored a cancel from the first visible part on, and replied as usual.

**Fix.** A job can be cancelled until its result is recorded, and its visible parts are then removed. After that only `_SUCCESS`
is left to write, and `cancel` returns once the job is done, or fails.

**Test.** `tests/bugs/cases/late-cancel-succeeds-and-stops-nothing.py`.

**Cost.** A reader who does not wait for `_SUCCESS` may see parts that then go.

**Found by:** a tester.
