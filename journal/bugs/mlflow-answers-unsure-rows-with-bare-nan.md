# MLflow's server answered an unsure row with NaN

**How it showed.** With `min_probability`, a batch of sure and unsure rows had `"label": NaN`, which is not JSON.

**Cause.** pandas 3 gives a column of labels its `str` type, whose missing value is NaN, and MLflow writes that as it is.

**Fix.** Each column of the answers that has a missing value is returned as objects, with `None`.

**Test.** `test_an_unsure_row_beside_sure_ones_has_a_null_label`.

**Cost.** Such a column has the type `object`, also for a caller of `mlflow.pyfunc.load_model`.

**Found by:** a tester.
