# slurm-script-archives-in-a-local-folder

**How it showed.** With `s3a://shop/models`, the Slurm script exited with 0, and the model was in `./s3a:/shop/models`.

**Found by:** a tester of the operator's tools.

**The cause.** The script took only `s3://` for an address.

**The fix.** It leaves every address to rotamax.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
