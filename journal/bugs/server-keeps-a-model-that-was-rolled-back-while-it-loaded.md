# A server kept a model that was rolled back while it loaded

**How it showed.** It still served that model 45 s later.

**Cause.** It noted the live model, and then resolved the store again to open it.

**Fix.** It opens the very model that it has noted.

**Test.** `tests/bugs/cases/server-keeps-a-model-that-was-rolled-back-while-it-loaded.py`.

**Found by:** a tester.
