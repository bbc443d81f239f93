# New categories let a worse model pass

**How it showed.** With four unrelated new categories, top-1 on the old ones fell from 97.1% to 93.6%, and the gate passed.

**Cause.** The allowance for splits gave the log-loss 1 for each row of a new label, whether or not its class took any
probability.

**Fix.** The gate measures what they took: `−ln(1 − m)` in each row, where `m` is their share among the new model's five best
answers. The earlier allowance is now only its upper limit.

**Test.** The case of this name in `tests/bugs`.

**Cost.** One more count in a comparison's record. A new class outside a row's five best is not allowed for.

**Found by:** a tester.
