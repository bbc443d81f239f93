# MLflow's server rounded and shifted a request's cells

**How it showed.** One null in a column of 64-bit ids changed the other rows' answers. `instances` that left keys out got
answers for mixtures of rows. CSV rows that ended in a comma were read one column off. All had status 200.

**Cause.** MLflow makes a frame of the request, in which a null turns integers into floats. It appends to each column only
the keys that are present. And pandas takes a surplus field for the index. [The earlier
fix](mlflow-rewrites-csv-requests.md) kept only a CSV request's text.

**Fix.** A table's rows are taken from the JSON or the Parquet as it was sent. Keys that are left out become nulls. CSV that
is wider than its header is refused, as the command refuses it.

**Test.** `test_no_row_of_a_request_changes_the_values_of_another`.

A tester of the fix found that its first version refused Parquet with one unnamed column of texts
(`test_a_parquet_request_may_have_bare_texts`).

**Cost.** The package wraps two more functions of MLflow's server, and a Parquet request is parsed twice.

**Found by:** a tester of the clients and connectors.
