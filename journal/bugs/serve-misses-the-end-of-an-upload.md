# `serve` missed the end of an upload

**How it showed.** A folder in a bucket was replaced in order of name, so its weights came last. The server refused the half-copied
model, and kept the old one for five more minutes.

**Cause.** It watched only the list of checksums, which rotamax writes last and other programs need not.

**Fix.** While that list is not the one of the model in use, the server also watches a listing of the folder's objects. If it may not list
them, it tries again at least every 20 s.

**Not chosen.** Always trying again soon would download a damaged model for ever.

**Test.** The case of this name in `tests/bugs`.

**Cost.** One listing for each load, and one every 2 s while the bucket's model cannot be loaded.

**Found by:** a tester.
