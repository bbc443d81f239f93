# A vector inside a struct was missing in a bucket

**How it showed.** A Delta table's `picture.embedding` was missing in every row: 262 of 800 answers were right, against 774 from a
disk.

**Cause.** To save requests, a bucket's listing says that each file may lack any column. The reader believed that of every name
which it did not find at the top of the file. A misspelt field and a bare struct were also read as empty.

**Fix.** The reader works out from the file's own footer which of those columns it lacks, with the function that a disk's listing
uses.

**Test.** `test_a_structs_fields_are_found_as_in_the_file`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
