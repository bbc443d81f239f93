# A store without conditional writes took no model

**How it showed.** The store answered 501 to the write of the pointer, after the last epoch.

**Cause.** The plain write was used only if the library's own settings had no conditions.

**Fix.** It is also used after a 501.

**Test.** `tests/bugs/cases/store-without-conditional-writes-takes-no-model.py`.

**Cost.** None is known.

**Found by:** a tester.
