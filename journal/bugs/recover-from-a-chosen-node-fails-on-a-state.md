# `recover --from` failed on a state

**How it showed.** It ended with `the log cannot compare rotamax/recovery/strangers/node-0`.

**Cause.** A comparison guarded against a late copy of the transaction, with a key that entries do not repeat.

**Fix.** A log needs no such guard, because a late copy finds its number taken.

**Test.** The case of this name.

**Cost.** None.

**Found by:** a tester of the operator's tools.
