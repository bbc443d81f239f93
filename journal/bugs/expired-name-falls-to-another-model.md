# An expired name fell to another model

**How it showed.** Once a user's last job of a name had expired unarchived, the name answered from a colleague's job, or from an
older archived model.

**Cause.** An expiry was recorded only in the owner's other jobs of that name, and there were none.

**Fix.** The event of an expiry says whether the job was done and unarchived, and a name's history includes those events. A record
for each name was considered, but nothing would bound their number.

**Test.** `tests/bugs/cases/expired-name-falls-to-another-model.py`.

**Cost.** The name is free again once the log has dropped that event. Until then it stays ambiguous for a third user.

**Found by:** a tester.
