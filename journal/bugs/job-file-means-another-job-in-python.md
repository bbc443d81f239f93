# A job file meant another job in Python

**How it showed.** The command added a label's weight to the file's, and Python replaced them. Only Python took `features_from`, `earlier_label_map` or the path of a `label_map` there.

**Cause.** Each had its own reader of the file.

**Fix.** Both use `JobFile`, which takes those three keys. Keywords add to the file's two tables, as flags do.

**Test.** `python/tests/test_arguments.py`: `test_a_job_file_means_the_same_to_the_command_and_to_python`.

**Cost.** Python no longer takes the bounds `rows`, `features` and `classes` from a file.

**Found by:** a tester who worked as a user.
