# The audit of a store failed if a model was promoted meanwhile

**How it showed.** It ended with 2 once it had read the rows.

**Cause.** It resolved the store each time that it opened the model.

**Fix.** It keeps the folder of the copy that it opened first.

**Test.** `tests/bugs/cases/audit-of-a-store-fails-if-a-model-is-promoted-meanwhile.py`.

**Found by:** a tester.
