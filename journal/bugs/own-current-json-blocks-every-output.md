# own-current-json-blocks-every-output

**How it showed.** A user's own `current.json` that mentioned `"model-41"` made every output beside it count as inside a model. The guard on outputs caused this, and a tester of that fix found it.

**Found by:** a tester.

**The cause.** The guard looked for too short a text. It also refused every name that began with `_staging-`.

**The fix.** It looks for the pointer's version and key as rotamax writes them, and for a whole staging name.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
