# MLflow's server rewrote the values of a CSV request

**How it showed.** A category `007` that was sent as `text/csv` got the answer for `7`. And `instances` with a null in a
column were refused, with "holds lists".

**Cause.** Without an input schema, MLflow lets pandas guess each column's type. It passes `instances` as a dictionary of
columns, and a column with a null holds arrays of no dimension.

**Fix.** When MLflow's server loads the model, `rotamax.mlflow` wraps the server's CSV parser, so that the frame carries
the request's text. The model reads the cells from that. An input schema would not do: MLflow enforces it on every request,
so it would refuse a frame whose categories are integers, and `NA` would still be missing.

**Test.** `test_mlflow_serves_a_model_of_a_table`.

**Cost.** A CSV request is parsed twice. The fix depends on the name of a function of MLflow, which the test watches.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
