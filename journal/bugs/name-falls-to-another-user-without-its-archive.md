# Without its archive, a name fell to another user

**How it showed.** Ann's expired name answered from Bob's job once the archive was changed, or if her only job had been cancelled.

**Cause.** The first fix counted only the expiries of unarchived models.

**Fix.** Every expiry keeps the name its owner's.

**Test.** `tests/bugs/cases/name-falls-to-another-user-without-its-archive.py`.

**Cost.** None is known.

**Found by:** a tester.
