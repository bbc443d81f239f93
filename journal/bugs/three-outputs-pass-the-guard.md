# Three outputs could be written inside a model

**How it showed.** `credentials --out model/keys` and `mlflow.save_model(model, "model/mlflow")` wrote into a model's folder. So could `user add --out`.

**Cause.** They did not ask the guard that all other outputs ask.

**Fix.** They do.

**Test.** `test_no_output_goes_into_what_is_kept`.

**Cost.** None.

**Found by:** a tester.
