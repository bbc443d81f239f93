# A reader without the right to list could not open a model

**How it showed.** With only `GetObject`, a model in a bucket was denied.

**Cause.** A reader asks both for the pointer and for the checksums of a copied folder, and one is always missing. AWS answers 403
for that to whoever may not list.

**Fix.** If one of the two is read, the other is refused and nothing can be listed, the refused one counts as missing.

**Test.** `tests/bugs/cases/reader-without-list-cannot-open-a-model.py`.

**Cost.** None is known.

**Found by:** a tester.
