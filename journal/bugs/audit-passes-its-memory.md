# `audit` passed its `--memory`

**Found by:** a reading of the fix that closes a warm start's parent during ingest, and then a tester of that fix.

**How it showed.** An audit of a model with 40 MB of feature names took 94 MiB with `--memory 48MiB` or `64MiB`, before it was
refused.

**Cause.** The audit opened the model without asking whether it fits. It then kept the catalogue while ingest was given all of
the memory, and while a parent was opened.

**Fix.** The model is opened only if it fits, and is closed while the rows are read. It is opened again if it fits beside the
data, and counts against the budget from then on. If it is another model by then, the audit stops and says so.

**Test.** `a_model_with_long_names_is_audited_within_the_memory_or_refused` in `crates/cli/tests/least_memory.rs`.

**Cost.** The catalogue is read twice.
