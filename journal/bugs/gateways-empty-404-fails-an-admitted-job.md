# A gateway's empty 404 fails an admitted job

**How it showed.** Eight seconds of 404 without a text failed a scoring job.

**Cause.** The [first fix](seconds-of-a-gateways-404-fail-an-admitted-job.md) believed any 404 without a text.

**Fix.** It is a passing fault for a listing or a write. For any download, a listing must confirm it.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
