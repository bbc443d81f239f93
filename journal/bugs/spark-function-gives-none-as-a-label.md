# MLflow's function for Spark gave `None` as a label

**How it showed.** On a real Spark, all 129 unsure rows got the text `None`.

**Cause.** MLflow casts a column of labels to text, unless all are missing.

**Fix.** In a task of Spark a missing label is the empty text, as in `predict`'s CSV.

**Test.** `test_an_unsure_row_gets_an_empty_label_in_a_task_of_spark`.

**Cost.** It is an empty text there, and not a null.

**Found by:** a tester who followed earlier leads.
