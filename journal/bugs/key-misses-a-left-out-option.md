# A repeated key did not notice a left-out option

**How it showed.** Once a warm start's parent was deleted, a repeat without `--min-count 3` got the job that had it.

**Cause.** Without the parent, the repeat inherited from the key's job, and so took over that job's own options.

**Fix.** A warm start records which options it was given, and such a repeat must give them all.

**Tests.** `an_option_that_a_repeat_leaves_out_is_noticed_without_the_parent` in `crates/cli/tests/retrain/keys.rs`.

**Cost.** A field in the submission. Jobs of earlier releases lack it, and are compared as before.

**Found by:** a tester.
