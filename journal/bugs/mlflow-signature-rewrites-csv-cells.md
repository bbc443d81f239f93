# Under a signature, MLflow's server rewrote a request's cells

**How it showed.** A model saved with `signature=infer_signature(rows)` gave 42 of 200 CSV rows another label: those whose
region was `NA`.

**Cause.** Every [earlier repair](mlflow-rewrites-csv-requests.md) of a request was skipped under an input schema. MLflow
then builds a new frame, which loses what is attached to the parsed one.

**Fix.** Under a schema the parsed frame itself is repaired, and MLflow still enforces the types. Text columns get their
cells as they were sent, from CSV or JSON. A blank line of a single column is a row, and `instances` keep their gaps. Rows
that are wider than the header, and keys that may be misspelt, are refused as they are without a signature.

**Test.** `test_a_signature_changes_no_cell` and `test_each_line_of_one_column_is_a_text`.

**Cost.** A CSV request is parsed once more.

**Found by:** a tester.
