# Python called a model promoted that was not live

**How it showed.** A loaded model's folder had been replaced by the live model, and `Store.promote` said `promoted`.

**Cause.** It passed on the folder's path, and not the model's fingerprint.

**Fix.** The store refuses a folder that has another model than the caller holds.

**Test.** `test_python_promotes_only_the_model_that_it_holds` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
