# An output inside the data's folder became rows

**How it showed.** `predict MODEL FOLDER --out FOLDER/answers.parquet` was accepted, and `train` then learnt 600 rows and not 300.
`train DATA --out DATA/model` spoilt its data too.

**Cause.** The guard was given a folder's files in place of the folder.

**Fix.** `check_outside_data` guards the folder, its files and the folders that its links lead to. It also guards `--keep-epochs` and the store of `promote`.
Hidden names such as `_answers.csv` are still allowed, since no listing reads them.

**Test.** `no_output_replaces_an_input`.

**Cost.** Such commands now end with 2.

**Found by:** a tester of Delta and Iceberg tables.
