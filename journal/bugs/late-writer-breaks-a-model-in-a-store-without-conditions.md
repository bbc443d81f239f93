# A late writer broke a model in a bucket without conditions

**How it showed.** Three writers ended with 0, and the address had no model.

**Cause.** The slow writer's pointer was accepted after the others had removed its files, as those of a writer that would be refused.

**Fix.** A writer removes another's files at once only where the store is seen to refuse a write. Elsewhere they stay for eight replacements. After its pointer, a writer looks for its own files, and sends the model again if they are gone. That look alone was no fix, since a writer may die before it, and a rival may remove the files after it.

**Test.** `tests/bugs/cases/late-writer-breaks-a-model-in-a-store-without-conditions.py`.

**Cost.** One request more for each model. In such a bucket a killed writer's files stay for longer.

**Found by:** a tester.
