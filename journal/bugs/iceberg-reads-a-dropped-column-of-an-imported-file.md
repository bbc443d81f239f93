# A dropped column of an imported file was read

**How it showed.** After `add_files`, a drop, and a rename to the dropped name, 192 of 600 rows had the dropped column's label.

**Cause.** A file without ids is matched by all the names that a column has had, and the file's first field with any of them won.

**Fix.** Columns with the fewest candidates choose first, and each takes the oldest of its names that is left. That also keeps two
columns apart that have passed a name on.

**Test.** `test_an_imported_file_keeps_its_columns_through_renames`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
