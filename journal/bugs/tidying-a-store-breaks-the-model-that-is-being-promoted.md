# Tidying a store broke the model that was being promoted

**How it showed.** A job deleted the copies that were not live just before a promotion's entry. `promote` ended with 0, the store could not answer, and a repeat ended with 2. A repeat also ended with 0 when the live model's weights were gone.

**Cause.** The copy was never looked at again once it was written.

**Fix.** `promote` looks for every file before its entry and after it, and copies the model again if one is missing. A repeat reads the whole copy back, and restores it. `rollback` looks after its entry too.

**Test.** `tests/bugs/cases/tidying-a-store-breaks-the-model-that-is-being-promoted.py`.

**Cost.** Two requests more for each file of a model. A deletion that is decided before the entry and carried out after the last look still needs the repeat.

**Found by:** a tester.
