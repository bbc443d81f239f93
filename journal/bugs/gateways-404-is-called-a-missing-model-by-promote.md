# gateways-404-is-called-a-missing-model-by-promote

**How it showed.** One empty 404 for a model's pointer made `promote` exit with 2, which schedulers do not retry.

**Found by:** a tester of the store of models.

**The cause.** Any 404 for a small object was taken to mean that it is missing.

**The fix.** A 404 without the store's own code is checked against a listing, as it already was for data. If the key is listed, the request is made again.

**The test.** The case of this name in `tests/bugs`.

**The cost.** One listing for each missing small object, in a store whose 404s have no code.
